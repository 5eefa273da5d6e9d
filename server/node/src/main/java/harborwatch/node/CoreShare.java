package harborwatch.node;

import harborwatch.node.config.NodeFile;
import java.io.File;

/** How many cores a node can count on, where one machine runs several nodes. */
final class CoreShare {
    private CoreShare() {}

    static double ofThisProcess(int nodesOnThisHost) {
        int allowed = Runtime.getRuntime().availableProcessors();
        String[] all = new File("/sys/devices/system/cpu").list((_, name) -> name.matches("cpu[0-9]+"));
        // Whoever starts crowded nodes knows that they all have the same few cores.
        boolean sharesAllowed = all == null || Boolean.getBoolean(NodeFile.CROWDED_PROPERTY);
        return of(allowed, sharesAllowed ? allowed : all.length, nodesOnThisHost);
    }

    /** A node that is held to its share of the machine, or less, is taken to have those cores to itself. */
    static double of(int allowedCores, int machineCores, int nodes) {
        return Math.min(allowedCores, (double) machineCores / nodes);
    }
}
