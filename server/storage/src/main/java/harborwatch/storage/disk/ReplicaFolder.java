package harborwatch.storage.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import harborwatch.stream.log.VoteGate.LogEnd;
import harborwatch.stream.log.VoteGate.Progress;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's checkpoint, store and log on disk, kept consistent with each other through crashes. Before anything
 * is thrown away, a note says that the replica is incomplete; it stays until the replica has caught up.
 */
public final class ReplicaFolder implements Closeable {
    private static final Logger log = LoggerFactory.getLogger(ReplicaFolder.class);

    /** The repaired disk, with its last membership entry if it has one. */
    public record Contents(Progress progress, @Nullable LogEntryProto members) {}

    private final Path folder;
    private final Path checkpointFile;
    private final Path storeFolder;
    private final Path note;
    private final RaftFiles raft;
    private final RocksStore store;
    private volatile LogEnd checkpointEnd = LogEnd.EMPTY;
    private byte[] checkpointMembers = {};

    public ReplicaFolder(Path folder, UUID group) {
        this.folder = folder;
        raft = new RaftFiles(folder.resolve("log"), group);
        checkpointFile = folder.resolve("checkpoint");
        storeFolder = folder.resolve("store");
        note = folder.resolve("incomplete");
        store = new RocksStore(storeFolder);
    }

    /** Opens the store, and returns the checkpoint that belongs to it. If either is damaged, both are set aside. */
    public Optional<Checkpoint> open() throws IOException {
        DurableFiles.createFolder(folder);
        DurableFiles.delete(incoming());
        DurableFiles.delete(outgoing());
        try {
            Checkpoint checkpoint = Checkpoint.decode(Files.readAllBytes(checkpointFile));
            store.open(checkpoint.storeWrites());
            remember(checkpoint);
            return Optional.of(checkpoint);
        } catch (DamageException e) {
            markIncomplete(String.valueOf(e.getMessage()));
            Path aside = folder.resolve("damaged");
            DurableFiles.delete(aside);
            DurableFiles.createFolder(aside);
            DurableFiles.move(checkpointFile, aside.resolve("checkpoint"));
            if (Files.exists(storeFolder)) {
                DurableFiles.move(storeFolder, aside.resolve("store"));
            }
        } catch (NoSuchFileException e) {
            DurableFiles.delete(storeFolder);
        }
        store.open(0);
        return Optional.empty();
    }

    /** Repairs the log, and says what is left. Ratis must not be running on it. */
    public Contents inspect() throws IOException {
        RaftFiles.Contents entries = raft.repair(checkpointEnd, this::markIncomplete);
        OptionalLong term = raft.term();
        if (term.isEmpty()) {
            markIncomplete("its disk is new");
        }
        LogEntryProto members = entries.members() == null && checkpointMembers.length > 0
                ? LogEntryProto.parseFrom(checkpointMembers)
                : entries.members();
        return new Contents(new Progress(Math.max(term.orElse(0), entries.end().term()), entries.end()), members);
    }

    /** Readies the log for Ratis to start in this term. */
    public void prepare(long term, int self) throws IOException {
        raft.prepare(term, self, checkpointMembers);
    }

    /** Why the replica may lack something that it once acknowledged, if it knows of a reason. */
    public Optional<String> incomplete() throws IOException {
        return Files.exists(note) ? Optional.of(Files.readString(note, ISO_8859_1)) : Optional.empty();
    }

    public void markIncomplete(String why) throws IOException {
        if (!Files.exists(note)) {
            log.info("replica incomplete folder={} why=\"{}\"", folder, why);
            DurableFiles.createFolder(folder);
            DurableFiles.write(note, why.getBytes(ISO_8859_1));
        }
    }

    public void markComplete() throws IOException {
        DurableFiles.delete(folder.resolve("damaged"));
        if (Files.deleteIfExists(note)) {
            DurableFiles.sync(folder);
        }
    }

    /** Once this returns, the log before the checkpoint may be cut. */
    public void save(Checkpoint checkpoint) throws IOException {
        store.flush();
        DurableFiles.write(checkpointFile, checkpoint.encode());
        remember(checkpoint);
    }

    /** Fills a folder under {@link #outgoing} with a checkpoint and its store, for a peer to copy. */
    public void export(Checkpoint checkpoint, Path copy) throws IOException {
        Files.createDirectories(outgoing());
        store.linkInto(copy);
        Files.write(copy.resolve("checkpoint"), checkpoint.encode());
    }

    /** Checks every byte of the copy in {@link #incoming}. */
    public Checkpoint verifyIncoming() throws IOException {
        Checkpoint checkpoint = Checkpoint.decode(Files.readAllBytes(incoming().resolve("checkpoint")));
        RocksStore.verify(incoming(), checkpoint.storeWrites());
        return checkpoint;
    }

    /** Replaces all but the term with the verified copy. A crash on the way leaves an empty replica. */
    public void install(Checkpoint checkpoint) throws IOException {
        markIncomplete("it was rebuilt from a peer's checkpoint");
        Files.deleteIfExists(checkpointFile);
        DurableFiles.sync(folder);
        raft.deleteEntries();
        store.close();
        DurableFiles.delete(storeFolder);
        DurableFiles.move(incoming(), storeFolder);
        store.open(checkpoint.storeWrites());
        DurableFiles.move(storeFolder.resolve("checkpoint"), checkpointFile);
        remember(checkpoint);
    }

    private void remember(Checkpoint checkpoint) {
        checkpointEnd = checkpoint.end();
        checkpointMembers = checkpoint.members();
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

    public RaftFiles raft() {
        return raft;
    }

    @Override
    public void close() {
        store.close();
    }
}
