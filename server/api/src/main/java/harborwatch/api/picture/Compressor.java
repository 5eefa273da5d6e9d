package harborwatch.api.picture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import harborwatch.model.AwakeTime;
import harborwatch.picture.port.Delivery;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;

/**
 * Deflates pieces into blocks that refer to nothing before them, so that every subscriber of a commit can be sent the
 * same bytes. Vert.x's own compression would cost each of them up to a core, on a loop that also takes observations.
 */
final class Compressor implements Delivery {
    /** A smaller piece compresses badly alone, so it joins its neighbours. */
    private static final int LEAST_SHARED_BYTES = 4 << 10;

    private static final int RUN_BYTES = 128 << 10;
    private static final int THREAD_COUNT = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    private static final ThreadPoolExecutor THREADS = new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("gzip-", 0).daemon().factory());
    private static final ThreadLocal<Deflater> DEFLATER =
            ThreadLocal.withInitial(() -> new Deflater(Deflater.BEST_SPEED, true));

    private record Waiting(long sinceMs, Runnable task) implements Runnable {
        @Override
        public void run() {
            task.run();
        }
    }

    private static final BusySpell SPELL = new BusySpell(THREAD_COUNT, System::nanoTime);

    /** Weak keys are compared by identity. */
    private final Cache<byte[], CompletableFuture<byte[]>> shared = CacheBuilder.newBuilder()
            .weakKeys()
            .expireAfterWrite(Duration.ofSeconds(3))
            .build();

    @Override
    public long lagMs() {
        return THREADS.getQueue().peek() instanceof Waiting oldest
                ? AwakeTime.ofProcess().nowMs() - oldest.sinceMs
                : 0;
    }

    @Override
    public long busyForMs() {
        return SPELL.lastedMs();
    }

    /** The blocks, in order. A reader can inflate each to its end without the next. */
    CompletableFuture<List<byte[]>> deflate(List<byte[]> pieces) {
        var blocks = new ArrayList<CompletableFuture<byte[]>>();
        for (int from = 0; from < pieces.size(); ) {
            List<byte[]> run = runFrom(pieces, from);
            from += run.size();
            blocks.add(isShared(run.getFirst()) ? sharedBlock(run.getFirst()) : start(run));
        }
        return CompletableFuture.allOf(blocks.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> blocks.stream().map(CompletableFuture::join).toList());
    }

    /** Begins on pieces that will be asked for later, so that the threads have work while a slice is being written. */
    void prepare(List<byte[]> pieces) {
        for (byte[] piece : pieces) {
            if (isShared(piece)) {
                var _ = sharedBlock(piece);
            }
        }
    }

    private CompletableFuture<byte[]> sharedBlock(byte[] piece) {
        return shared.asMap().computeIfAbsent(piece, _ -> start(List.of(piece)));
    }

    /** One large piece, or some small ones. */
    private static List<byte[]> runFrom(List<byte[]> pieces, int from) {
        int to = from;
        for (int bytes = 0; to < pieces.size() && bytes < RUN_BYTES && !isShared(pieces.get(to)); to++) {
            bytes += pieces.get(to).length;
        }
        return pieces.subList(from, Math.max(to, from + 1));
    }

    private static boolean isShared(byte[] piece) {
        return piece.length >= LEAST_SHARED_BYTES;
    }

    private static CompletableFuture<byte[]> start(List<byte[]> run) {
        SPELL.count(1);
        return CompletableFuture.supplyAsync(
                        () -> block(run),
                        task -> THREADS.execute(
                                new Waiting(AwakeTime.ofProcess().nowMs(), task)))
                .whenComplete((_, _) -> SPELL.count(-1));
    }

    private static byte[] block(List<byte[]> run) {
        Deflater deflater = DEFLATER.get();
        deflater.reset();
        var block = new ByteArrayOutputStream();
        // Flushed and not closed, because closing would mark the block as the reply's last.
        var out = new DeflaterOutputStream(block, deflater, LEAST_SHARED_BYTES, true);
        try {
            for (byte[] piece : run) {
                out.write(piece);
            }
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return block.toByteArray();
    }
}
