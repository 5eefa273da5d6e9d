package harborwatch.cli.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Random;
import java.util.stream.IntStream;

/** Ports for a test's cluster. */
public final class FreePorts {
    private static final int MOST_NODES = 9;

    private FreePorts() {}

    /** A base port with room for nine nodes, below the range that the system hands to outgoing connections. */
    public static int base() {
        return new Random()
                .ints(2000, 10_000)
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
