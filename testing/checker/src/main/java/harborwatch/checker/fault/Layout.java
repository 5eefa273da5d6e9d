package harborwatch.checker.fault;

import java.util.Map;

/**
 * The cluster that a case needs.
 *
 * @param sites over which the nodes are dealt in turn
 * @param settings for each node's file, unless the user gives others
 */
public record Layout(int nodes, int sites, Map<String, String> settings) {
    static Layout of(int nodes) {
        return new Layout(nodes, 1, Map.of());
    }

    /** Both count from 1. */
    public int siteOf(int node) {
        return 1 + (node - 1) % sites;
    }
}
