package harborwatch.services.webhooks;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.cluster.Peers;
import java.nio.ByteBuffer;
import java.time.InstantSource;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Tells the higher nodes which webhooks this one cannot serve. It goes from node to node, so it needs no controller. Thread-safe. */
final class Failures {
    private static final String CHANNEL = "webhook-failures";

    /** A node says it again each second, and a few of those messages may be lost. */
    private static final long HOLDS_MS = 5 * WebhookSender.SEND_EVERY_MS;

    private record Heard(long rank, List<String> names, long atMs) {}

    private final Peers peers;
    private final Supplier<? extends Collection<Integer>> nodes;
    private final InstantSource clock;
    private final Map<Integer, Heard> byNode = new ConcurrentHashMap<>();

    Failures(Peers peers, Supplier<? extends Collection<Integer>> nodes, InstantSource clock) {
        this.peers = peers;
        this.nodes = nodes;
        this.clock = clock;
        peers.listen(CHANNEL, (from, bytes) -> {
            var in = new ByteReader(bytes);
            byNode.put(from, new Heard(in.getVarint(), in.getList(ByteReader::getString), clock.millis()));
        });
    }

    void tell(long rank, List<String> names) {
        var out = new ByteWriter().putVarint(rank);
        out.putList(names, (name, _) -> out.putString(name));
        ByteBuffer message = out.view();
        nodes.get().stream().filter(node -> node > peers.self()).forEach(node -> peers.send(node, CHANNEL, message));
    }

    /** How many nodes, from the lowest up, have lately said that they fail. */
    long countOf(String name) {
        return byNode.values().stream()
                .filter(heard -> heard.names.contains(name) && Math.abs(clock.millis() - heard.atMs) <= HOLDS_MS)
                .mapToLong(heard -> heard.rank + 1)
                .reduce(0, Math::max);
    }
}
