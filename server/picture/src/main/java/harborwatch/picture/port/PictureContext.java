package harborwatch.picture.port;

import harborwatch.model.Names;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.cluster.Peers;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/**
 * All that the picture needs from the world.
 *
 * @param barrier for a shard, the sequence of a commit that was appended after the call
 * @param nanoTime a monotonic clock
 * @param wallTimeMs this node's idea of the time, which no answer's correctness rests on
 * @param waitedNanos a clock that runs only while the calling thread does not
 * @param awakeMs a clock that stands still while the whole process does
 * @param usedMs the process's CPU time, divided by its cores
 */
public record PictureContext(
        LocalShards local,
        Peers peers,
        Directory directory,
        IntFunction<CompletableFuture<Long>> barrier,
        Names names,
        LongSupplier nanoTime,
        LongSupplier wallTimeMs,
        LongSupplier waitedNanos,
        LongSupplier awakeMs,
        LongSupplier usedMs) {
    /** For a thread that never waits for a core, in a process that never pauses. */
    public PictureContext(
            LocalShards local,
            Peers peers,
            Directory directory,
            IntFunction<CompletableFuture<Long>> barrier,
            Names names,
            LongSupplier nanoTime,
            LongSupplier wallTimeMs) {
        this(
                local,
                peers,
                directory,
                barrier,
                names,
                nanoTime,
                wallTimeMs,
                () -> 0,
                () -> nanoTime.getAsLong() / 1_000_000,
                () -> 0);
    }
}
