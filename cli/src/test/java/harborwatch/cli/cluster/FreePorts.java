package harborwatch.cli.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Random;
import java.util.stream.IntStream;

/** Ports for a test's cluster. */
public final class FreePorts {
    private static final int MOST_NODES = 9;

    /** A stopped node's port looks free, so test processes that run side by side keep to ranges of their own, below 11,000. */
    private static final int FIRST = 2_000 + Integer.parseInt(System.getProperty("fork", "0")) % 4 * 2_200;

    private FreePorts() {}

    /** A base port with room for nine nodes, below the range that the system hands to outgoing connections. */
    public static int base() {
        return new Random()
                .ints(FIRST, FIRST + 1_800)
                .filter(base -> IntStream.rangeClosed(1, MOST_NODES)
                        .flatMap(node -> IntStream.of(base + node, base + 300 + node))
                        .allMatch(FreePorts::isFree))
                .findFirst()
                .orElseThrow();
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException taken) {
            return false;
        }
    }
}
