package harborwatch.storage.copy;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.storage.disk.DiskRoom;
import harborwatch.storage.disk.DurableFiles;
import harborwatch.storage.link.Links;
import harborwatch.storage.link.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Copies checkpoints between nodes. The receiver pulls, a few files at a time, so a slow one holds up nothing. */
public final class Copies {
    private static final int VERSION = 1;
    private static final int CHUNK_BYTES = 2 << 20;
    // One file alone leaves the network idle while the disks work, and the other way round.
    private static final int LANES = 3;
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Pattern FILE_NAME = Pattern.compile("\\w[\\w.-]*");

    private record Wanted(int number, Path path, long size) {}

    private final Links links;
    private final Executor executor;
    private final DiskRoom room;

    public Copies(Links links, Executor executor, DiskRoom room) {
        this.room = room;
        this.links = links;
        this.executor = executor;
    }

    /** Makes a checkpoint as of at least this index, and lists its files. */
    public static ByteBuffer answerBegin(Exports exports, long leastIndex) throws IOException {
        Exports.Export export = exports.begin(leastIndex);
        ByteWriter out = new ByteWriter()
                .putByte(VERSION)
                .putLong(export.id())
                .putVarint(export.files().size());
        for (Path file : export.files()) {
            out.putString(file.getFileName().toString()).putLong(Files.size(file));
        }
        return out.view();
    }

    public static ByteBuffer answerRead(Exports exports, long id, ByteBuffer request) throws IOException {
        ByteReader in = new ByteReader(request).expectVersion("checkpoint copy", VERSION);
        return ByteBuffer.wrap(exports.read(id, in.getInt(), in.getLong(), CHUNK_BYTES));
    }

    /** Fills a folder, durably, with a node's checkpoint as of at least this index. Returns the bytes copied. */
    public long fetch(int node, int group, long leastIndex, Path into, BooleanSupplier wanted) throws IOException {
        DurableFiles.delete(into);
        Files.createDirectories(into);
        Request begin = new Request(Request.Kind.COPY_BEGIN, group, leastIndex, List.of());
        ByteReader files =
                new ByteReader(links.call(node, begin, PATIENCE).bytes()).expectVersion("checkpoint copy", VERSION);
        long id = files.getLong();
        Queue<Wanted> queue = new ConcurrentLinkedQueue<>();
        for (int number = 0, count = files.getCount(); number < count; number++) {
            String name = files.getString();
            if (!FILE_NAME.matcher(name).matches()) {
                throw new IOException("node " + node + " offered a file named " + name);
            }
            queue.add(new Wanted(number, into.resolve(name), files.getLong()));
        }
        long total = queue.stream().mapToLong(Wanted::size).sum();
        if (total > room.spareBytes()) {
            throw new IOException("the disk has no room for a copy of " + total + " bytes");
        }
        Runnable lane = () -> {
            try {
                for (Wanted file = queue.poll(); file != null; file = queue.poll()) {
                    fetchFile(node, group, id, file, wanted);
                }
            } catch (IOException e) {
                queue.clear();
                throw new UncheckedIOException(e);
            }
        };
        try {
            CompletableFuture.allOf(Stream.generate(() -> CompletableFuture.runAsync(lane, executor))
                            .limit(LANES)
                            .toArray(CompletableFuture[]::new))
                    .join();
        } catch (CompletionException e) {
            throw new IOException(e.getMessage(), e);
        }
        DurableFiles.sync(into);
        return total;
    }

    private void fetchFile(int node, int group, long id, Wanted file, BooleanSupplier wanted) throws IOException {
        try (FileChannel out = FileChannel.open(file.path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            for (long offset = 0; offset < file.size; offset += CHUNK_BYTES) {
                if (!wanted.getAsBoolean()) {
                    throw new IOException("the copy is no longer wanted");
                }
                ByteWriter where =
                        new ByteWriter(16).putByte(VERSION).putInt(file.number).putLong(offset);
                Request read = new Request(Request.Kind.COPY_READ, group, id, List.of(where.view()));
                ByteBuffer chunk = links.call(node, read, PATIENCE).bytes();
                while (chunk.hasRemaining()) {
                    out.write(chunk);
                }
                // One great fsync at the end would hold up the logs' own.
                out.force(false);
            }
        }
    }
}
