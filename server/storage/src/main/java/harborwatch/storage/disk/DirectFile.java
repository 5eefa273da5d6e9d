package harborwatch.storage.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and writes past the system's file cache, in whole blocks. A log is written once and hardly ever read, and
 * finding cache pages for it took more CPU than the rest of the write. A file system that cannot do this gets the same
 * calls through the cache.
 */
final class DirectFile {
    static final int BLOCK = 4096;

    private static final Logger log = LoggerFactory.getLogger(DirectFile.class);
    private static final int READ_BYTES = 256 << 10;
    private static final OpenOption DIRECT = directOption();
    private static final Set<Path> CACHED_ONLY = ConcurrentHashMap.newKeySet();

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

    /** A failure counts as a lack of direct I/O only if a new file beside this one shows the same lack. */
    static FileChannel open(Path file, OpenOption mode) throws IOException {
        try {
            return openDirect(file, mode);
        } catch (NoSuchFileException e) {
            throw e;
        } catch (IOException e) {
            if (worksIn(file.resolveSibling("."))) {
                throw e;
            }
            return FileChannel.open(file, StandardOpenOption.READ, mode);
        }
    }

    /** Whether the file system that holds this folder lets its cache be bypassed. */
    static boolean worksIn(Path folder) throws IOException {
        if (CACHED_ONLY.contains(folder)) {
            return false;
        }
        Path trial =
                Files.write(folder.resolve("trial-" + Thread.currentThread().threadId()), new byte[0]);
        try (var _ = openDirect(trial, StandardOpenOption.WRITE)) {
            return true;
        } catch (IOException e) {
            CACHED_ONLY.add(folder);
            log.warn("no direct I/O, so writes cost more CPU folder={} cause=\"{}\"", folder, e.getMessage());
            return false;
        } finally {
            Files.delete(trial);
        }
    }

    private static FileChannel openDirect(Path file, OpenOption mode) throws IOException {
        FileChannel channel;
        try {
            channel = FileChannel.open(file, new HashSet<>(List.of(StandardOpenOption.READ, mode, DIRECT)));
        } catch (UnsupportedOperationException e) {
            throw new IOException(e.getMessage(), e);
        }
        try {
            // Some file systems agree at first, and then want larger blocks. Past the end, asking costs no disk read.
            read(channel, (1 << 30) + BLOCK, (1 << 30) + 2 * BLOCK);
            return channel;
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    /** The bytes from the start of the block that holds {@code from} up to {@code to}, or to the file's end. */
    static ByteBuffer read(FileChannel channel, int from, int to) throws IOException {
        int start = blockStart(from);
        ByteBuffer bytes = ByteBuffer.allocate(blockStart(to + BLOCK - 1) - start);
        // For a direct read into the heap, JDK 25 takes native buffers that it never frees.
        try (Arena arena = Arena.ofConfined()) {
            ByteBuffer aligned = arena.allocate(Math.min(bytes.capacity(), READ_BYTES), BLOCK)
                    .asByteBuffer();
            while (bytes.hasRemaining() && bytes.position() % BLOCK == 0) {
                aligned.clear().limit(Math.min(aligned.capacity(), bytes.remaining()));
                if (readOnce(channel, aligned, start + bytes.position()) < 0) {
                    break;
                }
                bytes.put(aligned.flip());
            }
        }
        return bytes.flip().limit(Math.min(bytes.limit(), to - start));
    }

    private static int readOnce(FileChannel channel, ByteBuffer into, int position) throws IOException {
        try {
            return channel.read(into, position);
        } catch (IOException e) {
            throw DamageException.ofRead("byte " + position + " of a log file", e);
        }
    }

    /** A file's first bytes, with ones in place of each block that cannot be read. Zeros would pass for a torn write. */
    static byte[] salvage(FileChannel channel, int size) throws IOException {
        try {
            return read(channel, 0, size).array();
        } catch (DamageException whole) {
            byte[] bytes = new byte[blockStart(size + BLOCK - 1)];
            for (int at = 0; at < size; at += BLOCK) {
                try {
                    System.arraycopy(read(channel, at, at + BLOCK).array(), 0, bytes, at, BLOCK);
                } catch (DamageException e) {
                    log.warn("a block is lost at={} cause=\"{}\"", at, e.getMessage());
                    Arrays.fill(bytes, at, at + BLOCK, (byte) -1);
                }
            }
            return bytes;
        }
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

    /** Writes the parts durably into an empty file, through a buffer from {@link #newBuffer}. */
    static void fill(Path file, List<ByteBuffer> parts, ByteBuffer buffer) throws IOException {
        try (FileChannel channel = open(file, StandardOpenOption.WRITE)) {
            int position = 0;
            buffer.clear();
            for (ByteBuffer part : parts) {
                for (int from = 0; from < part.remaining(); ) {
                    int length = Math.min(part.remaining() - from, buffer.remaining());
                    buffer.put(part.slice(part.position() + from, length));
                    from += length;
                    position = buffer.hasRemaining() ? position : write(channel, buffer, position);
                }
            }
            int size = position + buffer.position();
            write(channel, buffer, position);
            channel.truncate(size).force(true);
        }
    }

    static int blockStart(int position) {
        return position & -BLOCK;
    }
}
