package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A fleet in rows, every other ship with a transponder, through an outage and then a minute in which most reports are refused. */
final class RefillTest {
    private static final int SIDE = 15;
    private static final int SHIPS = SIDE * SIDE;
    private static final double APART_M = 70;
    private static final float SPEED_MPS = 2;
    private static final int LAST_REPORTS = 9;
    private static final int STEPS_A_SECOND = 4;

    enum Loss {
        NONE,
        HALF_OF_THE_BODIES,
        THREE_SCANS_IN_FOUR
    }

    private final Desk desk = new Desk();
    private final SplittableRandom random = new SplittableRandom(1);
    private final int[] doubledS = new int[SHIPS];
    private final int[] sharedS = new int[SHIPS];

    /** The ship of each report, and those of each track's last few. */
    private final List<Integer> senders = new ArrayList<>();

    private final Map<Long, Deque<Integer>> lastSenders = new HashMap<>();
    private final ListMultimap<Long, Integer> mergedIntoUnused = ArrayListMultimap.create();
    private int falseMerges;
    private int longestDoubleS;
    private long live;
    private int step;

    @ParameterizedTest(name = "down for {0} s, and then {1} lost")
    @CsvSource({"18,HALF_OF_THE_BODIES", "18,THREE_SCANS_IN_FOUR", "45,HALF_OF_THE_BODIES", "45,THREE_SCANS_IN_FOUR"})
    void itFillsAgainAsSoonAsANewOneWouldAndShowsNoShipTwice(int downS, Loss loss) {
        desk.onlooker = this::follow;
        play(45, Loss.NONE);
        desk.failOver(1_000L * downS);
        step += STEPS_A_SECOND * downS;
        play(60, loss);
        play(20, Loss.NONE);

        assertThat(live).isGreaterThan(SHIPS * 95 / 100);
        assertThat(longestDoubleS).isLessThanOrEqualTo(10);
        assertThat(falseMerges).isZero();
        assertThat(mergedIntoUnused.entries()).isEmpty();
    }

    private void follow(Step done) {
        TrackRows rows = done.changes();
        for (int entry = 0; entry < done.lineage().size(); entry++) {
            long id = rows.id(done.lineage().trackRow(entry));
            Deque<Integer> last = lastSendersOf(id);
            last.add(senders.get((int) done.lineage().seq(entry)));
            mergedIntoUnused.removeAll(id).forEach(ship -> judgeMerge(ship, id));
            if (last.size() > LAST_REPORTS) {
                last.remove();
            }
        }
        for (int row = 0; row < rows.size(); row++) {
            Integer ship = lastSendersOf(rows.id(row)).peekLast();
            // A fix merges the track that it falls on into its own, wherever that had strayed.
            if (rows.status(row) == Status.MERGED
                    && ship != null
                    && ship % 2 == 1
                    && desk.everLive.contains(rows.id(row))) {
                judgeMerge(ship, rows.mergedInto(row));
            }
        }
    }

    /** Only its first report shows whose an unused id is. */
    private void judgeMerge(int ship, long into) {
        Deque<Integer> theirs = lastSendersOf(into);
        if (theirs.isEmpty()) {
            mergedIntoUnused.put(into, ship);
        } else if (!theirs.contains(ship)) {
            falseMerges++;
        }
    }

    private Deque<Integer> lastSendersOf(long id) {
        return lastSenders.computeIfAbsent(id, _ -> new ArrayDeque<>());
    }

    private void play(int seconds, Loss loss) {
        for (int end = step + STEPS_A_SECOND * seconds; step < end; step++) {
            if (loss != Loss.NONE) {
                desk.overload();
            }
            if (loss != Loss.HALF_OF_THE_BODIES || random.nextBoolean()) {
                sweep("one", 10, loss);
                sweep("other", 12, loss);
                transmit();
            }
            desk.step();
            if (step % STEPS_A_SECOND == 0) {
                count();
            }
        }
    }

    private void sweep(String radar, int stepsATurn, Loss loss) {
        int scan = step / stepsATurn;
        for (int ship = 0; ship < SHIPS; ship++) {
            if (ship * stepsATurn / SHIPS == step % stepsATurn && (loss != Loss.THREE_SCANS_IN_FOUR || scan % 4 == 0)) {
                Observations batch = desk.report(
                        radar, eastM(ship) + 9 * random.nextGaussian(), northM(ship) + 9 * random.nextGaussian());
                batch.scan[batch.size() - 1] = scan;
                desk.stateError(9);
                senders.add(ship);
            }
        }
    }

    private void transmit() {
        for (int ship = 2 * (step % 40); ship < SHIPS; ship += 80) {
            double eastM = eastM(ship) + 6 * random.nextGaussian();
            desk.fix(
                    "ais",
                    "mmsi:" + (240_000_100 + ship),
                    eastM,
                    northM(ship) + 6 * random.nextGaussian(),
                    SPEED_MPS,
                    90);
            desk.stateError(6);
            senders.add(ship);
        }
    }

    /** A track shows the ship to which its course has brought it, and also the one that gave most of its last reports. */
    private void count() {
        int[] tracks = new int[SHIPS];
        int[] fed = new int[SHIPS];
        TrackRows rows = desk.picture.rows();
        for (int row : desk.liveRows()) {
            Deque<Integer> last = lastSendersOf(rows.id(row));
            last.stream()
                    .max(Comparator.comparingInt(ship -> Collections.frequency(last, ship)))
                    .ifPresent(ship -> fed[ship]++);
            double seconds = (desk.nowMs - rows.time(row)) * 1e-3;
            for (int ship = 0; ship < SHIPS; ship++) {
                double eastM = eastM(ship) - rows.eastMps(row) * seconds;
                tracks[ship] += desk.missM(row, eastM, northM(ship) - rows.northMps(row) * seconds) < 30 ? 1 : 0;
            }
        }
        live = Arrays.stream(tracks).filter(count -> count > 0).count();
        Arrays.setAll(doubledS, ship -> tracks[ship] > 1 ? doubledS[ship] + 1 : 0);
        Arrays.setAll(sharedS, ship -> fed[ship] > 1 ? sharedS[ship] + 1 : 0);
        longestDoubleS = Arrays.stream(sharedS).reduce(longestDoubleS, Math::max);
        longestDoubleS = Arrays.stream(doubledS).reduce(longestDoubleS, Math::max);
    }

    private double eastM(int ship) {
        return APART_M * (ship % SIDE) + (double) SPEED_MPS * step / STEPS_A_SECOND;
    }

    private static double northM(int ship) {
        return APART_M * Math.floorDiv(ship, SIDE);
    }
}
