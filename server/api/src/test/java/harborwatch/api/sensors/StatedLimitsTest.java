package harborwatch.api.sensors;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.TestServer;
import harborwatch.api.ingest.RecentBearings;
import harborwatch.model.Bbox;
import harborwatch.model.Observations;
import harborwatch.model.UntrackedReport;
import harborwatch.services.fakes.FakeDisks;
import harborwatch.services.fakes.FakeNode;
import harborwatch.services.sensors.LastKnown;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class StatedLimitsTest {
    private final long nowMs = System.currentTimeMillis();

    @Test
    void aNodeListsTheBearingsThatCameWhileItWasDown() throws IOException {
        var nodes = new FakeDisks(new FakeNode(), 3, 0);
        List<RecentBearings> bearings = Stream.of(1, 2)
                .map(node -> new RecentBearings(nodes.peersOf(node), () -> List.of(1, 2, 3), InstantSource.system()))
                .toList();
        var batch = new Observations();
        UntrackedReport.setBearing(batch, batch.add("finder", 1, nowMs, 391_234_567, 231_234_567), 70.1f, 2);
        try (var _ = new TestServer(new FakeNode(), "127.0.0.1", TestServer.ROOMY, bearings.get(0))) {
            bearings.get(0).onSaved(batch);
            try (var second = new TestServer(new FakeNode(), "127.0.0.1", TestServer.ROOMY, bearings.get(1))) {
                assertThat(second.send(second.request("/v1/bearings", TestServer.ADMIN))
                                .body())
                        .contains("finder");
            }
        }
        // Its own message, if that comes after all, is the same bearing.
        bearings.get(0).onSaved(batch);
        assertThat(bearings.get(1).recent()).hasSize(1);
    }

    @Test
    void aShipHasOneLastKnownPositionHoweverAnOldRowSpellsHer() {
        var node = new FakeNode();
        String stale = "[%d,100000000,0,null,null]".formatted(nowMs - 60_000);
        node.tables.put("last-known", Map.of("240000000", stale, "MMSI:240000001", stale));
        var known = new LastKnown(node, InstantSource.system());
        known.note(rows(1, nowMs)).join();

        assertThat(known.in(Bbox.WORLD)).containsOnlyKeys("mmsi:240000000", "mmsi:240000001");
        assertThat(known.in(Bbox.ofDegrees(-1, 9, 1, 11))).containsOnlyKeys("mmsi:240000001");
    }

    @Test
    void aNewerPositionTakesNoOtherShipsRoom() {
        var node = new FakeNode();
        var known = new LastKnown(node, InstantSource.system());
        known.note(rows(19_900, nowMs - 1_000)).join();
        known.note(rows(250, nowMs)).join();
        assertThat(node.table("last-known").keySet()).hasSize(19_900);

        known.note(rows(20_100, nowMs)).join();
        assertThat(node.table("last-known").keySet()).hasSize(20_000);
    }

    @Test
    void aFullTableSaysUpToWhenItLacksPositions() {
        var known = new LastKnown(new FakeNode(), InstantSource.system());
        known.note(rows(19_999, nowMs - 1_000)).join();
        assertThat(known.droppedUntil()).isEmpty();

        // The last to come are the oldest, and must not take the room of newer ones.
        known.note(rows(20_300, nowMs - 2_000)).join();
        assertThat(known.droppedUntil()).hasValue(nowMs - 2_000);
        assertThat(known.in(Bbox.WORLD).values())
                .filteredOn(position -> position.time() > nowMs - 2_000)
                .hasSize(19_999);
    }

    @Test
    void aNodeThatHasOnlyHeardOfBearingsSaysThatThereWereMore() throws IOException {
        var nodes = new FakeDisks(new FakeNode(), 3, 0);
        List<RecentBearings> bearings = Stream.of(1, 2)
                .map(node -> new RecentBearings(nodes.peersOf(node), () -> List.of(1, 2, 3), InstantSource.system()))
                .toList();
        var batch = new Observations();
        for (int seq = 0; seq < 20; seq++) {
            UntrackedReport.setBearing(
                    batch, batch.add("finder", seq, nowMs - 20 + seq, 391_234_567, 231_234_567), seq, 2);
        }
        try (var _ = new TestServer(new FakeNode(), "127.0.0.1", TestServer.ROOMY, bearings.get(0))) {
            bearings.get(0).onSaved(batch);
            try (var second = new TestServer(new FakeNode(), "127.0.0.1", TestServer.ROOMY, bearings.get(1))) {
                second.send(second.request("/v1/bearings", TestServer.ADMIN));
            }
        }

        assertThat(bearings.get(1).hasMore()).isTrue();
    }

    @Test
    void theBearingsOfFiveHundredSensorsAreAllKept() {
        var bearings = new RecentBearings(new SensorWatchTest(), List::of, InstantSource.system());

        bearings.onSaved(rows(500, nowMs));

        assertThat(bearings.recent()).hasSize(500);
        assertThat(bearings.hasMore()).isFalse();
        bearings.onSaved(rows(501, nowMs));
        assertThat(bearings.hasMore()).isTrue();
    }

    private static Observations rows(int count, long timeMs) {
        var rows = new Observations();
        for (int each = 0; each < count; each++) {
            rows.setIdentity(rows.add("sensor-" + each, 0, timeMs, 0, 0), "mmsi:" + (240_000_000 + each));
        }
        return rows;
    }
}
