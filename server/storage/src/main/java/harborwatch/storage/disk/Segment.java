package harborwatch.storage.disk;

import harborwatch.stream.log.VoteGate.LogEnd;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/**
 * The sound start of one of Ratis's log files. Ratis's own reader refuses to start on any damage, and does not say
 * where it lies. A file is a header, then for each entry its length, its bytes and a CRC-32C of both.
 *
 * @param end the last sound entry, or null if there is none
 * @param members the last membership entry, if any
 * @param cutShort the file's name promises more entries than are sound, so this is no torn tail
 */
record Segment(
        Path file,
        long start,
        @Nullable LogEnd end,
        long soundBytes,
        @Nullable LogEntryProto members,
        boolean cutShort) {
    private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d{1,18})|(\\d{1,18})-(\\d{1,18}))");

    /** A folder's log files by their first index. */
    static NavigableMap<Long, Path> list(Path folder) throws IOException {
        NavigableMap<Long, Path> files = new TreeMap<>();
        for (Path file : DurableFiles.list(folder)) {
            Matcher name = name(file);
            if (name.matches()) {
                files.put(start(name), file);
            }
        }
        return files;
    }

    static List<Segment> readAll(Path folder) throws IOException {
        List<Segment> segments = new ArrayList<>();
        for (Path file : DurableFiles.list(folder)) {
            Matcher name = name(file);
            if (name.matches()) {
                segments.add(read(file, start(name), name.group(3) == null ? -1 : Long.parseLong(name.group(3))));
            }
        }
        segments.sort((a, b) -> Long.compare(a.start, b.start));
        return segments;
    }

    private static Matcher name(Path file) {
        return NAME.matcher(file.getFileName().toString());
    }

    private static long start(Matcher name) {
        return Long.parseLong(name.group(1) != null ? name.group(1) : name.group(2));
    }

    private static Segment read(Path file, long start, long promisedEnd) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int sound = SegmentedRaftLogFormat.getHeaderLength();
        boolean readable = bytes.length >= sound && SegmentedRaftLogFormat.matchHeader(bytes, 0, sound) == sound;
        LogEnd end = null;
        LogEntryProto members = null;
        long next = start;
        for (; readable && sound < bytes.length; next++) {
            CodedInputStream in = UnsafeByteOperations.unsafeWrap(bytes, sound, bytes.length - sound)
                    .newCodedInput();
            LogEntryProto entry = readEntry(in, ByteBuffer.wrap(bytes).slice(sound, bytes.length - sound));
            if (entry == null || entry.getIndex() != next) {
                break;
            }
            end = new LogEnd(entry.getTerm(), next);
            members = entry.hasConfigurationEntry() ? LogEntryProto.parseFrom(entry.toByteArray()) : members;
            sound += in.getTotalBytesRead() + Integer.BYTES;
        }
        return new Segment(file, start, end, sound, members, next <= promisedEnd);
    }

    private static @Nullable LogEntryProto readEntry(CodedInputStream in, ByteBuffer bytes) throws IOException {
        try {
            in.enableAliasing(true);
            LogEntryProto entry = LogEntryProto.parser().parseFrom(aliasing(in));
            int length = in.getTotalBytesRead();
            boolean sound = length + Integer.BYTES <= bytes.limit()
                    && DurableFiles.checksum(bytes.slice(0, length)) == bytes.getInt(length);
            return sound ? entry : null;
        } catch (InvalidProtocolBufferException e) {
            return null;
        }
    }

    private static CodedInputStream aliasing(CodedInputStream in) throws IOException {
        CodedInputStream entry = in.readBytes().newCodedInput();
        entry.enableAliasing(true);
        return entry;
    }

    long nextIndex() {
        return end == null ? start : end.index() + 1;
    }

    /** Leaves only the sound entries, fsynced, under the name that Ratis expects for them. */
    void trim(boolean last) throws IOException {
        Path named = file.resolveSibling(last ? "log_inprogress_" + start : "log_" + start + "-" + (nextIndex() - 1));
        if (last || !named.equals(file) || Files.size(file) != soundBytes) {
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                channel.truncate(soundBytes).force(true);
            }
            DurableFiles.move(file, named);
        }
    }
}
