package harborwatch.storage.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Longs;
import harborwatch.raft.Entry;
import harborwatch.raft.LogEnd;
import harborwatch.raft.Saved;
import harborwatch.raft.Write;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's checkpoint, store and log on disk, kept consistent with each other through crashes. Only proven damage
 * takes anything out of use, and it is then set aside until the replica has caught up. Meanwhile a note says that the
 * replica is incomplete.
 *
 * <p>Nothing else discards a replica's state. This does so only for a history that is shown to hold all of it, and
 * otherwise leaves it to the operator: see {@link SetAside}.
 */
public final class ReplicaFolder implements Closeable {
    private static final Logger log = LoggerFactory.getLogger(ReplicaFolder.class);
    private static final int CHECKPOINT_CHUNK_BYTES = 512 << 10;

    /** The repaired disk. */
    public record Contents(Saved saved, LogFiles files) {
        public LogEnd end() {
            return saved.termEnds().isEmpty()
                    ? saved.checkpoint()
                    : saved.termEnds().getLast();
        }
    }

    private final Path folder;
    private final Path checkpointFile;
    private final Path storeFolder;
    private final Path note;
    /** It holds the term for which {@link Write.State#wasIntact} is true. */
    private final Path intactNote;

    private final Path noCheckpointYet;
    private final SetAside setAside;
    private final Path diverged;
    private final RaftFiles raft;
    private final RocksStore store;
    private final ByteBuffer checkpointBuffer = DirectFile.newBuffer(CHECKPOINT_CHUNK_BYTES);
    private volatile LogEnd checkpointEnd = LogEnd.EMPTY;
    private Entry.@Nullable Members checkpointMembers;
    private List<LogEnd> checkpointForks = List.of();
    private OptionalLong savedTerm = OptionalLong.empty();

    public ReplicaFolder(Path folder, int group) {
        this.folder = folder;
        raft = new RaftFiles(folder.resolve("log"), group);
        checkpointFile = folder.resolve("checkpoint");
        storeFolder = folder.resolve("store");
        note = folder.resolve("incomplete");
        intactNote = folder.resolve("was-intact");
        noCheckpointYet = folder.resolve("store-is-new");
        setAside = new SetAside(folder);
        diverged = folder.resolve("diverged");
        store = new RocksStore(storeFolder);
    }

    /** Opens the store, and returns the checkpoint that belongs to it. If either is damaged, both are set aside. */
    public Optional<Checkpoint> open() throws IOException {
        DurableFiles.createFolder(folder);
        DurableFiles.delete(incoming());
        DurableFiles.delete(outgoing());
        if (Files.exists(diverged)) {
            abandonEverything();
        }
        Optional<Checkpoint> found = openOrSetAside();
        if (found.isEmpty() && putBackIfSound()) {
            found = openOrSetAside();
        }
        if (found.isEmpty()) {
            DurableFiles.write(noCheckpointYet, new byte[0]);
            store.create();
        }
        return found;
    }

    private Optional<Checkpoint> openOrSetAside() throws IOException {
        try {
            Checkpoint checkpoint = Checkpoint.decode(DurableFiles.read(checkpointFile));
            store.open(checkpoint.storeWrites());
            remember(checkpoint);
            return Optional.of(checkpoint);
        } catch (DamageException e) {
            markIncomplete(String.valueOf(e.getMessage()));
            Files.deleteIfExists(noCheckpointYet);
            setAside.take(checkpointFile);
        } catch (NoSuchFileException e) {
            if (Files.exists(noCheckpointYet)) {
                // All that this store holds came from the log, which is never cut before a checkpoint.
                DurableFiles.delete(storeFolder);
            }
        }
        setAside.take(storeFolder);

        return Optional.empty();
    }

    /**
     * A release before 0.5.0 takes a later one's store for damaged, and an operator may have mended a file. So what was
     * set aside is used again if every byte of it is sound. The replica stays incomplete, as its log may not be whole.
     */
    private boolean putBackIfSound() throws IOException {
        Path damaged = setAside.damaged;
        Path checkpoint = damaged.resolve("checkpoint");
        try {
            RocksStore.verify(
                    damaged.resolve("store"),
                    Checkpoint.decode(DurableFiles.read(checkpoint)).storeWrites());
        } catch (DamageException | NoSuchFileException e) {
            return false;
        }
        log.warn("what was set aside is sound, and is put back folder={}", folder);
        raft.putBack(damaged);
        DurableFiles.move(damaged.resolve("store"), storeFolder);
        DurableFiles.move(checkpoint, checkpointFile);
        return true;
    }

    /** The next start leaves all this replica's files to the operator, and begins empty. */
    public void markDiverged() throws IOException {
        DurableFiles.write(diverged, new byte[0]);
    }

    private void abandonEverything() throws IOException {
        markIncomplete("it held entries that the others had been vouched to go on without");
        if (Files.exists(checkpointFile) || !Files.exists(noCheckpointYet)) {
            setAside.take(checkpointFile);
            setAside.take(storeFolder);
        }
        for (Path file : raft.files()) {
            setAside.take(file);
        }
        setAside.abandon();
        Files.deleteIfExists(diverged);
        DurableFiles.sync(folder);
    }

    /** For a replica that is closed, and whose log has gone on elsewhere to that term. What was abandoned stays. */
    public void delete(long term) throws IOException {
        if (holdsAReplica(folder)) {
            // A later term than the leader's is of a history that the others have lost.
            if (Files.exists(diverged)
                    || setAside.hasMissedAnEra(term)
                    || raft.term().orElse(0) > term) {
                abandonEverything();
            }
            for (Path part : DurableFiles.list(folder)) {
                if (!SetAside.isAbandoned(part)) {
                    DurableFiles.delete(part);
                }
            }
            if (DurableFiles.list(folder).isEmpty()) {
                Files.delete(folder);
            }
        }
    }

    /** False if all that is left there is the operator's. */
    public static boolean holdsAReplica(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            return false;
        }
        List<Path> parts = DurableFiles.list(folder);
        return parts.isEmpty() || !parts.stream().allMatch(SetAside::isAbandoned);
    }

    /** Repairs the log, and says what is left. Raft must not be running on it. */
    public Contents inspect(boolean shortOfRoom, int fileBytes) throws IOException {
        if (raft.putBackMended(setAside.damaged, checkpointEnd)) {
            log.warn("log files that were set aside are sound, and are put back folder={}", folder);
            if (setAside.isEmpty() && Files.exists(note) && reason().startsWith(RaftFiles.DAMAGED_AFTER)) {
                markComplete();
            }
        }
        RaftFiles.Repaired entries = raft.repair(checkpointEnd, shortOfRoom, fileBytes, new RaftFiles.Losses() {
            @Override
            public void note(String what, List<Segment> before) throws IOException {
                markIncomplete(what);
                setAside.copyWhatLedUpTo(checkpointFile, before);
            }

            @Override
            public Path aside(Path file) throws IOException {
                return setAside.nameFor(file);
            }

            @Override
            public void keep(List<Segment> run, long first) throws IOException {
                long covered = checkpointEnd.index();
                setAside.abandonCopies(
                        checkpointFile,
                        run.stream()
                                .filter(file -> file.nextIndex() > covered + 1)
                                .toList(),
                        first);
            }
        });
        savedTerm = raft.term();
        if (savedTerm.isEmpty()) {
            markIncomplete("its disk is new");
        }
        List<Entry.Members> members = new ArrayList<>(entries.members());
        if (checkpointMembers != null) {
            members.addFirst(checkpointMembers);
        }
        long start = entries.files().startIndex();
        long firstIndex = start < 0 ? checkpointEnd.index() + 1 : start;
        String incomplete = Files.exists(note) ? reason() : "";
        return new Contents(
                new Saved(
                        savedTerm.orElse(0),
                        incomplete,
                        wasIntactIn(savedTerm.orElse(0)),
                        checkpointEnd,
                        checkpointForks,
                        firstIndex,
                        entries.termEnds(),
                        members),
                entries.files());
    }

    private boolean wasIntactIn(long term) throws IOException {
        try {
            return Arrays.equals(DurableFiles.read(intactNote), Longs.toByteArray(term));
        } catch (DamageException | NoSuchFileException e) {
            return false;
        }
    }

    private String reason() throws IOException {
        String why;
        try {
            why = new String(DurableFiles.read(note), ISO_8859_1);
        } catch (DamageException e) {
            why = "";
        }
        return why.isEmpty() ? "it may have lost something" : why;
    }

    /** The note comes before the term, and goes after it, so that a power cut between them leaves a note. */
    public void save(Write.State state) throws IOException {
        if (!state.incomplete().isEmpty()) {
            markIncomplete(state.incomplete());
        }
        if (state.abandon()) {
            setAside.abandon();
        }
        if (state.wasIntact()) {
            DurableFiles.write(intactNote, Longs.toByteArray(state.term()));
        } else if (Files.deleteIfExists(intactNote)) {
            DurableFiles.sync(folder);
        }
        if (!savedTerm.equals(OptionalLong.of(state.term()))) {
            raft.saveTerm(state.term());
            savedTerm = OptionalLong.of(state.term());
        }
        if (state.incomplete().isEmpty() && Files.exists(note)) {
            raft.discardReceipt();
            markComplete();
        }
    }

    /** Notes why the replica may lack something that it once acknowledged. The first reason stays. */
    private void markIncomplete(String why) throws IOException {
        if (!Files.exists(note)) {
            log.info("replica incomplete folder={} why=\"{}\"", folder, why);
            DurableFiles.createFolder(folder);
            DurableFiles.write(note, why.getBytes(ISO_8859_1));
        }
    }

    public boolean hasSetAside() {
        return setAside.exists();
    }

    /** The replica has committed an entry of that term's leader, and lacks nothing that it once acknowledged. */
    public void onCaughtUp(long term, boolean hasPeers) throws IOException {
        setAside.onCaughtUp(term, hasPeers);
    }

    private void markComplete() throws IOException {
        if (Files.deleteIfExists(note)) {
            DurableFiles.sync(folder);
        }
    }

    /** Once this returns, the log before the checkpoint may be cut. */
    public void save(Checkpoint checkpoint) throws IOException {
        store.flush();
        DurableFiles.write(checkpointFile, checkpoint.encode(), checkpointBuffer);
        remember(checkpoint);
    }

    /** Fills a folder under {@link #outgoing} with a checkpoint, its store and the newest of the log, for a peer to copy. */
    public void export(Checkpoint checkpoint, Path copy) throws IOException {
        Files.createDirectories(outgoing());
        store.linkInto(copy);
        raft.linkRecentInto(copy);
        DurableFiles.write(
                copy.resolve("checkpoint"), checkpoint.encode(), DirectFile.newBuffer(CHECKPOINT_CHUNK_BYTES));
    }

    /** Whether a copy can do without this file of it. */
    public static boolean isDispensable(Path file) {
        return Segment.keptAt(file).isPresent();
    }

    /** Checks every byte of the copy in {@link #incoming}. */
    public Checkpoint verifyIncoming() throws IOException {
        Checkpoint checkpoint = Checkpoint.decode(Files.readAllBytes(incoming().resolve("checkpoint")));
        RocksStore.verify(incoming(), checkpoint.storeWrites());
        RaftFiles.trim(incoming(), checkpoint.end());
        return checkpoint;
    }

    /** Replaces the checkpoint and the store with the verified copy. The next repair fits the log, which ends at {@code own}, to it. */
    public void install(Checkpoint checkpoint, LogEnd own) throws IOException {
        boolean wasComplete = !Files.exists(note);
        markIncomplete("it was being rebuilt from a peer's checkpoint");
        store.close();
        boolean covered = checkpoint.covers(own);
        if (!covered) {
            markDiverged();
            abandonEverything();
        }
        setAside.enter(checkpoint.end().term());
        Files.deleteIfExists(checkpointFile);
        DurableFiles.sync(folder);
        DurableFiles.delete(storeFolder);
        Path copiedLog = outgoing().resolve("log");
        DurableFiles.delete(copiedLog);
        Files.createDirectories(copiedLog);
        for (Segment segment : Segment.list(incoming())) {
            Files.move(segment.file(), copiedLog.resolve(segment.file().getFileName()));
        }
        DurableFiles.move(incoming(), storeFolder);
        store.open(checkpoint.storeWrites());
        DurableFiles.move(storeFolder.resolve("checkpoint"), checkpointFile);
        remember(checkpoint);
        if (!covered || own.index() < checkpoint.index()) {
            raft.replaceWith(copiedLog);
        }
        DurableFiles.delete(copiedLog);
        if (wasComplete) {
            markComplete();
        }
    }

    private void remember(Checkpoint checkpoint) throws IOException {
        if (Files.deleteIfExists(noCheckpointYet)) {
            DurableFiles.sync(folder);
        }
        checkpointEnd = checkpoint.end();
        checkpointMembers = checkpoint.members();
        checkpointForks = checkpoint.forks();
    }

    /** The last entry in the newest durable checkpoint. Thread-safe. */
    public LogEnd checkpointEnd() {
        return checkpointEnd;
    }

    public Path incoming() {
        return folder.resolve("incoming");
    }

    public Path outgoing() {
        return folder.resolve("outgoing");
    }

    public RocksStore store() {
        return store;
    }

    @Override
    public void close() {
        store.close();
    }
}
