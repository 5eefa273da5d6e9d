package harborwatch.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes past the system's file cache, in whole blocks. A log is written once and hardly ever read, and
 * finding cache pages for it took more CPU than the rest of the write. A file system that cannot do this gets the same
 * calls through the cache.
 */
final class DirectFile {
    static final int BLOCK = 4096;

    // The JDK keeps a buffer of this size for each thread that has read.
    private static final int READ_BYTES = 256 << 10;

    private static final OpenOption DIRECT = directOption();

    private DirectFile() {}

    /** By name, since the compiler warns of any mention of it and cannot be told not to. */
    private static OpenOption directOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            return StandardOpenOption.READ;
        }
    }

    static FileChannel open(Path file, OpenOption mode) throws IOException {
        FileChannel direct = openDirect(file, mode);
        return direct != null ? direct : FileChannel.open(file, StandardOpenOption.READ, mode);
    }

    /** Whether the file system that holds this folder lets its cache be bypassed. */
    static boolean worksIn(Path folder) throws IOException {
        Path trial = Files.write(folder.resolve("trial"), new byte[0]);
        try (FileChannel direct = openDirect(trial, StandardOpenOption.WRITE)) {
            return direct != null;
        } finally {
            Files.delete(trial);
        }
    }

    private static @Nullable FileChannel openDirect(Path file, OpenOption mode) throws IOException {
        Set<OpenOption> options = new HashSet<>(List.of(StandardOpenOption.READ, mode, DIRECT));
        FileChannel channel = null;
        try {
            channel = FileChannel.open(file, options);
            // Some file systems agree at first, and then want larger blocks. Past the end, asking costs no disk read.
            channel.read(ByteBuffer.allocate(BLOCK), (1L << 30) + BLOCK);
            return channel;
        } catch (IOException | UnsupportedOperationException e) {
            if (channel != null) {
                channel.close();
            }
            return null;
        }
    }

    /** The bytes from the start of the block that holds {@code from} up to {@code to}, or to the file's end. */
    static ByteBuffer read(FileChannel channel, int from, int to) throws IOException {
        int start = blockStart(from);
        ByteBuffer bytes = ByteBuffer.allocate(blockStart(to + BLOCK - 1) - start);
        while (bytes.position() < bytes.capacity() && bytes.position() % BLOCK == 0) {
            bytes.limit(Math.min(bytes.capacity(), bytes.position() + READ_BYTES));
            if (channel.read(bytes, start + bytes.position()) < 0) {
                break;
            }
        }
        return bytes.flip().limit(Math.min(bytes.limit(), to - start));
    }

    static ByteBuffer newBuffer(int bytes) {
        return ByteBuffer.allocateDirect(bytes + 3 * BLOCK).alignedSlice(BLOCK);
    }

    /**
     * Writes the buffer at the start of a block, padded with zeros. A last, partial block stays in the buffer, to be
     * written again with what follows it. Returns the position of that block.
     */
    static int write(FileChannel channel, ByteBuffer buffer, int position) throws IOException {
        int length = buffer.position();
        buffer.put(new byte[-length & (BLOCK - 1)]).flip();
        while (buffer.hasRemaining()) {
            channel.write(buffer, position + buffer.position());
        }
        buffer.limit(length).position(blockStart(length)).compact();
        return position + blockStart(length);
    }

    /** Writes the parts into an empty file, through a buffer from {@link #newBuffer}. */
    static void fill(Path file, List<byte[]> parts, ByteBuffer buffer) throws IOException {
        try (FileChannel channel = open(file, StandardOpenOption.WRITE)) {
            int position = 0;
            buffer.clear();
            for (byte[] part : parts) {
                for (int from = 0; from < part.length; ) {
                    int length = Math.min(part.length - from, buffer.remaining());
                    buffer.put(part, from, length);
                    from += length;
                    position = buffer.hasRemaining() ? position : write(channel, buffer, position);
                }
            }
            int size = position + buffer.position();
            write(channel, buffer, position);
            channel.truncate(size);
        }
    }

    static int blockStart(int position) {
        return position & -BLOCK;
    }
}
