package harborwatch.node.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.node.FakeNetwork;
import harborwatch.stream.cluster.Lane;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DetoursTest {
    private static final int NODES = 5;

    private final Set<String> cuts = new HashSet<>();
    private final FakeNetwork network = new FakeNetwork((from, to) -> !cuts.contains(from + ">" + to));
    private long nowMs;
    private final List<Detours> nodes = IntStream.rangeClosed(1, NODES)
            .mapToObj(id -> new Detours(network.peersOf(id), _ -> true, () -> nowMs))
            .toList();

    @ParameterizedTest
    @ValueSource(strings = {"", "1>2", "2>1", "1>2 2>1", "1>2 2>1 1>3 3>1 2>4 4>2"})
    void eachMessageArrivesOnceAndFromItsSender(String cutLinks) {
        var heard = new ArrayList<String>();
        Detours second = nodes.get(1);
        second.listen("news", (from, bytes) -> heard.add(from + ": " + UTF_8.decode(bytes)));
        second.respond("ask", (from, _) -> CompletableFuture.completedFuture(UTF_8.encode("hello " + from)));
        passTwoSeconds();
        cuts.addAll(List.of(cutLinks.split(" ", -1)));
        passTwoSeconds();

        nodes.getFirst().send(2, "news", UTF_8.encode("storm"));
        var reply = nodes.getFirst().request(2, "ask", UTF_8.encode(""), 1000);

        assertThat(heard).containsExactly("1: storm");
        assertThat(UTF_8.decode(reply.join()).toString()).isEqualTo("hello 1");
    }

    /** Either the far end's bulk is stuck, or it runs 0.14.0. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newsAndSnapshotsPassBulkOnBothHopsOrElseGoAsBulk(boolean isOlder) {
        nodes.forEach(node -> node.respondToReaders(
                "ask", (from, _) -> CompletableFuture.completedFuture(UTF_8.encode("hello " + from))));
        if (isOlder) {
            for (String via : List.of(Lane.FORWARD.channel("via"), "readers-via")) {
                network.peersOf(2).respond(via, (_, _) -> CompletableFuture.failedFuture(new IOException("not ready")));
            }
        } else {
            network.peersOf(2).respond("via", (_, _) -> new CompletableFuture<>());
        }
        cuts.addAll(List.of("1>2", "2>1"));
        passTwoSeconds();

        var news = nodes.getFirst().requestNews(2, "ask", UTF_8.encode(""), 1000);
        var snapshot = nodes.getFirst().request(2, "ask", UTF_8.encode(""), 1000);

        assertThat(news).isCompletedWithValue(UTF_8.encode("hello 1"));
        assertThat(snapshot).isCompletedWithValue(UTF_8.encode("hello 1"));
    }

    private void passTwoSeconds() {
        for (int beat = 0; beat < 10; beat++) {
            nowMs += 200;
            for (Detours node : nodes) {
                var others = nodes.stream()
                        .map(Detours::self)
                        .filter(id -> id != node.self())
                        .collect(Collectors.toSet());
                node.review(others, others);
            }
        }
    }
}
