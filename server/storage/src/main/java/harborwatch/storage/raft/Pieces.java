package harborwatch.storage.raft;

import harborwatch.stream.log.LogReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteOutput;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/**
 * Joins the pieces of large entries. An entry goes in as pieces of 2 MiB, so that no one message keeps a follower from
 * hearing its leader. Their call ids say which of how many each is, and an entry has the index of its last piece. A
 * membership entry may lie between them.
 */
final class Pieces {
    static final int BYTES = 2 << 20;

    private static final ByteString NO_CLIENT = ClientId.emptyClientId().toByteString();

    private ByteString joined = ByteString.EMPTY;
    private long expectedCallId = -1;
    private long term;

    static long callId(long entryNumber, int piece, int pieces) {
        return entryNumber << 16 | (long) (pieces - 1) << 8 | piece;
    }

    static LogEntryProto entry(long term, long index, long callId, ByteString bytes) {
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                        .setClientId(NO_CLIENT)
                        .setCallId(callId)
                        .setLogData(bytes))
                .build();
    }

    static boolean isFirst(LogEntryProto entry) {
        return entry.hasStateMachineLogEntry() && before(entry) == 0;
    }

    /** Whether an entry has begun that a piece of this term could still complete. */
    boolean awaitsMoreIn(long currentTerm) {
        return !joined.isEmpty() && term == currentTerm;
    }

    /** How many pieces of the same entry come before this one. */
    private static int before(LogEntryProto piece) {
        return (int) (piece.getStateMachineLogEntry().getCallId() & 0xff);
    }

    /** The entry that this piece completes, if any. An entry that lacks a piece is lost as a whole. */
    LogReader.@Nullable Entry add(LogEntryProto piece) {
        long callId = piece.getStateMachineLogEntry().getCallId();
        if (before(piece) == 0) {
            joined = ByteString.EMPTY;
            term = piece.getTerm();
        } else if (callId != expectedCallId || piece.getTerm() != term) {
            return null;
        }
        joined = joined.concat(piece.getStateMachineLogEntry().getLogData());
        expectedCallId = callId + 1;
        if (before(piece) != (callId >> 8 & 0xff)) {
            return null;
        }
        ByteString whole = joined;
        joined = ByteString.EMPTY;
        return new LogReader.Entry(piece.getIndex(), term, withArray(whole));
    }

    /** Machines read arrays fastest, and Protocol Buffers gives up a string's array only to a writer. */
    private static ByteBuffer withArray(ByteString bytes) {
        var array = new ByteOutput() {
            @Nullable
            ByteBuffer found;

            @Override
            public void writeLazy(byte[] part, int from, int length) {
                found = ByteBuffer.wrap(part, from, length);
            }

            @Override
            public void writeLazy(ByteBuffer part) {}

            @Override
            public void write(byte part) {}

            @Override
            public void write(byte[] part, int from, int length) {}

            @Override
            public void write(ByteBuffer part) {}
        };
        try {
            UnsafeByteOperations.unsafeWriteTo(bytes, array);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        ByteBuffer found = array.found;
        return found != null && found.remaining() == bytes.size()
                ? found.slice()
                : ByteBuffer.wrap(bytes.toByteArray());
    }
}
