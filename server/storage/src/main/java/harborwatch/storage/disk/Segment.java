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

    /** Where an entry lies in the file. */
    record Slot(long index, Header header, int from, int to) {}

    final long start;

    private final Path folder;
    // Held across a rename, which a stalled disk can draw out. The segment's own lock never waits for the disk.
    private final Object naming = new Object();
    private volatile long namedEnd;
    private final List<Slot> slots = new ArrayList<>();
    private volatile boolean scanned;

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

    /** The name promises more entries than are sound, so this is no torn tail. */
    boolean isCutShort() {
        return nextIndex() <= namedEnd;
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
        while (from < bytes.length && bytes[from] == 0) {
            from++;
        }
        return from < bytes.length;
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
