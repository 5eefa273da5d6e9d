package harborwatch.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.CopyOption;
import java.nio.file.FileStore;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.apache.lucene.tests.mockfile.FilterFileChannel;
import org.apache.lucene.tests.mockfile.FilterFileStore;
import org.apache.lucene.tests.mockfile.FilterFileSystemProvider;

/**
 * One node's disk, which can stall, fail, fill up and lose power. Of the folder with the log's files it knows what a
 * power cut would leave: a file's bytes as of its last fsync, under the names as of the folder's. As on Linux, what a
 * failed fsync was to write can still be read, and is never written.
 */
final class FaultyDisk extends FilterFileSystemProvider {
    static final long TOTAL_BYTES = 16L << 30;

    private static final class Content {
        byte[] durable = {};
        final List<UnaryOperator<byte[]>> unsynced = new ArrayList<>();
    }

    volatile long freeBytes = TOTAL_BYTES;

    /** The next write of several blocks fails after its first, as on a disk that has just filled. */
    volatile boolean fillsAmidAWrite;

    private final Map<Path, Content> names = new HashMap<>();
    private final Map<Path, Content> durableNames = new HashMap<>();
    private int stepsToStall = -1;
    private int stepsToFailure = -1;
    private boolean stalled;
    private volatile Path unreadable = Path.of("");
    private volatile long unreadableAt;
    private boolean off;

    FaultyDisk() {
        super("faulty://", FileSystems.getDefault());
    }

    /** From the step after so many, each waits until the disk is {@link #mend mended}. */
    synchronized void stallAfter(int steps) {
        stepsToStall = steps;
    }

    synchronized void failOnceAfter(int steps) {
        stepsToFailure = steps;
    }

    /** Each read that covers this byte fails, for as long as the file reaches it. */
    void loseSector(Path file, long position) {
        unreadable = file.normalize();
        unreadableAt = position;
    }

    synchronized void mend() {
        stepsToFailure = -1;
        endStall();
    }

    synchronized void endStall() {
        stepsToStall = -1;
        stalled = false;
        notifyAll();
    }

    synchronized void cutPower() {
        off = true;
        mend();
    }

    /** For a stopped node. Some writes, and perhaps the folder, reached the disk unasked. */
    synchronized void restorePower(RandomGenerator random) throws IOException {
        Map<Path, Content> left = Map.copyOf(random.nextBoolean() ? names : durableNames);
        for (Path name : names.keySet()) {
            Files.deleteIfExists(name);
        }
        for (Content content : Set.copyOf(left.values())) {
            content.unsynced.removeIf(_ -> random.nextBoolean());
            sync(content);
        }
        for (Map.Entry<Path, Content> file : left.entrySet()) {
            Files.write(file.getKey(), file.getValue().durable);
        }
        names.clear();
        names.putAll(left);
        syncNames();
        off = false;
    }

    /** Whether a power cut now would leave these bytes in a log file. */
    synchronized boolean holds(ByteBuffer bytes) {
        String wanted = ISO_8859_1.decode(bytes.duplicate()).toString();
        return durableNames.values().stream().anyMatch(file -> new String(file.durable, ISO_8859_1).contains(wanted));
    }

    private void step() throws IOException {
        stalled |= stepsToStall >= 0 && stepsToStall-- == 0;
        try {
            while (stalled) {
                wait();
            }
        } catch (InterruptedException e) {
            throw new InterruptedIOException();
        }
        if (off || (stepsToFailure >= 0 && stepsToFailure-- == 0)) {
            throw new IOException("Input/output error");
        }
    }

    private static void sync(Content content) {
        content.unsynced.forEach(change -> content.durable = change.apply(content.durable));
        content.unsynced.clear();
    }

    private void syncNames() {
        durableNames.clear();
        durableNames.putAll(names);
    }

    private Path real(Path path) {
        return toDelegate(path).normalize();
    }

    private static boolean isLogFolder(Path path) {
        return path.normalize().endsWith("current");
    }

    private static boolean isWatched(Path file) {
        return isLogFolder(file.resolveSibling("."));
    }

    @Override
    public FileChannel newFileChannel(Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
            throws IOException {
        FileChannel opened = super.newFileChannel(path, options, attributes);
        FileChannel channel = real(path).equals(unreadable) ? withLostSector(opened) : opened;
        if (isLogFolder(path)) {
            return new FilterFileChannel(channel) {
                @Override
                public void force(boolean metadata) throws IOException {
                    synchronized (FaultyDisk.this) {
                        step();
                        syncNames();
                    }
                }
            };
        }
        if (!isWatched(path)) {
            return channel;
        }
        synchronized (this) {
            Content content = names.computeIfAbsent(real(path), _ -> new Content());
            if (options.contains(StandardOpenOption.TRUNCATE_EXISTING)) {
                content.unsynced.add(_ -> new byte[0]);
            }
            return new WatchedChannel(channel, content);
        }
    }

    private FileChannel withLostSector(FileChannel sound) {
        return new FilterFileChannel(sound) {
            @Override
            public int read(ByteBuffer into) throws IOException {
                check(position(), into);
                return super.read(into);
            }

            @Override
            public int read(ByteBuffer into, long position) throws IOException {
                check(position, into);
                return super.read(into, position);
            }

            private void check(long from, ByteBuffer into) throws IOException {
                if (from <= unreadableAt && unreadableAt < Math.min(size(), from + into.remaining())) {
                    throw new IOException("Input/output error");
                }
            }
        };
    }

    @Override
    public OutputStream newOutputStream(Path path, OpenOption... options) throws IOException {
        Set<OpenOption> usual =
                Set.of(StandardOpenOption.WRITE, StandardOpenOption.CREATE, StandardOpenOption.TRUNCATE_EXISTING);
        return Channels.newOutputStream(newFileChannel(path, options.length == 0 ? usual : Set.of(options)));
    }

    @Override
    public synchronized void move(Path from, Path to, CopyOption... options) throws IOException {
        if (isWatched(from)) {
            step();
        }
        super.move(from, to, options);
        Content content = names.remove(real(from));
        if (content != null && isWatched(to)) {
            names.put(real(to), content);
        }
    }

    @Override
    public synchronized void delete(Path path) throws IOException {
        if (isWatched(path)) {
            step();
        }
        super.delete(path);
        names.remove(real(path));
    }

    @Override
    public synchronized boolean deleteIfExists(Path path) throws IOException {
        names.remove(real(path));
        return super.deleteIfExists(path);
    }

    @Override
    public FileStore getFileStore(Path path) throws IOException {
        return new FilterFileStore(super.getFileStore(path), scheme) {
            @Override
            public long getTotalSpace() {
                return TOTAL_BYTES;
            }

            @Override
            public long getUsableSpace() {
                return freeBytes;
            }
        };
    }

    private final class WatchedChannel extends FilterFileChannel {
        private final Content content;

        WatchedChannel(FileChannel channel, Content content) {
            super(channel);
            this.content = content;
        }

        @Override
        public int write(ByteBuffer bytes) throws IOException {
            int written = write(bytes, position());
            position(position() + written);
            return written;
        }

        @Override
        public int write(ByteBuffer bytes, long position) throws IOException {
            synchronized (FaultyDisk.this) {
                step();
                if (fillsAmidAWrite && bytes.remaining() > 4 * 4096) {
                    fillsAmidAWrite = false;
                    write(bytes.slice(bytes.position(), 4096), position);
                    throw new IOException("No space left on device");
                }
                ByteBuffer source = bytes.duplicate();
                byte[] written = new byte[super.write(bytes, position)];
                source.get(written);
                content.unsynced.add(old -> {
                    byte[] changed = Arrays.copyOf(old, Math.max(old.length, (int) position + written.length));
                    System.arraycopy(written, 0, changed, (int) position, written.length);
                    return changed;
                });
                return written.length;
            }
        }

        @Override
        public FileChannel truncate(long size) throws IOException {
            synchronized (FaultyDisk.this) {
                step();
                super.truncate(size);
                content.unsynced.add(old -> Arrays.copyOf(old, (int) Math.min(size, old.length)));
                return this;
            }
        }

        @Override
        public void force(boolean metadata) throws IOException {
            synchronized (FaultyDisk.this) {
                try {
                    step();
                } catch (IOException e) {
                    content.unsynced.removeIf(_ -> !off);
                    throw e;
                }
                sync(content);
            }
        }
    }
}
