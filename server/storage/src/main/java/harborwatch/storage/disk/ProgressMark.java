package harborwatch.storage.disk;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.FormatException;
import harborwatch.stream.log.VoteGate.LogEnd;
import harborwatch.stream.log.VoteGate.Progress;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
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
    private static final int FILE_BYTES = 4096;

    // Mapped, since it is raised for every append, and two system calls cost as much as the append's cipher.
    private final ByteBuffer memory;
    private volatile @Nullable Progress progress;
    private Set<Integer> members = Set.of();
    private boolean closed;

    public ProgressMark(Path path) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            byte[] bytes = Arrays.copyOf(Files.readAllBytes(path), FILE_BYTES);
            // Written first, so that a full file system is an exception here, and no crash later.
            file.write(bytes);
            memory = file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES);
            read(bytes);
        }
    }

    private void read(byte[] bytes) {
        try {
            ByteReader in = new ByteReader(bytes).expectVersion("progress mark", VERSION);
            Progress found = new Progress(in.getLong(), new LogEnd(in.getLong(), in.getLong()));
            Set<Integer> nodes =
                    Stream.generate(in::getVarintAsInt).limit(in.getCount()).collect(Collectors.toSet());
            DurableFiles.unseal(
                    Arrays.copyOf(bytes, bytes.length - in.remaining() + Integer.BYTES), "the progress mark");
            progress = found;
            members = nodes;
        } catch (DamageException | FormatException e) {
            // A new or unreadable mark proves nothing, which is safe.
        }
    }

    public Optional<Progress> get() {
        return Optional.ofNullable(progress);
    }

    public synchronized void raise(Progress promised) throws IOException {
        Progress known = progress;
        Progress raised = known == null ? promised : known.max(promised);
        if (!raised.equals(known)) {
            set(raised);
        }
    }

    public synchronized void set(Progress promised) throws IOException {
        if (closed) {
            throw new IOException("the progress mark is closed");
        }
        ByteWriter out = new ByteWriter(64)
                .putByte(VERSION)
                .putLong(promised.term())
                .putLong(promised.end().term())
                .putLong(promised.end().index())
                .putVarint(members.size());
        members.forEach(out::putVarint);
        byte[] seal = DurableFiles.seal(out.toBytes());
        memory.put(0, out.putBytes(seal, seal.length).toBytes());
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
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
    }
}
