package harborwatch.checker.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import harborwatch.checker.promise.Breach;
import harborwatch.checker.run.Recorder;
import harborwatch.checker.run.Subject;
import harborwatch.checker.run.Trial;
import harborwatch.model.Bbox;
import harborwatch.model.Kind;
import harborwatch.model.Lineage;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.UpdateFrame.Updates;
import harborwatch.model.Verdict;
import harborwatch.simulator.scenario.Scenarios;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Plants faults in the view and the snapshot of a fake node. */
class ReaderTest {

    /** It is never sent anything, as its trial ends before the start. */
    private static final class Idle implements Subject {
        @Override
        public void watch(Recorder recorder) {
            var rows = new TrackRows();
            rows.setHead(rows.add(0xb2), 3, Status.LIVE, Kind.VESSEL, 0);
            TrackRows ended = rows.copy();
            ended.setHead(0, 4, Status.ENDED, Kind.VESSEL, 0);
            recorder.swearIn("idle", Recorder.Role.FREE)
                    .heard(List.of(new Updates(0, 1, rows, new Lineage()), new Updates(1, 1, ended, new Lineage())));
        }

        @Override
        public CompletableFuture<IntFunction<@Nullable Verdict>> send(Observations rows) {
            throw new AssertionError("nothing is due yet");
        }

        @Override
        public void close() {}
    }

    @Test
    void acceptsRisingVersions() throws Exception {
        assertThat(breachesOf(8, 9, 4)).isEmpty();
    }

    @Test
    void catchesAViewThatGoesBackAfterATrackWasGone() throws Exception {
        assertThat(breachesOf(6, 9, 4)).containsExactly(Breach.VERSION_NOT_HIGHER);
    }

    @Test
    void catchesASnapshotOlderThanAView() throws Exception {
        assertThat(breachesOf(8, 6, 4)).containsExactly(Breach.STALE_READ);
    }

    @Test
    void catchesAReadByIdOlderThanAStream() throws Exception {
        assertThat(breachesOf(8, 9, 3)).containsExactly(Breach.STALE_READ);
    }

    private static Set<Breach> breachesOf(int secondViewVersion, int snapshotVersion, int versionById)
            throws Exception {
        var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        serve(node, "/v1/view", """
            {"track":"a1","version":7,"status":"live","lat":1,"lon":2}
            {"frame":1}
            {"track":"a1","gone":true}
            {"track":"a1","version":%d,"status":"live","lat":1,"lon":2}
            {"frame":2}
            """.formatted(secondViewVersion));
        serve(node, "/v1/tracks", """
            {"type":"FeatureCollection","features":[{"type":"Feature",
            "geometry":{"type":"Point","coordinates":[2,1]},"properties":{"track":"a1","version":%d}}]}
            """.formatted(snapshotVersion));
        serve(node, "/v1/tracks/b2", "{\"version\":%d}".formatted(versionById));
        node.start();
        var address = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
        InstantSource clock = InstantSource.system();
        long startMs = clock.millis() + 3_600_000;
        try (var line = new Line(new Access(List.of(address), "token", SSLContext.getDefault()), 0);
                var trial = new Trial(List.of(Scenarios.named("tessaly", 10)), new Idle(), false, startMs, clock)) {
            new Reader("node 1", line, Bbox.WORLD, trial.recorder()).run();
            var breaches = new HashSet<>(trial.finish(_ -> true).findings().breaches());
            assertThat(breaches.remove(Breach.NO_SERVICE))
                    .as("nothing was saved")
                    .isTrue();
            return breaches;
        } finally {
            node.stop(0);
        }
    }

    private static void serve(HttpServer node, String path, String body) {
        node.createContext(path, exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(body.getBytes(UTF_8));
            }
        });
    }
}
