package harborwatch.history;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.model.Degrees;
import harborwatch.model.Kind;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares who was in an area with a plain calculation from the reports, second by second. */
final class WayTest {
    private static final long START = 1_799_100_000_000L;
    private static final int SECONDS = 3_000;
    private static final int HIDDEN_AFTER_S = 75;

    private final OneNode node = new OneNode(Retention.DEFAULT);

    /** It reports over half a minute apart, so each report is a point. */
    private final class Ship {
        final long id;
        final TreeMap<Integer, Double> lonBySecond = new TreeMap<>();
        long version;
        int shard;
        int nextReport;

        Ship(long id) {
            this.id = id;
        }

        void live(int second, Random random) {
            if (second >= nextReport) {
                lonBySecond.put(second, 23 + random.nextInt(-1_000, 1_000) * 1e-5);
                nextReport = second + 36 + random.nextInt(random.nextInt(3) == 0 ? 500 : 60);
                publish(Status.LIVE);
                if (random.nextInt(6) == 0) {
                    // Its owner applies the report, and then hands it over.
                    shard = 1 - shard;
                    publish(Status.LIVE);
                }
            } else if (second == lonBySecond.lastKey() + HIDDEN_AFTER_S) {
                publish(Status.TENTATIVE);
            }
        }

        void publish(Status status) {
            TrackRows rows = node.shards.get(shard).updates;
            int row = rows.add(id);
            rows.setHead(row, ++version, status, Kind.VESSEL, TrackRows.FLAG_WAS_SHOWN);
            Map.Entry<Integer, Double> last = lonBySecond.lastEntry();
            rows.setPosition(row, at(last.getKey()), Degrees.toE7(39), Degrees.toE7(last.getValue()), 5, Float.NaN);
        }

        /** NaN while it is nowhere. */
        double lonAt(int second) {
            Map.Entry<Integer, Double> last = lonBySecond.floorEntry(second);
            Map.Entry<Integer, Double> next = lonBySecond.higherEntry(second);
            if (next == null || next.getKey() - last.getKey() > 380) {
                return second < last.getKey() + HIDDEN_AFTER_S ? last.getValue() : Double.NaN;
            }
            double share = (double) (second - last.getKey()) / (next.getKey() - last.getKey());
            return last.getValue() + share * (next.getValue() - last.getValue());
        }
    }

    @AfterEach
    void stop() {
        node.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aShipIsInAnAreaWhileItsWayIsWhateverTheBoxAndTheSpan(long seed) {
        var random = new Random(seed);
        List<Ship> ships = IntStream.range(1, 30).mapToObj(Ship::new).toList();
        for (int second = 0; second < SECONDS; second++) {
            for (Ship ship : ships) {
                ship.live(second, random);
            }
            node.commit(at(second));
        }
        for (int round = 0; round < 100; round++) {
            int from = random.nextInt(SECONDS - 400);
            int to = from + random.nextInt(random.nextBoolean() ? 10 : 400);
            double west = 22.990005 + 0.001 * random.nextInt(16);
            double east = west + 0.001 * random.nextInt(1, 9);
            Playback past = node.history
                    .playback(Bbox.ofDegrees(west, 38.99, east, 39.01), List.of(), at(from), at(to), 1_000)
                    .join();
            for (Ship ship : ships) {
                List<Period> present =
                        past.ways().getOrDefault(ship.id, Way.NONE).present();
                var wrong = new ArrayList<Integer>();
                for (int second = from; second <= to; second++) {
                    double lon = ship.lonAt(second);
                    long time = at(second);
                    boolean isOnTheEdge = Math.min(Math.abs(lon - west), Math.abs(lon - east)) < 1e-6;
                    if (!isOnTheEdge
                            && (lon > west && lon < east) != present.stream().anyMatch(part -> part.contains(time))) {
                        wrong.add(second);
                    }
                }
                assertThat(wrong)
                        .as("%s in %s..%s from %d to %d", ship.lonBySecond, west, east, from, to)
                        .isEmpty();
            }
        }
    }

    private static long at(int second) {
        return START + second * 1_000L;
    }
}
