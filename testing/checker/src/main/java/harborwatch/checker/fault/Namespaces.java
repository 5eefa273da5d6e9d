package harborwatch.checker.fault;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A private network on this machine, with a namespace for each node, whose links can be cut, narrowed and lengthened. It needs root. */
final class Namespaces implements AutoCloseable {
    private static final long WIDE_BITS_PER_S = 10_000_000_000L;
    /** What a router in front of a narrow link holds. */
    private static final int QUEUE_MS = 120;

    private static final Pattern SENT = Pattern.compile("Sent ([0-9]+) bytes");

    private final String bridge;
    private final String subnet;
    private final List<Integer> made = new ArrayList<>();
    private @Nullable DelayLine line;

    /** Networks that exist at the same time must have different ports. */
    Namespaces(int basePort) throws IOException {
        bridge = "hw" + basePort;
        // 198.18.0.0/15 is set aside for tests of networks.
        subnet = "198." + (18 + basePort / 256 % 2) + "." + basePort % 256 + ".";
        Shell.run("ip", "link", "add", bridge, "type", "bridge");
    }

    /** Adds a node's namespace, and returns its address. */
    String add(int node) throws IOException {
        if (made.isEmpty()) {
            Shell.run("ip", "address", "add", subnet + "254/24", "dev", bridge);
            Shell.run("ip", "link", "set", bridge, "up");
        }
        String name = nameOf(node);
        Shell.run("ip", "netns", "add", name);
        made.add(node);
        Shell.run("ip", "link", "add", name, "type", "veth", "peer", "name", "eth0", "netns", name);
        Shell.run("ip", "link", "set", name, "master", bridge, "up");
        Shell.run("ip", "-n", name, "address", "add", subnet + node + "/24", "dev", "eth0");
        Shell.run("ip", "-n", name, "link", "set", "eth0", "up");
        Shell.run("ip", "-n", name, "link", "set", "lo", "up");
        filter(node, "add table ip cuts; add chain ip cuts in { type filter hook input priority 0; }");
        return subnet + node;
    }

    /** What to put before a command to run it as this node. */
    List<String> enter(int node) {
        return List.of("ip", "netns", "exec", nameOf(node));
    }

    /** Silently drops every packet from one node to another. */
    void cut(int from, int to) throws IOException {
        filter(to, "add rule ip cuts in ip saddr " + subnet + from + " drop");
    }

    /** Drops only the packets for some ports. */
    void cutPorts(int from, int to, int lowestPort, int highestPort) throws IOException {
        filter(
                to,
                "add rule ip cuts in ip saddr %s%d tcp dport %d-%d drop"
                        .formatted(subnet, from, lowestPort, highestPort));
    }

    /** Drops a share of the packets from one node to another. */
    void lose(int from, int to, double share) throws IOException {
        filter(
                to,
                "add rule ip cuts in ip saddr %s%d numgen random mod 10000 < %d drop"
                        .formatted(subnet, from, Math.round(share * 10_000)));
    }

    /** From now on the nodes, but not their clients, are this far apart, on links that count their bytes and can be narrowed. */
    void spread(long roundTripMs) throws IOException {
        line = new DelayLine(roundTripMs / 2);
        for (int node : made) {
            line.add(node, farDeviceOf(node));
            Shell.run("ip", "link", "set", farDeviceOf(node), "netns", nameOf(node));
            inside(node, "ip link set %s txqueuelen 20000 up");
            inside(node, "tc qdisc add dev %s root handle 1: htb");
            for (int to : made.stream().filter(other -> other != node).toList()) {
                setBandwidth(node, to, WIDE_BITS_PER_S);
                inside(node, "tc filter add dev %s parent 1: u32 match ip dst " + subnet + to + " flowid 1:" + to);
                inside(node, "ip route add " + subnet + to + " dev %s src " + subnet + node);
            }
        }
    }

    void setBandwidth(int from, int to, long bitsPerS) throws IOException {
        long queueBytes = Math.clamp(bitsPerS / 8 * QUEUE_MS / 1_000, 32 << 10, 32 << 20);
        inside(
                from,
                "tc class replace dev %s parent 1: classid 1:" + to + " htb rate " + bitsPerS
                        + " burst 32k cburst 32k quantum 1500");
        inside(from, "tc qdisc replace dev %s parent 1:" + to + " bfifo limit " + queueBytes);
    }

    void widen(int from, int to) throws IOException {
        setBandwidth(from, to, WIDE_BITS_PER_S);
    }

    long sentBytes(int from, int to) throws IOException {
        String counters = inside(from, "tc -s class show dev %s classid 1:" + to);
        return Long.parseLong(
                SENT.matcher(counters).results().findFirst().orElseThrow().group(1));
    }

    void heal() throws IOException {
        for (int node : made) {
            filter(node, "flush chain ip cuts in");
        }
    }

    @Override
    public void close() throws IOException {
        for (int node : made) {
            if (line != null) {
                inside(node, "ip link delete %s");
            }
            Shell.run("ip", "link", "delete", nameOf(node));
            Shell.run("ip", "netns", "delete", nameOf(node));
        }
        Shell.run("ip", "link", "delete", bridge);
        if (line != null) {
            line.close();
        }
    }

    /** Runs a command as the node. {@code %s} stands for its device to the other nodes. */
    @CanIgnoreReturnValue
    private String inside(int node, String command) throws IOException {
        return Shell.run("ip", "netns", "exec", nameOf(node), "sh", "-c", command.replace("%s", farDeviceOf(node)));
    }

    private String farDeviceOf(int node) {
        return bridge + "f" + node;
    }

    private void filter(int node, String rule) throws IOException {
        Shell.run("ip", "netns", "exec", nameOf(node), "nft", rule);
    }

    private String nameOf(int node) {
        return bridge + "n" + node;
    }
}
