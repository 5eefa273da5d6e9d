package harborwatch.stream.shard;

import harborwatch.alerts.rules.Rulebook.Edition;
import harborwatch.model.alert.Alert;
import harborwatch.stream.cluster.ClusterTime;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.message.Message;
import harborwatch.stream.message.Network;
import harborwatch.tracking.Territory;
import harborwatch.tracking.Tracking;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * All that a replica needs from the world, apart from its log.
 *
 * @param nanoTime a monotonic clock
 * @param trackers makes a tracker, given its territory and a source of new track ids
 * @param publishingLagMs how long a commit has been waiting to be made ready for this node's readers
 * @param deliveryLagMs the same for its views and for compression, on which readers can put any load
 * @param background runs, in order, what would hold up the replica's thread
 * @param keepers makes what decides on a shard's tables
 * @param rules this node's newest edition of the zones and watch lists
 * @param mayDropAlert whether a closed alert for which the shard has no room may go now
 */
public record ShardContext(
        LongSupplier nanoTime,
        ClusterTime time,
        Network network,
        Directory directory,
        BiFunction<Territory, LongSupplier, Tracking> trackers,
        Evidence evidence,
        LongSupplier publishingLagMs,
        LongSupplier deliveryLagMs,
        Executor background,
        Supplier<TableKeeper> keepers,
        Supplier<Edition> rules,
        Predicate<Alert> mayDropAlert) {

    /** For a trial run. */
    public ShardContext(
            LongSupplier nanoTime,
            ClusterTime time,
            Network network,
            Directory directory,
            BiFunction<Territory, LongSupplier, Tracking> trackers) {
        this(
                nanoTime,
                time,
                network,
                directory,
                trackers,
                Evidence.NONE,
                () -> 0,
                () -> 0,
                Runnable::run,
                () -> TableKeeper.NONE,
                () -> Edition.BLANK,
                _ -> true);
    }

    public ShardContext withRules(Supplier<Edition> others) {
        return new ShardContext(
                nanoTime,
                time,
                network,
                directory,
                trackers,
                evidence,
                publishingLagMs,
                deliveryLagMs,
                background,
                keepers,
                others,
                mayDropAlert);
    }

    public long monotonicMs() {
        return TimeUnit.NANOSECONDS.toMillis(nanoTime.getAsLong());
    }

    /** To the shard's worker, if one is known. */
    public void send(Message.ToShard message) {
        int node = directory.leader(message.shard()).node();
        if (node != Directory.Leader.UNKNOWN.node()) {
            network.send(node, message);
        }
    }
}
