package harborwatch.storage.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import harborwatch.stream.log.VoteGate.LogEnd;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;

/** One log's folder in Ratis's layout. It is changed only while Ratis is not running on it. */
public final class RaftFiles {
    private static final Pattern TERM = Pattern.compile("^term=(\\d{1,15})$", Pattern.MULTILINE);

    /** Something to do before sound entries are deleted. */
    public interface BeforeLoss {
        void run(String what) throws IOException;
    }

    /** The log after a repair, with its last membership entry if it has one. */
    public record Contents(LogEnd end, @Nullable LogEntryProto members) {}

    private final Path root;
    private final Path folder;

    public RaftFiles(Path root, UUID group) {
        this.root = root;
        folder = root.resolve(group.toString()).resolve("current");
    }

    /** What Ratis calls its storage directory. */
    public Path root() {
        return root;
    }

    /**
     * Keeps the one unbroken run of sound entries that carries on from the checkpoint, and deletes the rest. On a full
     * disk it also deletes what the checkpoint covers, or the log could never start and be cut.
     */
    public Contents repair(LogEnd checkpoint, BeforeLoss beforeLoss) throws IOException {
        DurableFiles.createFolder(folder);
        if (isShortOfRoom()) {
            NavigableMap<Long, Path> covered = Segment.list(folder).headMap(checkpoint.index(), true);
            while (covered.size() > 1) {
                Files.delete(covered.pollFirstEntry().getValue());
            }
        }
        List<Segment> all = Segment.readAll(folder);
        List<Segment> run = runAfter(checkpoint, all);
        LogEnd end = run.isEmpty()
                ? checkpoint
                : Objects.requireNonNull(run.getLast().end());
        for (Segment segment : all) {
            boolean holdsLater = segment.end() != null && segment.end().index() > end.index();
            if (holdsLater || (segment.cutShort() && segment.nextIndex() > end.index())) {
                beforeLoss.run("its log is damaged after entry " + end.index());
                break;
            }
        }
        LogEntryProto members = null;
        for (Segment segment : all) {
            if (!run.contains(segment)) {
                Files.delete(segment.file());
            }
        }
        for (Segment segment : run) {
            segment.trim(segment.equals(run.getLast()));
            members = segment.members() != null ? segment.members() : members;
        }
        return new Contents(end, members);
    }

    private static List<Segment> runAfter(LogEnd checkpoint, List<Segment> all) {
        List<Segment> run = new ArrayList<>();
        for (Segment segment : all) {
            if (segment.end() == null) {
                continue;
            }
            if (!run.isEmpty() && segment.start() != run.getLast().nextIndex()) {
                if (run.getLast().nextIndex() > checkpoint.index()) {
                    break;
                }
                run.clear();
            }
            run.add(segment);
        }
        boolean joins = !run.isEmpty()
                && run.getFirst().start() <= checkpoint.index() + 1
                && run.getLast().nextIndex() > checkpoint.index();
        return joins ? run : List.of();
    }

    /** Empty if the replica never ran here, or the file is unreadable. */
    public OptionalLong term() throws IOException {
        Path file = folder.resolve("raft-meta");
        Matcher term = TERM.matcher(Files.exists(file) ? Files.readString(file, ISO_8859_1) : "");
        return term.find() ? OptionalLong.of(Long.parseLong(term.group(1))) : OptionalLong.empty();
    }

    /**
     * Writes Ratis's two files that have no checksum. The vote in the starting term is marked as spent, since the
     * replica may have given it and forgotten.
     */
    public void prepare(long term, int self, byte[] checkpointMembers) throws IOException {
        DurableFiles.write(
                folder.resolve("raft-meta"), ("term=" + term + "\nvotedFor=" + self + "\n").getBytes(ISO_8859_1));
        Path members = folder.resolve("raft-meta.conf");
        Files.deleteIfExists(members);
        if (checkpointMembers.length > 0) {
            Files.write(members, checkpointMembers);
        }
    }

    /** The first index of each log file, in order. Safe while Ratis runs. */
    public List<Long> segmentStarts() throws IOException {
        return List.copyOf(Segment.list(folder).keySet());
    }

    /** When each log file was last written, by its first index. */
    public NavigableMap<Long, Instant> segmentTimes() throws IOException {
        NavigableMap<Long, Instant> times = new TreeMap<>();
        for (Map.Entry<Long, Path> file : Segment.list(folder).entrySet()) {
            times.put(file.getKey(), Files.getLastModifiedTime(file.getValue()).toInstant());
        }
        return times;
    }

    /** Whether less than 1 GiB is free, or less than a tenth of a small disk. */
    public boolean isShortOfRoom() {
        File disk = folder.toFile();
        return disk.getUsableSpace() < Math.min(1L << 30, disk.getTotalSpace() / 10);
    }

    /** Keeps only the term. */
    public void deleteEntries() throws IOException {
        for (Path file : DurableFiles.list(folder)) {
            if (!file.endsWith("raft-meta")) {
                DurableFiles.delete(file);
            }
        }
        DurableFiles.sync(folder);
    }
}
