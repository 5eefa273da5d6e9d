package harborwatch.storage.copy;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.storage.disk.DiskRoom;
import harborwatch.storage.disk.DurableFiles;
import harborwatch.storage.disk.ReplicaFolder;
import harborwatch.stream.cluster.Peers;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Copies checkpoints between nodes. The receiver pulls, a few files at a time, so a slow one holds up nothing. */
public final class Copies {
    private static final String BEGIN = "copy-begin";
    private static final String READ = "copy-read";
    private static final int CHUNK_BYTES = 1 << 20;
    // One file alone leaves the network idle while the disks work, and the other way round.
    private static final int LANES = 3;
    // A large checkpoint is slow to make, and a chunk to cross a slow link. A dead or frozen node is known by its link.
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final long CHECK_IF_WANTED_EVERY_MS = 100;
    private static final Pattern FILE_NAME = Pattern.compile("\\w[\\w.-]*");

    private record Wanted(int number, Path path, long size) {}

    private interface Answerer {
        ByteBuffer answer(Exports exports, ByteReader request) throws IOException;
    }

    private final Peers peers;
    private final Executor executor;
    private final DiskRoom room;
    // For all logs together, so that other messages in the lane wait for a few megabytes at most.
    private final Semaphore chunksUnderWay = new Semaphore(2 * LANES, true);

    /** {@code exports} gives a log's, and throws if it is not here. */
    public Copies(Peers peers, Executor executor, DiskRoom room, IntFunction<Exports> exports) {
        this.room = room;
        this.peers = peers;
        this.executor = executor;
        serve(BEGIN, exports, (source, in) -> answerBegin(source, in.getLong()));
        serve(
                READ,
                exports,
                (source, in) -> ByteBuffer.wrap(source.read(in.getLong(), in.getInt(), in.getLong(), CHUNK_BYTES)));
    }

    private void serve(String channel, IntFunction<Exports> exports, Answerer answerer) {
        peers.respond(
                channel,
                (_, request) -> CompletableFuture.supplyAsync(
                        () -> {
                            try {
                                var in = new ByteReader(request);
                                return answerer.answer(exports.apply(in.getInt()), in);
                            } catch (IOException e) {
                                throw new CompletionException(e);
                            }
                        },
                        executor));
    }

    private ByteBuffer ask(int node, String channel, ByteWriter request, BooleanSupplier wanted) throws IOException {
        CompletableFuture<ByteBuffer> reply = peers.request(node, channel, request.view(), PATIENCE.toMillis());
        while (wanted.getAsBoolean()) {
            try {
                return reply.get(CHECK_IF_WANTED_EVERY_MS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException e) {
                // It is still awaited.
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
            } catch (ExecutionException e) {
                boolean late = e.getCause() instanceof TimeoutException;
                throw new IOException(late ? "node " + node + " did not answer in time" : e.getMessage(), e);
            }
        }
        throw new IOException("the copy is no longer wanted");
    }

    /** Makes a checkpoint as of at least this index, and lists its files. */
    private static ByteBuffer answerBegin(Exports exports, long leastIndex) throws IOException {
        Exports.Export export = exports.begin(leastIndex);
        ByteWriter out =
                new ByteWriter().putLong(export.id()).putVarint(export.files().size());
        for (Path file : export.files()) {
            out.putString(file.getFileName().toString()).putLong(Files.size(file));
        }
        return out.view();
    }

    /** Fills a folder, durably, with a node's checkpoint as of at least this index. Returns the bytes copied. */
    public long fetch(int node, int group, long leastIndex, Path into, BooleanSupplier wanted) throws IOException {
        DurableFiles.delete(into);
        Files.createDirectories(into);
        var files =
                new ByteReader(ask(node, BEGIN, new ByteWriter().putInt(group).putLong(leastIndex), wanted));
        long id = files.getLong();
        Queue<Wanted> queue = new ConcurrentLinkedQueue<>();
        for (int number = 0, count = files.getCount(); number < count; number++) {
            String name = files.getString();
            if (!FILE_NAME.matcher(name).matches()) {
                throw new IOException("node " + node + " offered a file named " + name);
            }
            queue.add(new Wanted(number, into.resolve(name), files.getLong()));
        }
        if (queue.stream().mapToLong(Wanted::size).sum() > room.spareBytes() / 2) {
            queue.removeIf(file -> ReplicaFolder.isDispensable(file.path));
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
                ByteWriter where = new ByteWriter()
                        .putInt(group)
                        .putLong(id)
                        .putInt(file.number)
                        .putLong(offset);
                ByteBuffer chunk;
                chunksUnderWay.acquireUninterruptibly();
                try {
                    chunk = ask(node, READ, where, wanted);
                } finally {
                    chunksUnderWay.release();
                }
                while (chunk.hasRemaining()) {
                    out.write(chunk);
                }
                // One great fsync at the end would hold up the logs' own.
                out.force(false);
            }
        }
    }
}
