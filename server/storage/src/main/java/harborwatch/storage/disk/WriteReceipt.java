package harborwatch.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The last entry that a log's only replica may have confirmed. A last write that has lost a sector leaves the same bytes
 * as one that a power cut tore, and no peer can say which it was. So this is fsynced after the entry and before the
 * answer, in a file of its own, which does not share the entry's fate.
 */
final class WriteReceipt implements Closeable {
    private static final int BYTES = Long.BYTES + Integer.BYTES;

    private final Path folder;
    private final Path file;
    private final ByteBuffer block = DirectFile.newBuffer(0);
    private @Nullable FileChannel channel;

    WriteReceipt(Path folder) {
        this.folder = folder;
        file = folder.resolve("receipt");
    }

    /** -1 if there is none. One that cannot be read proves nothing. */
    long index() throws IOException {
        try {
            return DurableFiles.unseal(Arrays.copyOf(DurableFiles.read(file), BYTES), "the receipt")
                    .getLong();
        } catch (NoSuchFileException | DamageException e) {
            return -1;
        }
    }

    /** Writes in place, so that the fsync has no metadata to write. */
    void raiseTo(long index) throws IOException {
        if (channel == null) {
            if (index() < 0) {
                DurableFiles.write(file, new byte[DirectFile.BLOCK]);
            }
            channel = DirectFile.open(file, StandardOpenOption.WRITE);
        }
        block.clear().putLong(index).put(DurableFiles.seal(block.slice(0, Long.BYTES)));
        DirectFile.write(channel, block, 0);
        channel.force(false);
    }

    void discard() throws IOException {
        close();
        if (Files.deleteIfExists(file)) {
            DurableFiles.sync(folder);
        }
    }

    @Override
    public void close() throws IOException {
        try (var _ = channel) {
            channel = null;
        }
    }
}
