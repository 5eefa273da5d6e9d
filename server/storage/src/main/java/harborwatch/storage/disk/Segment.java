package harborwatch.storage.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;

import harborwatch.storage.disk.LogFiles.Header;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/**
 * One log file, in Ratis's format: a header, then for each entry its length, its bytes and a CRC-32C of both, then
 * perhaps zeros. The
 * name gives the first index, and once the file is closed, the last. One thread changes it, and any may read.
 */
final class Segment {
    static final byte[] HEADER = "RaftLog1".getBytes(US_ASCII);

    private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d{1,18})|(\\d{1,18})-(\\d{1,18}))");
    private static final long OPEN = -1;
    private static final int LARGEST_FILE = 64 << 20;
    private static final int SECTOR = 512;

    /** Where an entry lies in the file. */
    record Slot(long index, Header header, int from, int to) {}

    final long start;

    private final Path folder;
    // Held across a rename, which a stalled disk can draw out. The segment's own lock never waits for the disk.
    private final Object naming = new Object();
    private volatile long namedEnd;
    private final List<Slot> slots = new ArrayList<>();
    private volatile boolean scanned;
    private volatile boolean damaged;

    private Segment(Path folder, long start, long namedEnd) {
        this.folder = folder;
        this.start = start;
        this.namedEnd = namedEnd;
    }

    /** For a file that is about to be made. */
    static Segment empty(Path folder, long start) {
        Segment segment = new Segment(folder, start, OPEN);
        segment.scanned = true;
        return segment;
    }

    /** A folder's log files in order, unread. */
    static List<Segment> list(Path folder) throws IOException {
        List<Segment> segments = new ArrayList<>();
        for (Path file : DurableFiles.list(folder)) {
            Matcher name = NAME.matcher(file.getFileName().toString());
            if (name.matches()) {
                segments.add(
                        name.group(1) != null
                                ? new Segment(folder, Long.parseLong(name.group(1)), OPEN)
                                : new Segment(folder, Long.parseLong(name.group(2)), Long.parseLong(name.group(3))));
            }
        }
        segments.sort(Comparator.comparingLong(segment -> segment.start));
        return segments;
    }

    Path file() {
        return file(namedEnd);
    }

    private Path file(long end) {
        return folder.resolve(end == OPEN ? "log_inprogress_" + start : "log_" + start + "-" + end);
    }

    boolean isClosed() {
        return namedEnd != OPEN;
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
        return slots.isEmpty() ? HEADER.length : slots.getLast().to;
    }

    /** Finds the sound entries, which end at the first that is not. Returns whether anything but zeros follows them. */
    boolean scan() throws IOException {
        byte[] bytes;
        try (FileChannel channel = openToRead()) {
            bytes = DirectFile.read(channel, 0, (int) Math.min(channel.size(), LARGEST_FILE))
                    .array();
        }
        List<Slot> sound = new ArrayList<>();
        boolean readable =
                ByteBuffer.wrap(bytes, 0, Math.min(bytes.length, HEADER.length)).equals(ByteBuffer.wrap(HEADER));
        int from = readable ? HEADER.length : 0;
        LogEntryProto entry = readable ? decode(bytes, from, start) : null;
        for (; entry != null; entry = decode(bytes, from, start + sound.size())) {
            sound.add(new Slot(entry.getIndex(), Header.of(entry), from, from + encodedSize(entry)));
            from = sound.getLast().to;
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
     * it has not written reads as zeros. A sound entry further on may be of a later write, and so rules that out.
     */
    private static boolean isTornAt(byte[] bytes, int from, long index) throws IOException {
        for (int at = from + 1; at < bytes.length; at++) {
            if (bytes[at] != 0 && mayBeginEntry(bytes, at) && decode(bytes, at, index + 1) != null) {
                return false;
            }
        }
        long end = from + 1L;
        try {
            CodedInputStream in = CodedInputStream.newInstance(bytes, from, bytes.length - from);
            end = from + Integer.toUnsignedLong(in.readRawVarint32()) + in.getTotalBytesRead() + Integer.BYTES;
        } catch (InvalidProtocolBufferException e) {
            // No length was written here, so only the first sector can tell.
        }
        for (int at = from; at < Math.min(end, bytes.length); at += SECTOR - at % SECTOR) {
            if (isBlank(bytes, at, Math.min(bytes.length, at + SECTOR - at % SECTOR))) {
                return true;
            }
        }
        return end > bytes.length;
    }

    /** A length, and then the tag of the term. This spares most places a checksum. */
    private static boolean mayBeginEntry(byte[] bytes, int from) {
        int at = from;
        while (at < bytes.length && at < from + 3 && bytes[at] < 0) {
            at++;
        }
        return at + 1 < bytes.length && bytes[at + 1] == 8;
    }

    private static boolean isBlank(byte[] bytes, int from, int to) {
        int at = from;
        while (at < to && bytes[at] == 0) {
            at++;
        }
        return at == to;
    }

    synchronized @Nullable Slot slot(long index) {
        return index >= start && index - start < slots.size() ? slots.get((int) (index - start)) : null;
    }

    LogEntryProto read(Slot slot) throws IOException {
        byte[] bytes;
        try (FileChannel channel = openToRead()) {
            bytes = DirectFile.read(channel, slot.from, slot.to).array();
        }
        LogEntryProto entry = decode(bytes, slot.from % DirectFile.BLOCK, slot.index);
        if (entry == null) {
            throw new DamageException("entry " + slot.index + " does not match its checksum");
        }
        return entry;
    }

    private FileChannel openToRead() throws IOException {
        synchronized (naming) {
            return DirectFile.open(file(), StandardOpenOption.READ);
        }
    }

    /** Notes an entry that is being written at the end. */
    synchronized void add(LogEntryProto entry) {
        slots.add(new Slot(entry.getIndex(), Header.of(entry), soundBytes(), soundBytes() + encodedSize(entry)));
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

    static int encodedSize(LogEntryProto entry) {
        return CodedOutputStream.computeMessageSizeNoTag(entry) + Integer.BYTES;
    }

    static void encode(LogEntryProto entry, ByteBuffer out) throws IOException {
        int from = out.position();
        CodedOutputStream encoder = CodedOutputStream.newInstance(out);
        encoder.writeMessageNoTag(entry);
        encoder.flush();
        out.putInt(DurableFiles.checksum(out.slice(from, out.position() - from)));
    }

    /** Null unless a sound entry with that index begins here. The entry shares the bytes. */
    private static @Nullable LogEntryProto decode(byte[] bytes, int from, long index) throws IOException {
        try {
            CodedInputStream in = UnsafeByteOperations.unsafeWrap(bytes, from, bytes.length - from)
                    .newCodedInput();
            in.enableAliasing(true);
            CodedInputStream body = in.readBytes().newCodedInput();
            int length = in.getTotalBytesRead();
            if (from + length + Integer.BYTES > bytes.length
                    || DurableFiles.checksum(ByteBuffer.wrap(bytes, from, length))
                            != ByteBuffer.wrap(bytes).getInt(from + length)) {
                return null;
            }
            body.enableAliasing(true);
            LogEntryProto entry = LogEntryProto.parser().parseFrom(body);
            return entry.getIndex() == index ? entry : null;
        } catch (InvalidProtocolBufferException e) {
            return null;
        }
    }
}
