package harborwatch.storage.disk;

import harborwatch.raft.Eras;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that a replica has taken out of use. They wait in {@code damaged/} until it has caught up. If nothing then
 * shows that its peers have all that the files held, they move to {@code abandoned/}, which only an operator deletes.
 *
 * <p>Damaged files cannot say how far they went. So a note holds the last {@link Eras era} in which the replica was
 * known to share its peers' history, and whatever is aside when a later era is met is kept.
 */
final class SetAside {
    private static final Logger log = LoggerFactory.getLogger(SetAside.class);
    private static final String ABANDONED = "abandoned";

    final Path damaged;

    private final Path folder;
    private final Path before;
    /** All that 0.12.0 reads and writes. */
    private final Path ageNote;

    private final Path eraNote;
    private long era = -1;

    SetAside(Path folder) {
        this.folder = folder;
        damaged = folder.resolve("damaged");
        before = damaged.resolve("before");
        ageNote = folder.resolve("era");
        eraNote = folder.resolve("era-in-age");
    }

    static boolean isAbandoned(Path path) {
        return path.getFileName().toString().startsWith(ABANDONED);
    }

    boolean exists() {
        return Files.exists(damaged);
    }

    boolean isEmpty() throws IOException {
        return !exists() || DurableFiles.list(damaged).stream().allMatch(before::equals);
    }

    /** A log file cannot be read without what came before it, and the replica will not keep that for long. */
    void copyWhatLedUpTo(Path checkpoint, List<Segment> files) throws IOException {
        DurableFiles.createFolder(before);
        for (Path file : Stream.concat(Stream.of(checkpoint), files.stream().map(Segment::file))
                .toList()) {
            Path copy = before.resolve(file.getFileName());
            if (Files.exists(file) && !Files.exists(copy)) {
                try {
                    DurableFiles.write(copy, DurableFiles.read(file));
                } catch (IOException e) {
                    log.warn("no copy is kept file={} cause=\"{}\"", file, e.getMessage());
                }
            }
        }
    }

    /** Leaves the operator a copy of the files that hold the entries from {@code first} on. */
    synchronized void abandonCopies(Path checkpoint, List<Segment> sinceCheckpoint, long first) throws IOException {
        copyWhatLedUpTo(
                checkpoint,
                sinceCheckpoint.stream()
                        .filter(file -> file.nextIndex() <= first)
                        .toList());
        for (Segment segment : sinceCheckpoint) {
            if (segment.nextIndex() > first) {
                DurableFiles.write(nameFor(segment.file()), Arrays.copyOf(segment.contents(), segment.soundBytes()));
            }
        }
        abandon();
    }

    /** A new name under which to keep this file. */
    Path nameFor(Path path) throws IOException {
        DurableFiles.createFolder(damaged);
        return unused(damaged.resolve(path.getFileName()));
    }

    void take(Path path) throws IOException {
        if (Files.exists(path)) {
            DurableFiles.move(path, nameFor(path));
        }
    }

    private static Path unused(Path wanted) {
        Path name = wanted;
        for (int number = 2; Files.exists(name); number++) {
            name = wanted.resolveSibling(wanted.getFileName() + "." + number);
        }
        return name;
    }

    synchronized void abandon() throws IOException {
        if (!isEmpty()) {
            Path kept = unused(folder.resolve(ABANDONED));
            DurableFiles.move(damaged, kept);
            log.warn("files that may hold what no other replica has are kept folder={}", kept);
        }
    }

    /** Whether that term is of a later era than the history that this replica last shared. */
    synchronized boolean hasMissedAnEra(long term) throws IOException {
        if (era < 0) {
            era = Math.max(Eras.firstIn(numberIn(ageNote)), numberIn(eraNote));
        }
        return Eras.of(term) > era;
    }

    /** The files in use are now part of that term's history. */
    synchronized void enter(long term) throws IOException {
        if (hasMissedAnEra(term)) {
            // Torn tails are usual after a power cut. Anything else may be of a stretch that the other disks have lost.
            if (Eras.hasUnsafeRecoveryBetween(era, Eras.of(term)) || !holdsOnlyTornTails()) {
                abandon();
            }
            note(ageNote, Eras.ageOf(term));
            if (Eras.of(term) > Eras.firstIn(Eras.ageOf(term))) {
                note(eraNote, Eras.of(term));
            }
            era = Eras.of(term);
        }
    }

    private static long numberIn(Path note) throws IOException {
        try {
            return DurableFiles.unseal(DurableFiles.read(note), "the era").getLong();
        } catch (NoSuchFileException | DamageException e) {
            return 0;
        }
    }

    private static void note(Path note, long number) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES).putLong(0, number);
        DurableFiles.write(
                note,
                ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                        .put(bytes.array())
                        .put(DurableFiles.seal(bytes))
                        .array());
    }

    private boolean holdsOnlyTornTails() throws IOException {
        return !exists()
                || DurableFiles.list(damaged).stream()
                        .allMatch(file -> file.getFileName().toString().startsWith("log_"));
    }

    /** The replica has all that was committed up to that term. */
    synchronized void onCaughtUp(long term, boolean hasPeers) throws IOException {
        enter(term);
        if (!hasPeers) {
            // Damage can look like a torn tail.
            abandon();
        }
        DurableFiles.delete(damaged);
    }
}
