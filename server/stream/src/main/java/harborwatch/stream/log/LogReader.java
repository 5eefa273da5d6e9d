package harborwatch.stream.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Reads a replica's recent committed entries again. Any thread may call it, and it blocks on the disk. */
public interface LogReader {
    /** As given to {@link LogMachine#onCommitted}. */
    record Entry(long index, long term, ByteBuffer bytes) {}

    /** This replica's log no longer reaches back that far. Another replica's may. */
    final class CutException extends IOException {
        public CutException(String message) {
            super(message);
        }
    }

    /**
     * The committed entries from an index on, until they add up to {@code maxBytes}. Empty only at the end.
     *
     * @throws IOException other than {@link CutException} if the replica cannot answer now
     */
    List<Entry> read(long fromIndex, int maxBytes) throws IOException;
}
