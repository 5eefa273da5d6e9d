package harborwatch.storage.disk;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.FormatException;
import harborwatch.raft.LogEnd;
import harborwatch.raft.Mark;
import harborwatch.raft.Progress;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The most that a replica has promised to anyone, kept outside its data folder, in a place that a reboot clears. It is
 * raised after the disk has the promise and before anyone hears of it, so it outlives a kill without an fsync.
 */
public final class ProgressMark {
    private static final int VERSION = 1;
    private static final int FILE_BYTES = 4096;

    // Mapped, since it is raised for every append, and two system calls cost as much as the append's cipher.
    private final ByteBuffer memory;
    private volatile @Nullable Mark mark;

    public ProgressMark(Path path) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            byte[] bytes = Arrays.copyOf(Files.readAllBytes(path), FILE_BYTES);
            // Written first, so that a full file system is an exception here, and no crash later.
            file.write(bytes);
            memory = file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES);
            mark = read(bytes);
        }
    }

    private static @Nullable Mark read(byte[] bytes) {
        try {
            ByteReader in = new ByteReader(bytes).expectVersion("progress mark", VERSION);
            Progress found = new Progress(in.getLong(), new LogEnd(in.getLong(), in.getLong()));
            List<Integer> voters = in.getList(ByteReader::getVarintAsInt);
            DurableFiles.unseal(
                    Arrays.copyOf(bytes, bytes.length - in.remaining() + Integer.BYTES), "the progress mark");
            return new Mark(found, voters);
        } catch (DamageException | FormatException e) {
            // A new or unreadable mark proves nothing, which is safe.
            return null;
        }
    }

    public Optional<Mark> get() {
        return Optional.ofNullable(mark);
    }

    /** For a mark that holds only a number, such as a version. */
    public OptionalLong number() {
        return get().stream().mapToLong(last -> last.progress().term()).findAny();
    }

    public void setNumber(long number) {
        set(new Mark(new Progress(number, LogEnd.EMPTY), List.of()));
    }

    /** One call at a time. */
    public void set(Mark next) {
        Progress promised = next.progress();
        ByteWriter out = new ByteWriter(64)
                .putByte(VERSION)
                .putLong(promised.term())
                .putLong(promised.end().term())
                .putLong(promised.end().index())
                .putVarint(next.voters().encode().size());
        next.voters().encode().forEach(out::putVarint);
        byte[] seal = DurableFiles.seal(out.view());
        memory.put(0, out.putBytes(seal, seal.length).toBytes());
        mark = next;
    }
}
