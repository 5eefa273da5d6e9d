package harborwatch.storage.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import harborwatch.raft.Entry;
import harborwatch.raft.LogEnd;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One log's folder: its term, and the repair of its entries at each start. */
final class RaftFiles {
    private static final Pattern TERM = Pattern.compile("^term=(\\d{1,15})$", Pattern.MULTILINE);
    private static final Duration COPIED_WITH_A_CHECKPOINT = Duration.ofSeconds(90);
    private static final String CHECKSUM = "crc32c=";

    static final String DAMAGED_AFTER = "its log is damaged after entry ";

    /** What the replica does about entries that a repair takes out of the log. */
    interface Losses extends LogFiles.Fork {
        /** Comes before anything is taken out that may have been acknowledged, with the whole files that lead up to that from the checkpoint. */
        void note(String what, List<Segment> before) throws IOException;

        /** A new name under which to keep this file. */
        Path aside(Path file) throws IOException;
    }

    /** The log after a repair. The lists are of what follows the checkpoint. */
    record Repaired(LogFiles files, List<LogEnd> termEnds, List<Entry.Members> members) {}

    private final Path folder;
    private final WriteReceipt receipt;
    private final ByteBuffer writeBuffer = LogFiles.newBuffer();
    private @Nullable LogFiles lastOpened;

    /** The names of the folders are those that Ratis gave them, up to 0.5.0. */
    RaftFiles(Path root, int group) {
        folder = root.resolve(new UUID(1, Integer.toUnsignedLong(group)).toString())
                .resolve("current");
        receipt = new WriteReceipt(folder);
    }

    /**
     * Keeps the one unbroken run of sound entries that agrees with the checkpoint. Of the rest, it deletes what the
     * checkpoint covers and sets the others aside. Files that end before the checkpoint are not read.
     *
     * @param shortOfRoom those files go too, or the log might never start and be cut
     */
    Repaired repair(LogEnd checkpoint, boolean shortOfRoom, int fileBytes, Losses losses) throws IOException {
        DurableFiles.createFolder(folder);
        List<Segment> all = new ArrayList<>();
        Set<Segment> torn = new HashSet<>();
        for (Segment segment : Segment.list(folder)) {
            boolean old = segment.isClosed() && segment.nextIndex() <= checkpoint.index();
            if (old && shortOfRoom) {
                Files.delete(segment.file());
                continue;
            }
            if (!old && segment.scan()) {
                torn.add(segment);
            }
            all.add(segment);
        }
        List<Segment> run = runThrough(checkpoint, all);
        LogEnd end =
                run.isEmpty() ? checkpoint : end(run.getLast(), run.getLast().nextIndex() - 1);
        if (receipt.index() > end.index() || all.stream().anyMatch(segment -> wentBeyond(segment, end))) {
            losses.note(
                    DAMAGED_AFTER + end.index(),
                    run.stream()
                            .filter(file -> file.nextIndex() > checkpoint.index() + 1 && !torn.contains(file))
                            .toList());
        }
        // What this process failed to write, as on a full disk, it never confirmed.
        boolean isOwnTear = lastOpened != null && lastOpened.hasFailedBy(end.index());
        Set<Segment> kept = Set.copyOf(run);
        for (Segment segment : all) {
            if (kept.contains(segment)) {
                if (torn.contains(segment) && !isOwnTear) {
                    DurableFiles.write(losses.aside(segment.file()), Arrays.copyOf(segment.contents(), (int)
                            Files.size(segment.file())));
                }
            } else if (torn.contains(segment) || (!isEmpty(segment) && segment.nextIndex() - 1 > checkpoint.index())) {
                DurableFiles.move(segment.file(), losses.aside(segment.file()));
            } else {
                Files.delete(segment.file());
            }
        }
        for (Segment segment : run) {
            boolean last = segment.equals(run.getLast());
            if (last || !segment.isClosed() || segment.isCutShort() || torn.contains(segment)) {
                segment.rename(!last);
                rewrite(segment);
            }
        }
        DurableFiles.sync(folder);
        lastOpened = new LogFiles(folder, run, fileBytes, writeBuffer, receipt, losses);
        return describe(run, checkpoint, lastOpened);
    }

    private static boolean wentBeyond(Segment segment, LogEnd end) {
        boolean holdsLater = !isEmpty(segment) && segment.nextIndex() - 1 > end.index();
        return holdsLater || (segment.isCutShort() && segment.nextIndex() > end.index());
    }

    /** The replica has caught up, or has been vouched to go on with less than it confirmed. */
    void discardReceipt() throws IOException {
        receipt.discard();
    }

    /** Links the files of the last while into a copy for a peer, so that readers' cursors outlive this replica. */
    void linkRecentInto(Path copy) throws IOException {
        Instant since = Instant.now().minus(COPIED_WITH_A_CHECKPOINT);
        for (Path file : files().reversed()) {
            try {
                if (Files.getLastModifiedTime(file).toInstant().isBefore(since)) {
                    return;
                }
                Files.createLink(copy.resolve(file.getFileName()), file);
            } catch (NoSuchFileException e) {
                // It has just been closed or cut. The copy is whole without any of these.
                return;
            }
        }
    }

    /** Leaves of a peer's files only the sound entries that its checkpoint covers. The rest may not be committed. */
    static void trim(Path copy, LogEnd checkpoint) throws IOException {
        for (Segment segment : Segment.list(copy)) {
            segment.scan();
            if (isEmpty(segment) || segment.start > checkpoint.index()) {
                Files.delete(segment.file());
                continue;
            }
            segment.forgetFrom(Math.min(segment.nextIndex(), checkpoint.index() + 1));
            segment.rename(true);
            try (FileChannel channel = FileChannel.open(segment.file(), StandardOpenOption.WRITE)) {
                channel.truncate(segment.soundBytes()).force(true);
            }
        }
    }

    /** Replaces a log that a new checkpoint covers with the trimmed files that came with it. */
    void replaceWith(Path copy) throws IOException {
        for (Path file : files()) {
            Files.delete(file);
        }
        DurableFiles.sync(folder);
        for (Segment segment : Segment.list(copy)) {
            DurableFiles.move(segment.file(), folder.resolve(segment.file().getFileName()));
        }
    }

    List<Path> files() throws IOException {
        return Files.isDirectory(folder)
                ? Segment.list(folder).stream().map(Segment::file).toList()
                : List.of();
    }

    /** Takes back the entries that were set aside for want of their checkpoint, unless the log has gone on since. */
    void putBack(Path aside) throws IOException {
        DurableFiles.createFolder(folder);
        if (Segment.list(folder).isEmpty()) {
            for (Segment segment : Segment.list(aside)) {
                DurableFiles.move(segment.file(), folder.resolve(segment.file().getFileName()));
            }
        }
    }

    /**
     * Takes back each file that was set aside, is now sound, and carries the log on. Returns whether there was one.
     */
    boolean putBackMended(Path aside, LogEnd checkpoint) throws IOException {
        boolean any = false;
        for (Segment mended :
                Files.isDirectory(aside) && Files.isDirectory(folder) ? Segment.list(aside) : List.<Segment>of()) {
            if (mended.scan() || mended.isCutShort() || isEmpty(mended)) {
                continue;
            }
            List<Segment> inUse = Segment.list(folder);
            Segment last = inUse.isEmpty() ? null : inUse.getLast();
            if (last != null && (last.scan() || isEmpty(last))) {
                break;
            }
            boolean fits = last == null || mended.start == last.start || mended.start == last.nextIndex();
            if (fits && carriesOn(mended, last == null ? checkpoint : end(last, last.nextIndex() - 1))) {
                Path name = folder.resolve(mended.file().getFileName());
                if (last != null && last.start == mended.start) {
                    DurableFiles.move(last.file(), name);
                }
                DurableFiles.move(mended.file(), name);
                any = true;
            }
        }
        return any;
    }

    /** Entries of one term have one order. Across terms, only a later leader could have put another end before them. */
    private boolean carriesOn(Segment file, LogEnd end) throws IOException {
        if (file.start != end.index() + 1) {
            return file.nextIndex() > end.index() + 1
                    && file.slot(end.index()) != null
                    && end(file, end.index()).equals(end);
        }
        return file.start == 0
                || end(file, file.start).term() == end.term()
                || term().orElse(Long.MAX_VALUE)
                        <= end(file, file.nextIndex() - 1).term();
    }

    private static List<Segment> runThrough(LogEnd checkpoint, List<Segment> all) {
        List<Segment> run = new ArrayList<>();
        for (Segment segment : all) {
            if (isEmpty(segment)) {
                continue;
            }
            if (!run.isEmpty() && segment.start != run.getLast().nextIndex()) {
                if (run.getLast().nextIndex() > checkpoint.index()) {
                    break;
                }
                run.clear();
            }
            run.add(segment);
        }
        boolean joins = !run.isEmpty() && run.getFirst().start == checkpoint.index() + 1;
        for (Segment segment : run) {
            // A peer's checkpoint may come from a later leader than these entries do.
            joins |= segment.slot(checkpoint.index()) != null
                    && end(segment, checkpoint.index()).equals(checkpoint);
        }
        return joins ? run : List.of();
    }

    private static boolean isEmpty(Segment segment) {
        return segment.nextIndex() == segment.start;
    }

    private static LogEnd end(Segment segment, long index) {
        return Objects.requireNonNull(segment.slot(index)).end();
    }

    /** After a failed fsync, Linux goes on serving bytes that it will never write. So they are written again. */
    private static void rewrite(Segment segment) throws IOException {
        ByteBuffer sound = ByteBuffer.wrap(segment.contents(), 0, segment.soundBytes());
        try (FileChannel channel = FileChannel.open(segment.file(), StandardOpenOption.WRITE)) {
            while (sound.hasRemaining()) {
                channel.write(sound, sound.position());
            }
            channel.truncate(sound.limit()).force(true);
        }
    }

    private static Repaired describe(List<Segment> run, LogEnd checkpoint, LogFiles files) throws IOException {
        NavigableMap<Long, LogEnd> termEnds = new TreeMap<>();
        List<Entry.Members> members = new ArrayList<>();
        for (Segment segment : run) {
            for (long index = Math.max(segment.start, checkpoint.index() + 1); index < segment.nextIndex(); index++) {
                Segment.Slot slot = Objects.requireNonNull(segment.slot(index));
                termEnds.put(slot.end().term(), slot.end());
                if (slot.namesMembers()) {
                    members.add((Entry.Members) segment.read(index, index, 1).getFirst());
                }
            }
        }
        return new Repaired(files, List.copyOf(termEnds.values()), members);
    }

    /** Empty if the replica never ran here, or the file is garbled. */
    OptionalLong term() throws IOException {
        try {
            String text = new String(DurableFiles.read(folder.resolve("raft-meta")), ISO_8859_1);
            Matcher found = TERM.matcher(text);
            if (!found.find()) {
                return OptionalLong.empty();
            }
            long term = Long.parseLong(found.group(1));
            // Releases up to 0.6.0 wrote no checksum.
            return !text.contains(CHECKSUM) || text.equals(termFile(term))
                    ? OptionalLong.of(term)
                    : OptionalLong.empty();
        } catch (NoSuchFileException | DamageException e) {
            return OptionalLong.empty();
        }
    }

    void saveTerm(long term) throws IOException {
        DurableFiles.write(folder.resolve("raft-meta"), termFile(term).getBytes(ISO_8859_1));
    }

    private static String termFile(long term) {
        String line = "term=" + term + "\n";
        return line + CHECKSUM + Integer.toHexString(DurableFiles.checksum(ISO_8859_1.encode(line))) + "\n";
    }
}
