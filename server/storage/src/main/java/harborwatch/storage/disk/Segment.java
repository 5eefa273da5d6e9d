package harborwatch.storage.disk;

import harborwatch.raft.Entry;
import harborwatch.raft.LogEnd;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One log file: the name of an {@link EntryFormat}, entries, and then perhaps zeros. The file's name gives the first
 * index, and once it is closed, the last. One thread changes it, and any may read.
 */
final class Segment {
    private static final Pattern NAME =
            Pattern.compile("log_(?:inprogress_(\\d{1,18})|(\\d{1,18})-(\\d{1,18}))((?:\\.\\d+)?)");
    private static final long OPEN = -1;
    private static final int LARGEST_FILE = 64 << 20;
    private static final int SECTOR = 512;

    /** Where an entry lies in the file. */
    record Slot(LogEnd end, boolean namesMembers, int from, int to) {}

    final long start;

    private final Path folder;
    private final String suffix;
    // Held across a rename, which a stalled disk can draw out. The segment's own lock never waits for the disk.
    private final Object naming = new Object();
    private volatile long namedEnd;
    private final List<Slot> slots = new ArrayList<>();
    private volatile EntryFormat format = OwnFormat.INSTANCE;
    private volatile boolean scanned;
    private volatile boolean damaged;

    private Segment(Path folder, long start, long namedEnd, String suffix) {
        this.suffix = suffix;
        this.folder = folder;
        this.start = start;
        this.namedEnd = namedEnd;
    }

    /** For a file that is about to be made. */
    static Segment empty(Path folder, long start) {
        Segment segment = new Segment(folder, start, OPEN, "");
        segment.scanned = true;
        return segment;
    }

    /** A folder's log files in order, unread. */
    static List<Segment> list(Path folder) throws IOException {
        List<Segment> segments = new ArrayList<>();
        for (Path file : DurableFiles.list(folder)) {
            keptAt(file).filter(segment -> segment.suffix.isEmpty()).ifPresent(segments::add);
        }
        segments.sort(Comparator.comparingLong(segment -> segment.start));
        return segments;
    }

    /** A file that was set aside may have a number after its name. */
    static Optional<Segment> keptAt(Path file) {
        Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
        if (!name.matches()) {
            return Optional.empty();
        }
        Path folder = Objects.requireNonNull(file.getParent());
        return Optional.of(
                name.group(1) != null
                        ? new Segment(folder, Long.parseLong(name.group(1)), OPEN, name.group(4))
                        : new Segment(
                                folder, Long.parseLong(name.group(2)), Long.parseLong(name.group(3)), name.group(4)));
    }

    Path file() {
        return file(namedEnd);
    }

    private Path file(long end) {
        return folder.resolve((end == OPEN ? "log_inprogress_" + start : "log_" + start + "-" + end) + suffix);
    }

    boolean isClosed() {
        return namedEnd != OPEN;
    }

    /** Files of earlier releases are only read. */
    boolean takesEntries() {
        return !isClosed() && format instanceof OwnFormat;
    }

    boolean isScanned() {
        return scanned;
    }

    /** Until the file has been scanned, this goes by its name. */
    synchronized long nextIndex() {
        return scanned ? start + slots.size() : namedEnd + 1;
    }

    /** Entries that had been written whole are no longer sound, so this is no torn tail. */
    boolean isCutShort() {
        return isClosed() ? nextIndex() <= namedEnd : damaged;
    }

    synchronized int soundBytes() {
        return slots.isEmpty() ? EntryFormat.NAME_BYTES : slots.getLast().to;
    }

    /** As much as can be read. */
    byte[] contents() throws IOException {
        try (FileChannel channel = openToRead()) {
            int size = (int) Math.min(channel.size(), LARGEST_FILE);
            return DirectFile.salvage(channel, size);
        }
    }

    /** Finds the sound entries, which end at the first that is not. Returns whether anything but zeros follows them. */
    boolean scan() throws IOException {
        byte[] bytes = contents();
        List<Slot> sound = new ArrayList<>();
        byte[] name = Arrays.copyOf(bytes, EntryFormat.NAME_BYTES);
        format = Arrays.equals(name, RatisFormat.NAME) ? RatisFormat.INSTANCE : OwnFormat.INSTANCE;
        boolean readable = format instanceof RatisFormat || Arrays.equals(name, OwnFormat.NAME);
        int from = readable ? EntryFormat.NAME_BYTES : 0;
        EntryFormat.Found found = readable ? format.decode(bytes, from, start) : null;
        for (; found != null; found = format.decode(bytes, from, start + sound.size())) {
            sound.add(slotOf(found.entry(), from, found.end()));
            from = found.end();
        }
        synchronized (this) {
            if (!scanned) {
                slots.addAll(sound);
                scanned = true;
            }
        }
        boolean torn = !isBlank(bytes, from, bytes.length);
        damaged = torn && !isClosed() && !isTornAt(bytes, from, start + sound.size());
        return torn;
    }

    /**
     * Whether a power cut explains the bad entry that begins here. A disk writes a sector whole or not at all, and what
     * it has not written reads as zeros. Nor does a later write follow one that was torn.
     */
    private boolean isTornAt(byte[] bytes, int from, long index) {
        for (int at = from + 1; at < bytes.length; at++) {
            if (bytes[at] != 0 && format.showsDurable(bytes, at, index)) {
                return false;
            }
        }
        long end = format.claimedEnd(bytes, from);
        for (int at = from; at < Math.min(end, bytes.length); at += SECTOR - at % SECTOR) {
            if (isBlank(bytes, at, Math.min(bytes.length, at + SECTOR - at % SECTOR))) {
                return true;
            }
        }
        return end > bytes.length;
    }

    /** A segment's unused megabytes are read at each start, before any loop has been compiled. */
    private static boolean isBlank(byte[] bytes, int from, int to) {
        return from == to || (bytes[from] == 0 && Arrays.equals(bytes, from, to - 1, bytes, from + 1, to));
    }

    synchronized @Nullable Slot slot(long index) {
        return index >= start && index - start < slots.size() ? slots.get((int) (index - start)) : null;
    }

    /** At least one entry, and more up to {@code last}, the file's end, a damaged one or about {@code maxBytes}. */
    List<Entry> read(long first, long last, long maxBytes) throws IOException {
        Slot firstSlot = slot(first);
        if (firstSlot == null) {
            throw new DamageException("entry " + nextIndex() + " is missing, or does not match its checksum");
        }
        Slot lastSlot = reach(firstSlot, last, maxBytes);
        byte[] bytes;
        try (FileChannel channel = openToRead()) {
            bytes = DirectFile.read(channel, firstSlot.from, lastSlot.to).array();
        }
        List<Entry> entries = new ArrayList<>();
        int from = firstSlot.from % DirectFile.BLOCK;
        for (long index = first; index <= lastSlot.end.index(); index++) {
            EntryFormat.Found found = format.decode(bytes, from, index);
            if (found == null) {
                break;
            }
            entries.add(found.entry());
            from = found.end();
        }
        if (entries.isEmpty()) {
            throw new DamageException("entry " + first + " does not match its checksum");
        }
        return entries;
    }

    private synchronized Slot reach(Slot first, long last, long maxBytes) {
        Slot reached = first;
        for (long index = first.end.index() + 1; index <= last && reached.to - first.from < maxBytes; index++) {
            Slot next = slot(index);
            if (next == null) {
                break;
            }
            reached = next;
        }
        return reached;
    }

    private FileChannel openToRead() throws IOException {
        synchronized (naming) {
            return DirectFile.open(file(), StandardOpenOption.READ);
        }
    }

    /** Notes an entry that is being written at the end. */
    synchronized void add(Entry entry, int size) {
        slots.add(slotOf(entry, soundBytes(), soundBytes() + size));
    }

    private static Slot slotOf(Entry entry, int from, int to) {
        return new Slot(entry.end(), entry instanceof Entry.Members, from, to);
    }

    synchronized void forgetFrom(long index) {
        slots.subList((int) (index - start), slots.size()).clear();
    }

    /** Gives the file the name of a closed or an open one. The folder is not fsynced. */
    void rename(boolean closed) throws IOException {
        long end = closed ? nextIndex() - 1 : OPEN;
        damaged = false;
        synchronized (naming) {
            if (end != namedEnd) {
                Files.move(file(), file(end), StandardCopyOption.ATOMIC_MOVE);
                namedEnd = end;
            }
        }
    }
}
