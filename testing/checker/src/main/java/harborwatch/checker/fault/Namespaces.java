package harborwatch.checker.fault;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A private network on this machine, with a namespace for each node, whose links can be cut. It needs root. */
final class Namespaces implements AutoCloseable {
    private final String bridge;
    private final String subnet;
    private final List<Integer> made = new ArrayList<>();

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

    void heal() throws IOException {
        for (int node : made) {
            filter(node, "flush chain ip cuts in");
        }
    }

    @Override
    public void close() throws IOException {
        for (int node : made) {
            Shell.run("ip", "link", "delete", nameOf(node));
            Shell.run("ip", "netns", "delete", nameOf(node));
        }
        Shell.run("ip", "link", "delete", bridge);
    }

    private void filter(int node, String rule) throws IOException {
        Shell.run("ip", "netns", "exec", nameOf(node), "nft", rule);
    }

    private String nameOf(int node) {
        return bridge + "n" + node;
    }
}
