package harborwatch.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** File operations that survive a power cut, and the checksum that ends each of our own files. */
public final class DurableFiles {
    private DurableFiles() {}

    /** It fsyncs through the descriptor that wrote, since one that is opened later may not hear of a failed write. */
    private interface Filler {
        void fill(Path draft) throws IOException;
    }

    /** A whole file. A lost sector in it is damage. */
    public static byte[] read(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ)) {
            try {
                return Channels.newInputStream(channel).readAllBytes();
            } catch (IOException e) {
                throw DamageException.ofRead("the file " + file.getFileName(), e);
            }
        }
    }

    /** Leaves either the old content or the new. */
    public static void write(Path file, byte[] content) throws IOException {
        replace(file, draft -> {
            try (FileChannel channel = FileChannel.open(
                    draft, StandardOpenOption.CREATE, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.WRITE)) {
                for (ByteBuffer left = ByteBuffer.wrap(content); left.hasRemaining(); ) {
                    channel.write(left);
                }
                channel.force(true);
            }
        });
    }

    /**
     * The same for megabytes. They go past the file cache, a buffer at a time, and the logs' fsyncs get in between. From
     * the cache they would all go at once, and hold up every commit on the disk.
     */
    static void write(Path file, List<ByteBuffer> parts, ByteBuffer buffer) throws IOException {
        replace(file, draft -> DirectFile.fill(Files.write(draft, new byte[0]), parts, buffer));
    }

    private static void replace(Path file, Filler content) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".draft");
        try {
            content.fill(draft);
            move(draft, file);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    public static void move(Path from, Path to) throws IOException {
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        sync(to.resolveSibling("."));
    }

    public static void sync(Path folder) throws IOException {
        try (FileChannel channel = FileChannel.open(folder, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    public static void createFolder(Path folder) throws IOException {
        Path parent = folder.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(folder)) {
            createFolder(parent);
            Files.createDirectories(folder);
            sync(parent);
        }
    }

    /** Deletes a file, or a folder with all in it, if it is there. */
    public static void delete(Path path) throws IOException {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            for (Path inside : list(path)) {
                delete(inside);
            }
        }
        Files.deleteIfExists(path);
    }

    public static List<Path> list(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.toList();
        }
    }

    /** What must follow these parts in a file. */
    public static byte[] seal(ByteBuffer... parts) {
        CRC32C crc = new CRC32C();
        for (ByteBuffer part : parts) {
            crc.update(part.duplicate());
        }
        return ByteBuffer.allocate(Integer.BYTES).putInt((int) crc.getValue()).array();
    }

    public static ByteBuffer unseal(byte[] sealed, String name) throws DamageException {
        int length = sealed.length - Integer.BYTES;
        if (length < 0
                || checksum(ByteBuffer.wrap(sealed, 0, length))
                        != ByteBuffer.wrap(sealed).getInt(length)) {
            throw new DamageException(name + " does not match its checksum");
        }
        return ByteBuffer.wrap(sealed, 0, length);
    }

    public static int checksum(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
