package harborwatch.node.gossip;

import harborwatch.control.topology.Placement;
import harborwatch.control.topology.Topology;
import java.util.Collection;
import java.util.function.IntPredicate;

/** Some of a cluster's nodes, such as one side of a split, and the majorities that they hold. */
record Part(Topology topology, IntPredicate includes) {
    boolean holdsSomeLog() {
        return topology.groups().values().stream()
                .anyMatch(log -> holdsMostOf(log.replicas()) || holdsMostOf(log.target()));
    }

    /** While the controller moves, either set of replicas may be the one that decides, so this takes most of both. */
    boolean holdsController() {
        Placement controller = topology.groups().get(Topology.CONTROLLER);
        return controller != null && holdsMostOf(controller.replicas()) && holdsMostOf(controller.target());
    }

    boolean holdsMostMembers() {
        return holdsMostOf(topology.members().keySet());
    }

    /** Most of so many clocks must be heard. A part that holds the controller serves, so it must be enough to tell the time. */
    int clocksThatCount() {
        return holdsController()
                ? topology.placement(Topology.CONTROLLER).replicas().size()
                : topology.members().size();
    }

    private boolean holdsMostOf(Collection<Integer> nodes) {
        return 2 * nodes.stream().filter(includes::test).count() > nodes.size();
    }
}
