package harborwatch.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;

/**
 * An unbroken run of entries on disk. One thread appends and truncates, and what it did is durable when the call
 * returns, the files' names included. After a failure it must not go on. Any thread may read and cut.
 */
public final class LogFiles implements Closeable {
    /** The largest entry that fits the write buffer. */
    public static final int MAX_ENTRY_BYTES = (2 << 20) + 1024;

    /** What is known of an entry without reading it. Ratis's own form is interned, through weak references. */
    public record Header(long term, LogEntryProto.LogEntryBodyCase kind) {
        public static Header of(LogEntryProto entry) {
            return new Header(entry.getTerm(), entry.getLogEntryBodyCase());
        }
    }

    private final Path folder;
    private final int fileBytes;
    private final NavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
    private final AtomicLong bytesWritten = new AtomicLong();

    // On the writing thread.
    private final ByteBuffer buffer;
    private @Nullable FileChannel channel;
    private int position;
    private boolean unwritten;

    /** The last of the segments is open, and has been scanned. */
    LogFiles(Path folder, List<Segment> run, int fileBytes, ByteBuffer buffer) {
        this.fileBytes = fileBytes;
        this.folder = folder;
        this.buffer = buffer;
        run.forEach(segment -> segments.put(segment.start, segment));
        bytesWritten.set(run.stream().mapToLong(Segment::soundBytes).sum());
    }

    static ByteBuffer newBuffer() {
        return DirectFile.newBuffer(MAX_ENTRY_BYTES + 1024);
    }

    public void append(List<LogEntryProto> entries) throws IOException {
        boolean namesChanged = false;
        for (LogEntryProto entry : entries) {
            int size = Segment.encodedSize(entry);
            if (!fitsLastFile(entry, size)) {
                beginFile(entry.getIndex());
                namesChanged = true;
            }
            openLastFile();
            if (size > buffer.remaining()) {
                position = DirectFile.write(openLastFile(), buffer, position);
            }
            Segment.encode(entry, buffer);
            last().add(entry);
            unwritten = true;
            bytesWritten.addAndGet(size);
        }
        force();
        if (namesChanged) {
            DurableFiles.sync(folder);
        }
    }

    private boolean fitsLastFile(LogEntryProto entry, int size) {
        Segment.Slot previous = segments.isEmpty() || last().isClosed() ? null : last().slot(entry.getIndex() - 1);
        return previous != null && previous.header().term() == entry.getTerm() && previous.to() + size <= fileBytes;
    }

    private void beginFile(long start) throws IOException {
        boolean busy = !segments.isEmpty() && last().soundBytes() > fileBytes / 2;
        force();
        close();
        if (!segments.isEmpty()) {
            last().rename(true);
        }
        Segment segment = Segment.empty(folder, start);
        channel = DirectFile.open(Files.createFile(segment.file()), StandardOpenOption.WRITE);
        if (busy) {
            // A file that grows by appends is scattered, and each fsync then writes its extent tree too. Mapping
            // nothing
            // at its end is Java's way to give it a length and no blocks.
            channel.map(FileChannel.MapMode.READ_WRITE, fileBytes, 0);
        }
        position = 0;
        buffer.clear().put(Segment.HEADER);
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
    public void truncate(long index) throws IOException {
        close();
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

    /** Deletes the files that end at or before this index, except the last. */
    public synchronized void cut(long index) throws IOException {
        while (endOfFileWith(startIndex()) <= index) {
            Files.deleteIfExists(segments.pollFirstEntry().getValue().file());
        }
    }

    /** Null if the files do not hold that index. Reads the disk only for a file that is older than this run. */
    public @Nullable Header header(long index) throws IOException {
        Segment segment = holding(index);
        Segment.Slot slot = segment == null ? null : slot(segment, index);
        return slot == null ? null : slot.header();
    }

    public @Nullable LogEntryProto read(long index) throws IOException {
        Segment segment = holding(index);
        Segment.Slot slot = segment == null ? null : slot(segment, index);
        return segment == null || slot == null ? null : segment.read(slot);
    }

    private @Nullable Segment holding(long index) {
        Map.Entry<Long, Segment> floor = segments.floorEntry(index);
        return floor == null ? null : floor.getValue();
    }

    private static Segment.@Nullable Slot slot(Segment segment, long index) throws IOException {
        if (!segment.isScanned()) {
            segment.scan();
        }
        Segment.Slot slot = segment.slot(index);
        if (slot == null && segment.isCutShort()) {
            throw new DamageException("entry " + segment.nextIndex() + " does not match its checksum");
        }
        return slot;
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
        try (var _ = channel) {
            channel = null;
        }
    }
}
