package harborwatch.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.cli.cluster.FreePorts;
import harborwatch.cli.cluster.LocalCluster;
import harborwatch.client.HarborClient;
import harborwatch.feeds.ais.AisSentences;
import harborwatch.feeds.decode.Bits;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.live.Feed;
import harborwatch.feeds.live.LiveInputs;
import harborwatch.node.config.ClusterFolder;
import java.io.IOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sentences go through a live feed to a real node. */
@Timeout(240)
final class ShoreSensorsTest {
    private static final int SHIP = 240_000_001;

    private final ClusterFolder folder;
    private final Path spools;

    ShoreSensorsTest(@TempDir Path data) throws IOException {
        folder = ClusterFolder.create(
                data.resolve("cluster"), List.of(ClusterFolder.Host.LOCAL), FreePorts.base(), Map.of());
        spools = data;
    }

    @Test
    void satellitesAidsRadarsAndVoyagesReachTheirReaders() throws Exception {
        try (var cluster = new LocalCluster(folder, _ -> {});
                HarborClient client = cluster.connect()) {
            cluster.startAll();
            cluster.awaitReady();

            long thenMs = System.currentTimeMillis() - 600_000;
            Bits buoy = AisSentences.header(21, 992_401_001)
                    .append(1, 5)
                    .appendText("OUTER FAIRWAY NORTH", 20)
                    .append(0, 1)
                    .append(23 * 600_000, 28)
                    .append(38 * 600_000, 27)
                    .append(0, 34)
                    .append(7, 6)
                    .append(1, 1)
                    .append(0, 12)
                    .appendText("BUOY", 4);
            feed(
                    client,
                    true,
                    AisSentences.tagBlock("c:" + thenMs / 1000)
                            + lines(AisSentences.position(SHIP, thenMs, 36, 20, 5, 90)));
            feed(client, false, lines(buoy));
            JsonNode known = get(client, "/v1/last-known").path("positions");
            assertThat(known.path(0).path("time").asLong()).isBetween(thenMs - 1_000, thenMs + 1_000);
            assertThat(known.path(1).path("name").asString()).isEqualTo("OUTER FAIRWAY NORTH BUOY (off position)");
            assertThat(known.findValuesAsString("lat")).containsExactly("36.0", "38.0");

            client.put("/v1/watchlists/hulls", "{\"entries\":[{\"identity\":\"imo:9074729\"}]}".getBytes(UTF_8));
            feed(
                    client,
                    false,
                    lines(AisSentences.header(5, SHIP)
                            .append(0, 2)
                            .append(9_074_729, 30)
                            .appendText("", 27)
                            .append(0, 31)
                            .append(0, 31)
                            .append(122, 8)
                            .appendText("VOLOS", 20)
                            .append(0, 2)));
            while (get(client, "/v1/alerts").path("alerts").isEmpty()
                    || get(client, "/v1/tracks?bbox=23.02,38.99,23.03,39.01")
                            .path("features")
                            .isEmpty()) {
                feed(
                        client,
                        false,
                        lines(AisSentences.position(SHIP, System.currentTimeMillis(), 39.1, 23, 0, 0))
                                + "$" + AisSentences.withChecksum("GPGLL,3900.0,N,02300.0,E") + "\r\n"
                                + "$" + AisSentences.withChecksum("RATTM,07,1.0,90.0,T,0.0,0.0,T,,,N,,T,") + "\r\n",
                        4);
            }
            assertThat(get(client, "/v1/alerts").findValuesAsString("identity")).containsExactly("mmsi:" + SHIP);
            JsonNode found = get(client, "/v1/search?q=9074729").path("tracks").path(0);
            assertThat(found.path("draught_m").asDouble()).isEqualTo(12.2);
            assertThat(found.path("destination").asString()).isEqualTo("VOLOS");
        }
    }

    private static String lines(Bits message) {
        return AisSentences.sentences(message, 'A', 1);
    }

    private void feed(HarborClient client, boolean isLate, String text) throws Exception {
        feed(client, isLate, text, 1);
    }

    /** With a turn of the antenna between each time and the next. */
    private void feed(HarborClient client, boolean isLate, String text, int times) throws Exception {
        var in = new PipedInputStream();
        var out = new PipedOutputStream(in);
        var writing = new FutureTask<>(() -> {
            try (out) {
                for (int time = 0; time < times; time++) {
                    Thread.sleep(time == 0 ? 0 : 1_500);
                    out.write(text.getBytes(UTF_8));
                    out.flush();
                }
            }
            return null;
        });
        Thread.ofPlatform().start(writing);
        try (var feed = new Feed(client, spools.resolve("spool"), "test", InstantSource.system(), new SecureRandom())) {
            if (isLate) {
                feed.sendAsLate();
            }
            feed.run(List.of(new LiveInputs(null, DecodeOptions.NONE).stream("test", in)));
        }
        writing.get();
    }

    private static JsonNode get(HarborClient client, String path) throws IOException {
        return JsonMapper.shared().readTree(client.get(path));
    }
}
