package harborwatch.storage.raft;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.log.VoteGate.LogEnd;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/**
 * Raft's append, in its usual case: the entries and the one before them are all of the leader's term, and none changes
 * the members. A follower whose log ends in that term holds a prefix of the leader's, so it has nothing to replace.
 *
 * @param commit counts only once the entries are stored
 */
record Extension(long term, long previousIndex, long commit, List<LogEntryProto> entries) {
    /** As the answer: the case is not the usual one here, and Ratis must be asked. Otherwise it is the disk's room. */
    static final int DECLINED = 255;

    static boolean canCarry(List<LogEntryProto> entries, long term) {
        for (LogEntryProto entry : entries) {
            if (entry.getTerm() != term || !entry.hasStateMachineLogEntry()) {
                return false;
            }
        }
        return true;
    }

    LogEnd end() {
        return new LogEnd(term, previousIndex + entries.size());
    }

    /** A head, and then each entry's bytes, which are not copied. */
    List<ByteBuffer> encode() {
        ByteWriter head = new ByteWriter(32 + 12 * entries.size())
                .putLong(term)
                .putLong(previousIndex)
                .putLong(commit)
                .putVarint(entries.size());
        List<ByteBuffer> parts = new ArrayList<>();
        for (LogEntryProto entry : entries) {
            var piece = entry.getStateMachineLogEntry();
            head.putLong(piece.getCallId()).putInt(piece.getLogData().size());
            parts.add(piece.getLogData().asReadOnlyByteBuffer());
        }
        parts.addFirst(head.view());
        return parts;
    }

    /** The entries share the bytes. */
    static Extension decode(byte[] bytes) {
        ByteReader head = new ByteReader(bytes);
        long term = head.getLong();
        long previousIndex = head.getLong();
        long commit = head.getLong();
        int count = head.getCount();
        int from = bytes.length - head.remaining() + count * (Long.BYTES + Integer.BYTES);
        List<LogEntryProto> entries = new ArrayList<>(count);
        for (int i = 1; i <= count; i++) {
            long callId = head.getLong();
            int size = head.getInt();
            entries.add(
                    Pieces.entry(term, previousIndex + i, callId, UnsafeByteOperations.unsafeWrap(bytes, from, size)));
            from += size;
        }
        return new Extension(term, previousIndex, commit, entries);
    }
}
