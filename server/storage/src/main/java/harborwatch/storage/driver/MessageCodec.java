package harborwatch.storage.driver;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.raft.Entry;
import harborwatch.raft.Lineage;
import harborwatch.raft.LogEnd;
import harborwatch.raft.Message;
import harborwatch.raft.Room;
import harborwatch.raft.Voters;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Raft's messages as bytes. The links' greeting has the version. Entries' payloads are never copied. */
public final class MessageCodec {
    /** A follower of 0.14.0 would commit up to this entry before its leader does. */
    private static final long NO_EARLY_COMMIT = -1;

    /** A message, and the log that it is for. */
    public record Addressed(int group, Message message) {}

    /** The ordinals are sent. */
    private enum Kind {
        APPEND,
        HEARTBEAT,
        TOO_FAR_BEHIND,
        ACK,
        REJECT,
        RESIGN,
        PRE_VOTE_REQUEST,
        PRE_VOTE,
        VOTE_REQUEST,
        VOTE,
        REPORT_REQUEST,
        REPORT
    }

    private static final Kind[] KINDS = Kind.values();
    private static final Room[] ROOMS = Room.values();

    private MessageCodec() {}

    public static List<ByteBuffer> encode(int group, Message message) {
        var out = new Out();
        out.bytes.putInt(group).putLong(message.term());
        var _ = switch (message) {
            case Message.Append m ->
                out.kind(Kind.APPEND)
                        .end(m.previous())
                        .number(m.commit())
                        .number(NO_EARLY_COMMIT)
                        .entries(m.entries());
            case Message.Heartbeat m ->
                out.kind(Kind.HEARTBEAT).number(m.commit()).flag(m.wantsAnswer());
            case Message.TooFarBehind m ->
                out.kind(Kind.TOO_FAR_BEHIND).number(m.previousIndex()).number(m.leastIndex());
            case Message.Ack m ->
                out.kind(Kind.ACK)
                        .number(m.matched())
                        .number(m.stored())
                        .kind(m.room())
                        .flag(m.whole())
                        .flag(m.fit())
                        .flag(m.receiving());
            case Message.Reject m ->
                out.kind(Kind.REJECT).number(m.previousIndex()).end(m.hint());
            case Message.Resign m -> out.kind(Kind.RESIGN).number(m.successor());
            case Message.PreVoteRequest m ->
                out.kind(Kind.PRE_VOTE_REQUEST).end(m.end()).number(m.rank());
            case Message.PreVote m -> out.kind(Kind.PRE_VOTE).flag(m.granted()).flag(m.rival());
            case Message.VoteRequest m -> out.kind(Kind.VOTE_REQUEST).end(m.end());
            case Message.Vote _ -> out.kind(Kind.VOTE);
            case Message.ReportRequest m -> out.kind(Kind.REPORT_REQUEST).number(m.run());
            case Message.Report m ->
                out.kind(Kind.REPORT)
                        .number(m.run())
                        .end(m.end())
                        .kind(m.trust())
                        .voters(m.voters())
                        .flag(m.settledLeader())
                        .numbers(m.lineage().eras())
                        .number(m.lineage().settled())
                        .number(m.founding().run())
                        .numbers(m.founding().met())
                        .numbers(m.founding().admitted())
                        .flag(m.intact());
        };
        return out.finish();
    }

    public static Addressed decode(ByteBuffer bytes) {
        var head = new ByteReader(bytes);
        int group = head.getInt();
        long term = head.getLong();
        var in = new In(head);
        Message message = switch (KINDS[head.getByte()]) {
            case APPEND -> in.append(term);
            case HEARTBEAT -> new Message.Heartbeat(term, in.number(), in.flag());
            case TOO_FAR_BEHIND -> new Message.TooFarBehind(term, in.number(), in.number());
            case ACK ->
                new Message.Ack(term, in.number(), in.number(), ROOMS[head.getByte()], in.flag(), in.flag(), in.flag());
            case REJECT -> new Message.Reject(term, in.number(), in.end());
            case RESIGN -> new Message.Resign(term, (int) in.number());
            case PRE_VOTE_REQUEST -> new Message.PreVoteRequest(term, in.end(), in.number());
            case PRE_VOTE -> new Message.PreVote(term, in.flag(), in.flag());
            case VOTE_REQUEST -> new Message.VoteRequest(term, in.end());
            case VOTE -> new Message.Vote(term);
            case REPORT_REQUEST -> new Message.ReportRequest(term, in.number());
            case REPORT -> in.report(term);
        };
        return new Addressed(group, message);
    }

    private static final class Out {
        private final List<ByteBuffer> parts = new ArrayList<>(2);
        private ByteWriter bytes = new ByteWriter(96);

        Out kind(Enum<?> value) {
            bytes.putByte(value.ordinal());
            return this;
        }

        Out number(long value) {
            bytes.putLong(value);
            return this;
        }

        Out flag(boolean value) {
            bytes.putByte(value ? 1 : 0);
            return this;
        }

        Out end(LogEnd end) {
            return number(end.term()).number(end.index());
        }

        Out voters(Voters voters) {
            List<Integer> nodes = voters.encode();
            bytes.putVarint(nodes.size());
            nodes.forEach(bytes::putVarint);
            return this;
        }

        Out numbers(List<Long> values) {
            bytes.putVarint(values.size());
            values.forEach(bytes::putLong);
            return this;
        }

        Out entries(List<Entry> entries) {
            bytes.putVarint(entries.size());
            for (Entry entry : entries) {
                number(entry.term()).flag(entry instanceof Entry.Data);
                switch (entry) {
                    case Entry.Members members -> voters(members.voters());
                    case Entry.Data data -> {
                        parts.add(bytes.putLong(data.tag())
                                .putInt(data.payload().remaining())
                                .view());
                        parts.add(data.payload());
                        bytes = new ByteWriter(32);
                    }
                }
            }
            return this;
        }

        List<ByteBuffer> finish() {
            parts.add(bytes.view());
            return parts;
        }
    }

    private record In(ByteReader bytes) {
        long number() {
            return bytes.getLong();
        }

        boolean flag() {
            return bytes.getByte() != 0;
        }

        LogEnd end() {
            return new LogEnd(number(), number());
        }

        List<Integer> nodes() {
            return bytes.getList(ByteReader::getVarintAsInt);
        }

        List<Long> numbers() {
            return bytes.getList(ByteReader::getLong);
        }

        Message report(long term) {
            long run = number();
            LogEnd end = end();
            Message.Trust trust = Message.Trust.values()[bytes.getByte()];
            Voters voters = Voters.decode(nodes());
            boolean settledLeader = flag();
            var lineage = new Lineage(numbers(), number());
            var founding = new Message.Founding(number(), numbers(), numbers());
            // 0.13.0 ends here.
            boolean intact = bytes.remaining() > 0 && flag();
            return new Message.Report(term, run, end, trust, voters, settledLeader, lineage, founding, intact);
        }

        Message append(long leadersTerm) {
            LogEnd previous = end();
            long commit = number();
            var _ = number();
            var entries = new Entry[bytes.getCount()];
            for (int i = 0; i < entries.length; i++) {
                long term = number();
                long index = previous.index() + 1 + i;
                entries[i] = flag()
                        ? new Entry.Data(
                                term,
                                index,
                                number(),
                                bytes.take(bytes.getInt()).slice())
                        : new Entry.Members(term, index, nodes());
            }
            return new Message.Append(leadersTerm, previous, List.of(entries), commit);
        }
    }
}
