package harborwatch.node;

import harborwatch.control.plan.Placer;
import harborwatch.control.state.ClusterState;
import harborwatch.control.topology.Topology;
import harborwatch.model.CellMap;
import harborwatch.node.config.NodeConfig;

/**
 * How a new cluster is laid out. Its number of shards follows the cores of the founder that first leads the controller,
 * so no node starts a shard before the controller's first entry.
 */
final class Founding {
    /** With fewer, the survivors of three nodes could not share a dead one's workers evenly. */
    private static final int FEWEST_SHARDS = 2;

    /** Each costs CPU at any load, and more would outrun what a node does for all of them. */
    private static final int MOST_SHARDS = 8;

    /** What the standbys, the links and the collector take of a node at its highest rate. */
    private static final int CORES_FOR_THE_REST = 2;

    private Founding() {}

    /** What this node would found. Nothing, unless it is a founder. */
    static Topology proposal(NodeConfig config, int cores) {
        int cellLevel = config.tuning().cellLevel();
        if (config.id() > config.founders()) {
            return Topology.empty(new CellMap(cellLevel, 1));
        }
        // A host with several nodes has their clients too, which take about two thirds as much.
        int sharers = 2 * config.nodesOnThisHost() - 1;
        int shards = Math.clamp(cores / sharers - CORES_FOR_THE_REST, FEWEST_SHARDS, MOST_SHARDS);
        return Placer.found(
                config.nodes().subList(0, config.founders()),
                cellLevel,
                config.tuning().policy(shards));
    }

    /** The smallest that any founder would propose, so that a reader who comes early only sees shards added. */
    static Topology untilDecided(NodeConfig config) {
        return proposal(config, 1);
    }

    /** The part of the topology that every node agrees on. */
    static Topology decided(ClusterState state) {
        return state.version() > 0 ? state.topology() : state.topology().withoutShards();
    }

    /** A node that joins brings as many shards as a founder did, whatever its cores. */
    static Placer.Policy policy(NodeConfig config, ClusterState state) {
        Placer.Policy usual =
                config.tuning().policy(Math.max(1, state.topology().cells().foundingShards() / config.founders()));
        return new Placer.Policy(
                usual.shardsPerNode() + state.foundingSpares() / config.founders(),
                usual.mostCopies(),
                usual.rebuildAfterMs());
    }
}
