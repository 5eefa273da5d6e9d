package harborwatch.storage.disk;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.FormatException;
import harborwatch.stream.log.VoteGate.LogEnd;
import harborwatch.stream.log.VoteGate.Progress;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The most that a replica has promised to anyone, kept outside its data folder, in a place that a reboot clears. It is
 * raised after the disk has the promise and before anyone hears of it, so it outlives a kill without an fsync.
 */
public final class ProgressMark implements Closeable {
    private static final int VERSION = 1;

    // Not a channel: an interrupt of any writer would close that for all.
    private final RandomAccessFile file;
    private volatile @Nullable Progress progress;
    private Set<Integer> members = Set.of();

    public ProgressMark(Path path) throws IOException {
        file = new RandomAccessFile(path.toFile(), "rw");
        try {
            ByteReader in = new ByteReader(DurableFiles.unseal(Files.readAllBytes(path), "the progress mark"))
                    .expectVersion("progress mark", VERSION);
            progress = new Progress(in.getLong(), new LogEnd(in.getLong(), in.getLong()));
            members = Stream.generate(in::getVarintAsInt).limit(in.getCount()).collect(Collectors.toSet());
        } catch (DamageException | FormatException e) {
            // A new or unreadable mark proves nothing, which is safe.
            progress = null;
            file.setLength(0);
        }
    }

    public Optional<Progress> get() {
        return Optional.ofNullable(progress);
    }

    public synchronized void raise(Progress promised) throws IOException {
        Progress raised = get().map(promised::max).orElse(promised);
        if (!raised.equals(progress)) {
            set(raised);
        }
    }

    public synchronized void set(Progress promised) throws IOException {
        ByteWriter out = new ByteWriter(64)
                .putByte(VERSION)
                .putLong(promised.term())
                .putLong(promised.end().term())
                .putLong(promised.end().index())
                .putVarint(members.size());
        members.forEach(out::putVarint);
        file.seek(0);
        file.write(DurableFiles.seal(out.toBytes()));
        progress = promised;
    }

    /** The log's members as last noted, or none. A disk that has lost entries may name the wrong ones. */
    public synchronized Set<Integer> members() {
        return members;
    }

    public synchronized void noteMembers(Set<Integer> nodes) throws IOException {
        Progress known = progress;
        if (known != null && !nodes.equals(members)) {
            members = nodes;
            set(known);
            file.setLength(file.getFilePointer());
        }
    }

    @Override
    public synchronized void close() throws IOException {
        file.close();
    }
}
