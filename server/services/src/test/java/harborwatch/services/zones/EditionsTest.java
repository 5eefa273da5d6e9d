package harborwatch.services.zones;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.alerts.rules.Order.Zone;
import harborwatch.alerts.rules.Rulebook;
import harborwatch.alerts.rules.ZoneHistory.FormerShape;
import harborwatch.control.Refusal;
import harborwatch.control.registry.Registry;
import harborwatch.control.registry.Table;
import harborwatch.control.registry.Tables;
import harborwatch.control.state.ClusterState;
import harborwatch.control.topology.Topology;
import harborwatch.model.CellMap;
import harborwatch.model.Names;
import harborwatch.model.alert.Cause;
import harborwatch.services.Json;
import harborwatch.services.fakes.FakeNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.DeflaterInputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What is stored for a zone. */
final class EditionsTest {
    private static final long START_MS = 1_800_000_000_000L;
    private static final String KEY = "zone/z";

    private final List<Runnable> listeners = new ArrayList<>();
    private volatile ClusterState state = stateWith(1, Map.of());
    private long nowMs = START_MS;
    private final Editions editions =
            new Editions(() -> state, listeners::add, _ -> null, () -> Instant.ofEpochMilli(nowMs));

    @Test
    void aRuleKeepsItsAlertsThroughANewException() {
        String first = pack(500, "", null);

        assertThat(keyOf(pack(500, "\"mmsi:240000999\"", first))).isEqualTo(keyOf(first));
    }

    @Test
    void aBackupCanSeeThatAZoneWasPutAgainThoughNothingHasChanged() {
        String first = pack(500, "", null);
        nowMs += 1_000;
        String again = pack(500, "", first);

        assertThat(again).isNotEqualTo(first);
        assertThat(Shelf.unstamped(again)).isEqualTo(Shelf.unstamped(first));
    }

    @Test
    void aZoneKeepsTheTimeOfItsRuleAndItsShapesOfAQuarterOfAnHour() {
        String value = null;
        for (int put = 0; put < 4; put++) {
            nowMs = START_MS + put * 500_000L;
            value = pack(500 + put, "", value);
        }

        assertThat(zoneOf(value).history().sinceMs()).isEqualTo(Map.of(Cause.ENTER, START_MS));
        assertThat(zoneOf(value).history().formerShapes())
                .extracting(former -> former.shape().radiusM() + " until " + (former.untilMs() - START_MS))
                .containsExactly("501.0 until 1000000", "502.0 until 1500000");
    }

    @Test
    void formerShapesGiveWayWhenRoomIsShort() {
        Map<String, String> puts = Map.of(KEY, pack(600, "", pack(500, "", null)));
        assertThat(editions.fit(puts)).isEqualTo(puts);

        state = stateWith(2, Map.of("list/full", "x".repeat(Registry.MAX_CHARS_OF_ORDERS - 100)));
        Zone slim = zoneOf(editions.fit(puts).get(KEY));
        assertThat(slim.history().formerShapes()).isEmpty();
        assertThat(slim.history().sinceMs()).isEqualTo(Map.of(Cause.ENTER, START_MS));
        assertThat(slim.rules()).isEqualTo(zoneOf(puts.get(KEY)).rules());
    }

    @Test
    void soDoThoseOfOtherZonesTheOldestFirst() {
        var registry = new FakeNode();
        Map<String, String> rows = largeRedrawnZones();
        Rulebook book = bookOf(rows);
        var trimmer = new FormerShapeTrimmer(registry, () -> book);
        registry.update(Tables.ORDERS, rows, Set.of()).join();
        trimmer.trim().join();
        assertThat(registry.table(Tables.ORDERS)).isEqualTo(rows);

        long free = Registry.MAX_CHARS_OF_ORDERS
                - Editions.MOST_CHARS_OF_A_PUT
                - Table.copyOf(rows).chars();
        registry.update(Tables.ORDERS, Map.of("list/full", "x".repeat((int) free)), Set.of())
                .join();
        trimmer.trim().join();

        Zone older = (Zone) Shelf.orderOf(
                "zone/older", requireNonNull(registry.table(Tables.ORDERS).get("zone/older")));
        Zone before = requireNonNull(book.zone("older"));
        assertThat(older.history()).isEqualTo(before.history().withoutShapes());
        assertThat(older.rules()).isEqualTo(before.rules());
        assertThat(registry.table(Tables.ORDERS).get("zone/newer")).isSameAs(rows.get("zone/newer"));
    }

    @Test
    void aPutThatFindsNoRoomWaitsForThat() {
        var registry = new FakeNode();
        String redrawn = pack(600, "", pack(500, "", null));
        int free = Registry.MAX_CHARS_OF_ORDERS - 1000;
        registry.update(Tables.ORDERS, Map.of(KEY, redrawn, "list/full", "x".repeat(free)), Set.of())
                .join();
        var trimmer = new FormerShapeTrimmer(registry, () -> new Rulebook(List.of(zoneOf(redrawn)), Names.NONE));

        trimmer.write(
                        Map.of("zone/new", pack(700, "", null)),
                        puts -> redrawn.equals(registry.table(Tables.ORDERS).get(KEY))
                                ? CompletableFuture.failedFuture(new Refusal("there is no room"))
                                : registry.update(Tables.ORDERS, puts, Set.of()))
                .join();

        assertThat(registry.table(Tables.ORDERS)).containsKeys(KEY, "zone/new");
    }

    @Test
    void aPutIsTriedAgainIfRoomWasMadeJustAfterItsRefusal() {
        var registry = new FakeNode();
        var isFirst = new AtomicBoolean(true);
        Map<String, String> redrawn = Map.of(KEY, pack(600, "", pack(500, "", null)));

        new FormerShapeTrimmer(registry, editions::newestBook)
                .write(
                        redrawn,
                        puts -> isFirst.getAndSet(false)
                                ? CompletableFuture.failedFuture(new Refusal("there is no room"))
                                : registry.update(Tables.ORDERS, puts, Set.of()))
                .join();

        assertThat(registry.table(Tables.ORDERS)).isEqualTo(redrawn);
    }

    @Test
    void trimmingGoesOnPastAZoneThatIsPutMeanwhile() throws InterruptedException {
        var registry = new FakeNode();
        Map<String, String> rows = largeRedrawnZones();
        registry.update(Tables.ORDERS, rows, Set.of()).join();
        registry.update(
                        Tables.ORDERS,
                        Map.of("list/full", "x".repeat(Registry.MAX_CHARS_OF_ORDERS - Editions.MOST_CHARS_OF_A_PUT)),
                        Set.of())
                .join();
        String putMeanwhile = pack(700, "", null);
        var commit = new CompletableFuture<Void>();
        registry.commit = commit;

        CompletableFuture<Void> trimmed = new FormerShapeTrimmer(registry, () -> bookOf(rows)).trim();
        while (commit.getNumberOfDependents() == 0) {
            Thread.sleep(5);
        }
        registry.commit = CompletableFuture.allOf();
        registry.update(Tables.ORDERS, Map.of("zone/older", putMeanwhile), Set.of())
                .join();
        commit.complete(null);
        trimmed.join();

        assertThat(registry.table(Tables.ORDERS).get("zone/older")).isSameAs(putMeanwhile);
        assertThat(zoneOf(registry.table(Tables.ORDERS).get("zone/newer"))
                        .history()
                        .formerShapes())
                .isEmpty();
    }

    @Test
    void aZoneThatANodeOfTheLastReleasePutsIsDatedAsItComes() throws IOException, InterruptedException {
        for (int version = 2; version <= 3; version++) {
            nowMs = START_MS + version;
            byte[] text = feature(version, "").getBytes(StandardCharsets.UTF_8);
            try (var deflated = new DeflaterInputStream(new ByteArrayInputStream(text))) {
                String value = Shelf.stamped(Base64.getEncoder().encodeToString(deflated.readAllBytes()));
                state = stateWith(version, Map.of(KEY, value));
            }
            listeners.forEach(Runnable::run);
            while (editions.get().version() < version) {
                Thread.sleep(5);
            }
        }

        Zone zone = requireNonNull(editions.get().book().zone("z"));
        assertThat(zone.history().sinceMs()).isEqualTo(Map.of(Cause.ENTER, START_MS + 2));
        assertThat(zone.history().formerShapes())
                .extracting(FormerShape::untilMs)
                .containsExactly(START_MS + 3);
    }

    private Map<String, String> largeRedrawnZones() {
        var rows = new HashMap<String, String>();
        // Each fills a change of its own.
        byte[] noise = new byte[2 << 20];
        new Random(1).nextBytes(noise);
        String padded = feature(600, "")
                .replace("\"rules", "\"note\":\"" + Base64.getEncoder().encodeToString(noise) + "\",\"rules");
        for (String id : List.of("older", "newer")) {
            nowMs += 1_000;
            rows.put("zone/" + id, editions.pack(Shelf.ZONES, id, Json.MAPPER.readTree(padded), pack(500, "", null)));
        }
        return rows;
    }

    private static Rulebook bookOf(Map<String, String> rows) {
        return new Rulebook(
                rows.entrySet().stream()
                        .map(row -> Shelf.orderOf(row.getKey(), row.getValue()))
                        .toList(),
                Names.NONE);
    }

    private static ClusterState stateWith(long version, Map<String, String> orders) {
        return new ClusterState(
                version,
                Topology.empty(new CellMap(0, 1)),
                Map.of(Tables.LEVELS, Map.of("cluster", "3"), Tables.ORDERS, orders));
    }

    private String pack(int radiusM, String except, @Nullable String former) {
        return editions.pack(Shelf.ZONES, "z", Json.MAPPER.readTree(feature(radiusM, except)), former);
    }

    private static String feature(int radiusM, String except) {
        return """
                {"type":"Feature","geometry":{"type":"Point","coordinates":[23,39]},
                "properties":{"radius_m":%d,"rules":[{"on":"enter","except":[%s]}]}}""".formatted(radiusM, except);
    }

    private static Zone zoneOf(@Nullable String value) {
        return (Zone) Shelf.orderOf(KEY, requireNonNull(value));
    }

    private static long keyOf(String value) {
        return zoneOf(value).rules().getFirst().key();
    }
}
