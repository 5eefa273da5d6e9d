package harborwatch.stream.cluster;

import harborwatch.model.CellMap;
import harborwatch.model.Levels;
import harborwatch.model.OverloadedAreas;
import java.util.List;
import java.util.stream.IntStream;

/** What this node has heard about the cluster. All of it is a hint that may be out of date. Thread-safe. */
public interface Directory {
    /** A shard's newest known worker. */
    record Leader(int node, long epoch) {
        public static final Leader UNKNOWN = new Leader(0, 0);
    }

    CellMap cells();

    /** Shards are numbered from 0, and are never removed. */
    int shardCount();

    /** The nodes that hold a shard. */
    List<Integer> replicas(int shard);

    Leader leader(int shard);

    /** True while no worker of the shard has been heard from for longer than a takeover takes. */
    default boolean isStopped(int shard) {
        return false;
    }

    /** Empty for a node that is not known. */
    default String siteOf(int node) {
        return "";
    }

    /** Unlike the rest, this is no hint. */
    default ClusterLevel level() {
        return ClusterLevel.unsaved(Levels.OWN);
    }

    /** All that may serve clients. */
    default List<Integer> nodes() {
        return IntStream.range(0, shardCount())
                .boxed()
                .flatMap(shard -> replicas(shard).stream())
                .distinct()
                .toList();
    }

    /** Whether a shard can lose its majority while another keeps one. */
    default boolean canFailAlone(int shard) {
        List<Integer> own = replicas(shard);
        return IntStream.range(0, shardCount()).anyMatch(other -> !own.containsAll(replicas(other)));
    }

    /** How far the healthy node that is furthest behind has got with serving its live readers. No reader's own pace counts. */
    default long readersLagMs() {
        return 0;
    }

    /** The part of its cores that this node has lately used. */
    default double usedShare() {
        return 0;
    }

    /** Where the shard's worker last said that it was refusing reports. */
    default OverloadedAreas overloadedAreas(int shard) {
        return OverloadedAreas.NONE;
    }
}
