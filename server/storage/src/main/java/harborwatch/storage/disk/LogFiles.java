package harborwatch.storage.disk;

import harborwatch.raft.Entry;
import harborwatch.raft.Eras;
import harborwatch.raft.LogEnd;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * An unbroken run of entries on disk. One thread appends and truncates, and what it did is durable when the call
 * returns, the files' names included. After a failure it must not go on. Any thread may read and cut.
 */
public final class LogFiles implements Closeable {
    /** The largest entry that fits the write buffer. */
    private static final int MAX_ENTRY_BYTES = (2 << 20) + 1024;

    /** Keeps a copy of entries that another era is about to replace. */
    interface Fork {
        /** {@code run} is all the files in order, and {@code first} the first entry to go. */
        void keep(List<Segment> run, long first) throws IOException;
    }

    private final Path folder;
    private final Fork fork;
    private final int fileBytes;
    private final NavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
    private final AtomicLong bytesWritten = new AtomicLong();
    private volatile long unfinishedFrom = Long.MAX_VALUE;

    // On the writing thread.
    private final ByteBuffer buffer;
    private final WriteReceipt receipt;
    private @Nullable FileChannel channel;
    private int position;
    private boolean unwritten;

    /** The last of the segments is open, and has been scanned. */
    LogFiles(Path folder, List<Segment> run, int fileBytes, ByteBuffer buffer, WriteReceipt receipt, Fork fork) {
        this.fork = fork;
        this.receipt = receipt;
        this.fileBytes = fileBytes;
        this.folder = folder;
        this.buffer = buffer;
        run.forEach(segment -> segments.put(segment.start, segment));
        bytesWritten.set(run.stream().mapToLong(Segment::soundBytes).sum());
    }

    static ByteBuffer newBuffer() {
        return DirectFile.newBuffer(MAX_ENTRY_BYTES + 1024);
    }

    /**
     * The entries are consecutive. They replace whatever the log holds from the first one's index on.
     *
     * @param alone no other replica is sure to get them, so a {@link WriteReceipt} follows
     */
    public void write(List<Entry> entries, boolean alone) throws IOException {
        if (entries.isEmpty()) {
            return;
        }
        long first = entries.getFirst().index();
        if (!segments.isEmpty() && last().nextIndex() > first) {
            LogEnd end =
                    Objects.requireNonNull(last().slot(last().nextIndex() - 1)).end();
            if (!Eras.covers(entries.getFirst().end(), end)) {
                fork.keep(List.copyOf(segments.values()), first);
            }
            truncate(first);
        }
        if (!segments.isEmpty() && last().nextIndex() != first) {
            throw new IllegalStateException("the files do not end before entry " + first);
        }
        unfinishedFrom = first;
        boolean namesChanged = false;
        for (Entry entry : entries) {
            int size = OwnFormat.size(entry);
            if (segments.isEmpty() || !last().takesEntries() || last().soundBytes() + size > fileBytes) {
                beginFile(entry.index());
                namesChanged = true;
            }
            openLastFile();
            if (size > buffer.remaining()) {
                position = DirectFile.write(openLastFile(), buffer, position);
            }
            OwnFormat.encode(entry, first, buffer);
            last().add(entry, size);
            unwritten = true;
            bytesWritten.addAndGet(size);
        }
        force();
        if (namesChanged) {
            DurableFiles.sync(folder);
        }
        if (alone) {
            receipt.raiseTo(entries.getLast().index());
        }
        unfinishedFrom = Long.MAX_VALUE;
    }

    /** Whether a write has failed, and a log that ends at this index has all that came before it. */
    boolean hasFailedBy(long endIndex) {
        return endIndex + 1 >= unfinishedFrom;
    }

    private void beginFile(long start) throws IOException {
        boolean busy = !segments.isEmpty() && last().soundBytes() > fileBytes / 2;
        force();
        closeLastFile();
        if (!segments.isEmpty()) {
            last().rename(true);
        }
        Segment segment = Segment.empty(folder, start);
        channel = DirectFile.open(Files.createFile(segment.file()), StandardOpenOption.WRITE);
        if (busy) {
            // A file that grows by appends is scattered, and each fsync then writes its extent tree too.
            try (var file = new RandomAccessFile(segment.file().toFile(), "rw")) {
                file.setLength(fileBytes);
            }
        }
        position = 0;
        buffer.clear().put(OwnFormat.NAME);
        segments.put(start, segment);
    }

    private FileChannel openLastFile() throws IOException {
        if (channel == null) {
            channel = DirectFile.open(last().file(), StandardOpenOption.WRITE);
            position = DirectFile.blockStart(last().soundBytes());
            buffer.clear().put(DirectFile.read(channel, position, last().soundBytes()));
        }
        return channel;
    }

    private void force() throws IOException {
        if (unwritten) {
            position = DirectFile.write(openLastFile(), buffer, position);
            openLastFile().force(false);
            unwritten = false;
        }
    }

    /** Removes the entries from this index on. A power cut on the way leaves a run that only ends later. */
    private void truncate(long index) throws IOException {
        closeLastFile();
        while (!segments.isEmpty() && last().start >= index) {
            Files.delete(segments.pollLastEntry().getValue().file());
            DurableFiles.sync(folder);
        }
        if (!segments.isEmpty() && last().nextIndex() > index) {
            last().rename(false);
            DurableFiles.sync(folder);
            last().forgetFrom(index);
            openLastFile().truncate(last().soundBytes()).force(true);
        }
    }

    private Segment last() {
        return segments.lastEntry().getValue();
    }

    /** Deletes the files that end at or before this index, except the last. True if there were any. */
    public synchronized boolean cut(long index) throws IOException {
        long before = startIndex();
        while (endOfFileWith(startIndex()) <= index) {
            Files.deleteIfExists(segments.pollFirstEntry().getValue().file());
        }
        return startIndex() != before;
    }

    /** At least one entry, and more from the same file up to {@code last} or about {@code maxBytes}. */
    public List<Entry> read(long first, long last, long maxBytes) throws IOException {
        Map.Entry<Long, Segment> holder = segments.floorEntry(first);
        if (holder == null) {
            throw new NoSuchFileException("the file of entry " + first);
        }
        if (!holder.getValue().isScanned()) {
            holder.getValue().scan();
        }
        return holder.getValue().read(first, last, maxBytes);
    }

    /** The last index of the file that holds this one. The last file has none. */
    public long endOfFileWith(long index) {
        Long next = segments.higherKey(index);
        return next == null ? Long.MAX_VALUE : next - 1;
    }

    /** The first index, or -1 if there is no file. */
    public long startIndex() {
        Map.Entry<Long, Segment> first = segments.firstEntry();
        return first == null ? -1 : first.getKey();
    }

    /** The first index of each file, in order. */
    public List<Long> starts() {
        return List.copyOf(segments.keySet());
    }

    /** When each file was last written, by its first index. Not while they are written. */
    public NavigableMap<Long, Instant> times() throws IOException {
        NavigableMap<Long, Instant> times = new TreeMap<>();
        for (Segment segment : segments.values()) {
            times.put(segment.start, Files.getLastModifiedTime(segment.file()).toInstant());
        }
        return times;
    }

    /** A count that begins with what followed the checkpoint, and grows with each append. */
    public long bytesWritten() {
        return bytesWritten.get();
    }

    @Override
    public void close() throws IOException {
        try (receipt) {
            closeLastFile();
        }
    }

    private void closeLastFile() throws IOException {
        try (var _ = channel) {
            channel = null;
        }
    }
}
