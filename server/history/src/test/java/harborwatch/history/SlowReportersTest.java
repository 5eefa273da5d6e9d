package harborwatch.history;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Bbox;
import harborwatch.model.Degrees;
import harborwatch.model.Kind;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds random views of ships that report every three to six minutes against the straight ways between their reports. */
final class SlowReportersTest {
    private static final long START = 1_799_100_000_000L;
    private static final double NORTH_M = 111_000;
    private static final double EAST_M = 86_400;

    private record Place(double eastM, double northM) {}

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void eachViewListsEveryShipWhoseWayWasInIt(long seed) {
        var random = new Random(seed);
        List<Ship> ships = LongStream.rangeClosed(1, 40)
                .mapToObj(id -> new Ship(id, random))
                .toList();
        try (var node = new OneNode(Retention.DEFAULT)) {
            for (int second = 0; second < 2_400; second++) {
                for (Ship ship : ships) {
                    ship.live(second, node);
                }
                node.commit(START + 1_000L * second);
            }
            int met = 0;
            for (int view = 0; view < 400; view++) {
                int from = random.nextInt(400, 1_800);
                double west = 23 + random.nextDouble(-4_000, 4_000) / EAST_M;
                double south = 39 + random.nextDouble(-4_000, 4_000) / NORTH_M;
                double sideM = random.nextDouble(200, 3_000);
                Bbox box = Bbox.ofDegrees(west, south, west + sideM / EAST_M, south + sideM / NORTH_M);
                List<Long> inside = ships.stream()
                        .filter(ship -> IntStream.rangeClosed(from, from + 120)
                                        .filter(second -> ship.isIn(box, second))
                                        .count()
                                > 1)
                        .map(ship -> ship.id)
                        .toList();
                met += inside.size();

                Playback played = node.history
                        .playback(box, List.of(), START + 1_000L * from, START + 1_000L * (from + 120), 1)
                        .join();
                assertThat(inside)
                        .as("view %d", view)
                        .allMatch(id -> played.tracks().stream().anyMatch(track -> track.id() == id));
            }
            assertThat(met).isGreaterThan(200);
        }
    }

    /** It turns at each report, and changes shard at the middle meridian. Every other one leaves the screens in its longer silences. */
    private static final class Ship {
        private final long id;
        private final Random random;
        private final NavigableMap<Integer, Place> reports = new TreeMap<>();
        private Place next;
        private int nextSecond;
        private int shard;
        private long version;

        Ship(long id, Random random) {
            this.id = id;
            this.random = random;
            next = new Place(random.nextDouble(-4_000, 4_000), random.nextDouble(-4_000, 4_000));
            nextSecond = random.nextInt(180);
        }

        void live(int second, OneNode node) {
            if (id % 2 == 0 && second < nextSecond && !reports.isEmpty() && second == reports.lastKey() + 210) {
                var _ = publish(node.shards.get(shard).updates, Status.TENTATIVE, 0);
            }
            if (second != nextSecond) {
                return;
            }
            Place here = next;
            reports.put(second, here);
            int gapS = random.nextInt(180, 361);
            double speedMps = random.nextDouble(1, 14);
            double course = Math.atan2(-here.eastM, -here.northM) + random.nextGaussian();
            double eastMps = speedMps * Math.sin(course);
            double northMps = speedMps * Math.cos(course);
            next = new Place(here.eastM + eastMps * gapS, here.northM + northMps * gapS);
            nextSecond += gapS;
            for (int owner :
                    IntStream.of(shard, here.eastM < 0 ? 0 : 1).distinct().toArray()) {
                TrackRows rows = node.shards.get(owner).updates;
                int row = publish(rows, Status.LIVE, owner == shard ? 0 : TrackRows.FLAG_HANDED_OVER);
                rows.setVelocity(row, (float) eastMps, (float) northMps);
                shard = owner;
            }
        }

        private int publish(TrackRows rows, Status status, int flags) {
            Place here = reports.lastEntry().getValue();
            int row = rows.add(id);
            rows.setHead(row, ++version, status, Kind.VESSEL, TrackRows.FLAG_WAS_SHOWN | flags);
            rows.setPosition(
                    row,
                    START + 1_000L * reports.lastKey(),
                    Degrees.toE7(39 + here.northM / NORTH_M),
                    Degrees.toE7(23 + here.eastM / EAST_M),
                    5,
                    Float.NaN);
            return row;
        }

        boolean isIn(Bbox box, int second) {
            Map.Entry<Integer, Place> before = reports.floorEntry(second);
            Map.Entry<Integer, Place> after = reports.higherEntry(second);
            double share = (double) (second - before.getKey()) / (after.getKey() - before.getKey());
            double eastM = before.getValue().eastM * (1 - share) + after.getValue().eastM * share;
            double northM = before.getValue().northM * (1 - share) + after.getValue().northM * share;
            return box.contains(Degrees.toE7(39 + northM / NORTH_M), Degrees.toE7(23 + eastM / EAST_M));
        }
    }
}
