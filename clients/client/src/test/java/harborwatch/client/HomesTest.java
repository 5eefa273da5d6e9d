package harborwatch.client;

import static harborwatch.client.FakeNode.reply;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.model.Bbox;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class HomesTest {
    private static final Bbox PORT = Bbox.ofDegrees(23.1, 39.0, 23.3, 39.2);

    private final List<FakeNode> fakes = Stream.generate(FakeNode::new).limit(5).toList();
    private final List<URI> urls = fakes.stream().map(FakeNode::url).toList();
    private final List<URI> homes = Homes.of(PORT, urls);
    /** How a node answers a view that it may decline. */
    private final Map<URI, Integer> statusIfRoom = new ConcurrentHashMap<>();

    private final Set<URI> servingElsewhere = ConcurrentHashMap.newKeySet();
    private volatile int status = 200;

    HomesTest() {
        fakes.forEach(fake -> fake.on("/v1/view", exchange -> {
            boolean mayDecline = exchange.getRequestURI().getQuery().endsWith(Homes.IF_ROOM);
            int answer = mayDecline ? statusIfRoom.getOrDefault(fake.url(), status) : status;
            if (servingElsewhere.contains(fake.url())
                    && exchange.getRequestURI().getQuery().endsWith(Homes.IF_NEAR)) {
                answer = 429;
            }
            reply(exchange, answer, answer == 200 ? fake.url() + "\n" : "{\"error\":\"no\"}");
        }));
    }

    @AfterEach
    void stop() {
        fakes.forEach(FakeNode::close);
    }

    @Test
    void theyAreThoseThatTheConsoleFinds() {
        List<URI> nodes = IntStream.rangeClosed(1, 6)
                .mapToObj(node -> URI.create("https://127.0.0.1:840" + node))
                .toList();

        assertThat(Stream.of(PORT, Bbox.ofDegrees(-71, -34, -70, -33), Bbox.ofDegrees(0, 0, 50, 50))
                        .map(box -> Homes.of(box, nodes).stream()
                                .map(home -> String.valueOf(home.getPort() % 10))
                                .collect(Collectors.joining())))
                .containsExactly("561", "126", "561");
    }

    @Test
    void clientsThatBeginWithOtherNodesMeetOnOneForNearbyBoxes() throws IOException {
        try (var one = new HarborClient(urls, "t");
                var other = new HarborClient(urls.reversed(), "t")) {
            assertThat(List.of(serverOf(one, PORT), serverOf(other, Bbox.ofDegrees(20, 38, 22, 39))))
                    .containsOnly(homes.getFirst());
        }
    }

    @Test
    void aFullHomeIsPassedOverAndAskedAgainNextTime() throws IOException {
        try (var client = new HarborClient(urls, "t")) {
            statusIfRoom.put(homes.getFirst(), 429);
            assertThat(serverOf(client, PORT)).isEqualTo(homes.get(1));

            statusIfRoom.clear();
            assertThat(serverOf(client, PORT)).isEqualTo(homes.getFirst());
        }
    }

    @Test
    void anAreaGetsAHomeOfItsOwnIfOneIsFreeAndElseSharesTheFirst() throws IOException {
        try (var client = new HarborClient(urls, "t")) {
            servingElsewhere.addAll(homes.subList(0, 2));
            assertThat(serverOf(client, PORT)).isEqualTo(homes.get(2));

            servingElsewhere.addAll(homes);
            assertThat(serverOf(client, PORT)).isEqualTo(homes.getFirst());
        }
    }

    @Test
    void aViewOnAStandInIsBrokenOffOnceItsHomeIsCalm() throws IOException {
        var nodes = new Nodes(
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build(), urls, "t");
        nodes.awayFromHomeMs = 10;
        var looks = new AtomicInteger();
        FakeNode home = fakes.get(urls.indexOf(homes.getFirst()));
        home.on(
                "/readyz",
                exchange -> reply(
                        exchange, 200, "{\"readers_lag_ms\":%d}".formatted(looks.incrementAndGet() < 4 ? 900 : 0)));
        fakes.forEach(fake -> fake.on("/endless", exchange -> {
            exchange.sendResponseHeaders(fake == home ? 503 : 200, fake == home ? -1 : 0);
            exchange.getResponseBody().flush();
        }));
        Duration patience = Duration.ofSeconds(50);

        Nodes.Endless view = nodes.soonestToShow(
                PORT, (node, _) -> nodes.open(node, "/endless", patience), patience, reply -> reply);

        assertThat(view.node()).isEqualTo(homes.get(1));
        assertThatThrownBy(() -> view.body().read()).hasMessageContaining("should move");
        assertThat(looks).hasValueGreaterThanOrEqualTo(4);
    }

    /** 0.13.0 answers 400. */
    @ParameterizedTest
    @ValueSource(ints = {400, 429})
    void ifAllDeclineTheUsualNodeServes(int refusal) throws IOException {
        urls.forEach(url -> statusIfRoom.put(url, refusal));
        try (var client = new HarborClient(urls, "t")) {
            assertThat(serverOf(client, PORT)).isEqualTo(urls.getFirst());
        }
    }

    @Test
    void aRefusedTokenIsStillTold() {
        status = 401;
        try (var client = new HarborClient(urls, "t")) {
            assertThatThrownBy(() -> serverOf(client, PORT)).isInstanceOf(RefusedException.class);
        }
    }

    private static URI serverOf(HarborClient client, Bbox box) throws IOException {
        try (InputStream view = client.openView(box, "format=binary", Duration.ofSeconds(30))) {
            var name = new ByteArrayOutputStream();
            for (int next = view.read(); next != '\n'; next = view.read()) {
                name.write(next);
            }
            return URI.create(name.toString(UTF_8));
        }
    }
}
