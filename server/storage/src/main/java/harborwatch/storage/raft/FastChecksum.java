package harborwatch.storage.raft;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.PureJavaCrc32C;

/** The same CRC-32C as Ratis's tables give, from the processor's own instruction. */
final class FastChecksum extends PureJavaCrc32C {
    private final CRC32C crc = new CRC32C();

    /** Each file begins with Ratis's own. Call this on the log's writing thread, between entries of an open file. */
    static void useInOpenFile(RaftLog log) {
        Object file = RatisField.OPEN_FILE.get(RatisField.LOG_WRITER.get(log));
        if (!(RatisField.CHECKSUM.get(file) instanceof FastChecksum)) {
            RatisField.CHECKSUM.set(file, new FastChecksum());
        }
    }

    @Override
    public void reset() {
        // The superclass's constructor calls this too.
        if (crc != null) {
            crc.reset();
        }
    }

    @Override
    public void update(ByteBuffer bytes) {
        crc.update(bytes);
    }

    @Override
    public void update(byte[] bytes, int from, int length) {
        crc.update(bytes, from, length);
    }

    @Override
    public long getValue() {
        return crc.getValue();
    }
}
