package harborwatch.storage.copy;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.storage.disk.DurableFiles;
import harborwatch.stream.cluster.Peers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.regex.Pattern;

/** Copies checkpoints between nodes. The receiver pulls, a few chunks at a time, so a slow one holds up nothing. */
public final class Copies {
    private static final String CHANNEL = "log.copy";
    private static final int VERSION = 1;
    private static final int BEGIN = 0;
    private static final int READ = 1;
    private static final int CHUNK_BYTES = 512 << 10;
    private static final int CHUNKS_IN_FLIGHT = 3;
    // One great fsync at the end of a file would hold up the logs' own.
    private static final int BYTES_PER_SYNC = 8 << 20;
    private static final long TIMEOUT_MS = 10_000;
    private static final Pattern FILE_NAME = Pattern.compile("\\w[\\w.-]*");

    private final Peers peers;

    /** The function throws for a log that is not hosted here. */
    public Copies(Peers peers, IntFunction<Exports> exports, Executor executor) {
        this.peers = peers;
        peers.respond(
                CHANNEL, (from, request) -> CompletableFuture.supplyAsync(() -> answer(exports, request), executor));
    }

    private static ByteBuffer answer(IntFunction<Exports> byGroup, ByteBuffer request) {
        ByteReader in = new ByteReader(request).expectVersion(CHANNEL, VERSION);
        Exports exports = byGroup.apply(in.getInt());
        try {
            if (in.getByte() == READ) {
                return ByteBuffer.wrap(
                        exports.read(in.getLong(), in.getInt(), in.getLong(), Math.min(in.getInt(), CHUNK_BYTES)));
            }
            Exports.Export export = exports.begin(in.getLong());
            ByteWriter out = new ByteWriter()
                    .putLong(export.id())
                    .putVarint(export.files().size());
            for (Path file : export.files()) {
                out.putString(file.getFileName().toString()).putLong(Files.size(file));
            }
            return out.view();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Fills a folder, durably, with a node's checkpoint as of at least this index. Returns the bytes copied. */
    public long fetch(int node, int group, long leastIndex, Path into, BooleanSupplier wanted) throws IOException {
        DurableFiles.delete(into);
        Files.createDirectories(into);
        long total = 0;
        try {
            ByteReader files = new ByteReader(
                    send(node, request(group, BEGIN).putLong(leastIndex)).join());
            long id = files.getLong();
            for (int number = 0, count = files.getCount(); number < count; number++) {
                String name = files.getString();
                long size = files.getLong();
                if (!FILE_NAME.matcher(name).matches()) {
                    throw new IOException("node " + node + " offered a file named " + name);
                }
                fetchFile(new Source(node, group, id, number), size, into.resolve(name), wanted);
                total += size;
            }
        } catch (CompletionException e) {
            throw new IOException("node " + node + " gave no checkpoint: " + e.getCause(), e);
        }
        DurableFiles.sync(into);
        return total;
    }

    private record Source(int node, int group, long id, int fileNumber) {}

    private void fetchFile(Source source, long size, Path path, BooleanSupplier wanted) throws IOException {
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            Queue<CompletableFuture<ByteBuffer>> chunks = new ArrayDeque<>();
            for (long asked = 0; asked < size || !chunks.isEmpty(); ) {
                if (!wanted.getAsBoolean()) {
                    throw new IOException("the copy is no longer wanted");
                }
                for (; asked < size && chunks.size() < CHUNKS_IN_FLIGHT; asked += CHUNK_BYTES) {
                    chunks.add(send(
                            source.node,
                            request(source.group, READ)
                                    .putLong(source.id)
                                    .putInt(source.fileNumber)
                                    .putLong(asked)
                                    .putInt((int) Math.min(CHUNK_BYTES, size - asked))));
                }
                ByteBuffer chunk = chunks.remove().join().duplicate();
                while (chunk.hasRemaining()) {
                    file.write(chunk);
                }
                if (file.position() % BYTES_PER_SYNC == 0) {
                    file.force(false);
                }
            }
            file.force(false);
        }
    }

    private static ByteWriter request(int group, int operation) {
        return new ByteWriter(32).putByte(VERSION).putInt(group).putByte(operation);
    }

    private CompletableFuture<ByteBuffer> send(int node, ByteWriter request) {
        return peers.request(node, CHANNEL, request.view(), TIMEOUT_MS);
    }
}
