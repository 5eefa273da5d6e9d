package harborwatch.stream.message;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap;
import harborwatch.model.FormatException;
import harborwatch.model.ObservationCodec;
import harborwatch.model.ObservationIds;
import harborwatch.model.Observations;
import harborwatch.model.Thinning;
import harborwatch.model.alert.QueryCodec;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.commit.Transfer;
import harborwatch.stream.message.Message.Answered;
import harborwatch.stream.message.Message.Ask;
import harborwatch.stream.message.Message.ClaimQuery;
import harborwatch.stream.message.Message.Claims;
import harborwatch.stream.message.Message.Delivery;
import harborwatch.stream.message.Message.Dropped;
import harborwatch.stream.message.Message.Ghosts;
import harborwatch.stream.message.Message.Inquiry;
import harborwatch.stream.message.Message.NeighbourSummary;
import harborwatch.stream.message.Message.Recall;
import harborwatch.stream.message.Message.RecallQuery;
import harborwatch.stream.message.Message.Receipt;
import harborwatch.stream.message.Message.SharedIds;
import harborwatch.stream.message.Message.Submit;
import harborwatch.stream.message.Message.Told;
import java.nio.ByteBuffer;

/** The form that messages take between nodes. */
public final class MessageCodec {
    private static final int VERSION = 1;
    private static final int HEADER_BYTES = 128;
    private static final int BYTES_PER_OBSERVATION = 80;

    private MessageCodec() {}

    public static ByteBuffer encode(Message message) {
        int rows = message instanceof Submit submit ? submit.observations().size() : 0;
        ByteWriter out = new ByteWriter(HEADER_BYTES + rows * BYTES_PER_OBSERVATION).putByte(VERSION);
        switch (message) {
            case Submit m -> {
                out.putByte('S').putVarint(m.shard()).putVarint(m.replyNode()).putLong(m.requestId());
                ObservationCodec.write(out, m.observations());
                out.putLongs(m.leaves(), rows);
                out.putVarint(m.epoch()).putInt(m.sender()).putByte(m.isResent() ? 1 : 0);
                out.putInt(m.waitedMs()).putLong(m.sentAtMs());
                m.sought().write(out).putLong(m.deadline()).putVarint(m.atSenderMs());
            }
            case Inquiry m -> {
                out.putByte('I').putVarint(m.shard()).putVarint(m.replyNode());
                out.putLongArray(m.requestIds());
            }
            case Answered m -> {
                out.putByte('A').putLong(m.requestId()).putVarint(m.sequence()).putLong(m.logTime());
                m.thinning().write(out);
                out.putVarint(m.rows().length).putInts(m.rows(), m.rows().length);
                out.putInts(m.answers(), m.rows().length);
                m.found().write(out);
            }
            case Ask m -> {
                out.putByte('K').putVarint(m.shard()).putVarint(m.replyNode()).putLong(m.requestId());
                out.putVarint(m.queries().size());
                m.queries().forEach(query -> out.putBlob(QueryCodec.encode(query)));
            }
            case Told m -> {
                out.putByte('T').putLong(m.requestId()).putVarint(m.findings().size());
                m.findings().forEach(finding -> out.putBlob(QueryCodec.encode(finding)));
            }
            case Dropped m -> out.putByte('D').putLong(m.requestId()).putByte(m.appended() ? 1 : 0);
            case Delivery m ->
                m.transfer().write(out.putByte('M').putVarint(m.fromShard()).putVarint(m.follows()));
            case Receipt m ->
                out.putByte('R').putVarint(m.shard()).putVarint(m.fromShard()).putVarint(m.number());
            case Message.Reminder m ->
                out.putByte('r').putVarint(m.shard()).putVarint(m.fromShard()).putVarint(m.number());
            case Message.Missing m -> out.putByte('m').putVarint(m.shard()).putVarint(m.fromShard());
            case Ghosts m -> {
                out.putByte('G').putVarint(m.shard()).putVarint(m.fromShard());
                out.putVarint(m.sequence()).putBlob(m.ghosts());
            }
            case NeighbourSummary m ->
                out.putByte('Z').putVarint(m.shard()).putVarint(m.fromShard()).putBlob(m.content());
            case RecallQuery m -> {
                out.putByte('q').putVarint(m.shard()).putVarint(m.fromShard()).putByte(m.isSecondRound() ? 1 : 0);
                out.putVarint(m.sequence()).putVarint(m.sent()).putVarint(m.received());
            }
            case Recall m -> {
                out.putByte('Q').putVarint(m.shard()).putVarint(m.fromShard()).putByte(m.isSecondRound() ? 1 : 0);
                out.putByte(m.provesLoss() ? 1 : 0).putVarint(m.confirmed()).putVarint(m.sent());
                m.relayed().write(out);
                out.putLongArray(m.tracks());
                out.putLongArray(m.versions());
                m.savedIds().write(out);
            }
            case SharedIds m -> m.ids().write(out.putByte('i').putVarint(m.shard()));
            case ClaimQuery m ->
                out.putByte('c').putVarint(m.shard()).putVarint(m.fromShard()).putLong(m.round());
            case Claims m -> {
                out.putByte('C').putVarint(m.shard()).putVarint(m.fromShard()).putLong(m.round());
                out.putVarint(m.revision()).putByte(m.releasing() ? 1 : 0).putLong(m.stateTime());
                m.ownership().write(out);
            }
        }
        return out.view();
    }

    public static Message decode(ByteBuffer bytes) {
        ByteReader in = new ByteReader(bytes).expectVersion("a message between nodes", VERSION);
        int type = in.getByte();
        return switch (type) {
            case 'S' -> readSubmit(in);
            case 'I' -> new Inquiry(in.getVarintAsInt(), in.getVarintAsInt(), in.getLongArray());
            case 'A' -> readAnswered(in);
            case 'K' ->
                new Ask(
                        in.getVarintAsInt(),
                        in.getVarintAsInt(),
                        in.getLong(),
                        in.getList(_ -> QueryCodec.decodeQuery(in.getBlob())));
            case 'T' -> new Told(in.getLong(), in.getList(_ -> QueryCodec.decodeFinding(in.getBlob())));
            case 'D' -> new Dropped(in.getLong(), in.getByte() != 0);
            case 'M' -> new Delivery(in.getVarintAsInt(), in.getVarint(), Transfer.read(in));
            case 'R' -> new Receipt(in.getVarintAsInt(), in.getVarintAsInt(), in.getVarint());
            case 'r' -> new Message.Reminder(in.getVarintAsInt(), in.getVarintAsInt(), in.getVarint());
            case 'm' -> new Message.Missing(in.getVarintAsInt(), in.getVarintAsInt());
            case 'G' -> new Ghosts(in.getVarintAsInt(), in.getVarintAsInt(), in.getVarint(), in.getBlob());
            case 'Z' -> new NeighbourSummary(in.getVarintAsInt(), in.getVarintAsInt(), in.getBlob());
            case 'q' ->
                new RecallQuery(
                        in.getVarintAsInt(),
                        in.getVarintAsInt(),
                        in.getByte() != 0,
                        in.getVarint(),
                        in.getVarint(),
                        in.getVarint());
            case 'Q' ->
                new Recall(
                        in.getVarintAsInt(),
                        in.getVarintAsInt(),
                        in.getByte() != 0,
                        in.getByte() != 0,
                        in.getVarint(),
                        in.getVarint(),
                        ShardCounters.read(in),
                        in.getLongArray(),
                        in.getLongArray(),
                        IdSet.read(in));
            case 'i' -> new SharedIds(in.getVarintAsInt(), IdSet.read(in));
            case 'c' -> new ClaimQuery(in.getVarintAsInt(), in.getVarintAsInt(), in.getLong());
            case 'C' ->
                new Claims(
                        in.getVarintAsInt(),
                        in.getVarintAsInt(),
                        in.getLong(),
                        in.getVarint(),
                        in.getByte() != 0,
                        in.getLong(),
                        CellMap.read(in));
            default -> throw new FormatException("a message between nodes has the unknown type " + type);
        };
    }

    private static Submit readSubmit(ByteReader in) {
        int shard = in.getVarintAsInt();
        int replyNode = in.getVarintAsInt();
        long requestId = in.getLong();
        Observations observations = ObservationCodec.read(in);
        long[] leaves = new long[observations.size()];
        in.getLongs(leaves, leaves.length);
        long epoch = in.getVarint();
        int sender = in.getInt();
        boolean isResent = in.getByte() != 0;
        int waitedMs = in.getInt();
        long sentAtMs = in.getLong();
        ObservationIds sought = ObservationIds.read(in);
        long deadline = in.getLong();
        // 0.13.0 neither writes nor reads it.
        int atSenderMs = in.remaining() == 0 ? 0 : in.getVarintAsInt();
        return new Submit(
                shard,
                replyNode,
                requestId,
                epoch,
                sender,
                isResent,
                deadline,
                atSenderMs,
                waitedMs,
                sentAtMs,
                observations,
                leaves,
                sought);
    }

    private static Answered readAnswered(ByteReader in) {
        long requestId = in.getLong();
        long sequence = in.getVarint();
        long logTime = in.getLong();
        Thinning thinning = Thinning.read(in);
        int[] rows = new int[in.getCount()];
        int[] answers = new int[rows.length];
        in.getInts(rows, rows.length);
        in.getInts(answers, rows.length);
        return new Answered(requestId, sequence, logTime, thinning, rows, answers, ObservationIds.read(in));
    }
}
