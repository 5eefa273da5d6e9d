package harborwatch.stream.worker;

import static harborwatch.model.Verdict.FULL;
import static harborwatch.model.Verdict.SAVED;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.model.Verdict;
import harborwatch.tracking.Headroom;
import harborwatch.tracking.pipeline.Tracker;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker whose node has no memory for more tracks. What it saves, it follows. */
class FullWorkerTest {
    private static final int SHIPS = 20;
    /** About 2 km. */
    private static final int SPACING_E7 = 200_000;

    private boolean isFull;
    private final Headroom headroom = (_, _) -> !isFull;
    private final ShardRig rig = new ShardRig((territory, ids) -> new Tracker(territory, ids, headroom));
    private long term = 1;
    private long seq;

    FullWorkerTest() {
        rig.replica.onLeader(term);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itRefusesNewObjectsAndGoesOnFollowingItsOwnThroughATakeover(boolean areNamed) {
        assertThat(send(ships(0, SHIPS, areNamed))).containsOnly(SAVED);
        isFull = true;
        for (int turn = 0; turn < 10; turn++) {
            if (turn == 5) {
                rig.replica.onLeader(++term);
            }
            runFor(2_000);
            assertThat(send(ships(0, SHIPS, areNamed))).containsOnly(SAVED);
            assertThat(send(ships(SHIPS, 2 * SHIPS, areNamed))).containsOnly(FULL);
        }
        assertThat(shown()).isEqualTo(SHIPS);
        assertThat(rig.appliedObservations()).isEqualTo(11 * SHIPS);
    }

    @Test
    void itTakesDistressAndRepeatsAndWhatItRefusedOnceThereIsRoom() {
        Observations known = ships(0, 1, true);
        send(known);
        isFull = true;
        runFor(500);
        Observations strangers = ships(1, 4, true);
        strangers.identity[0] = Identity.mmsi(970_000_001);
        strangers.condition[1] = Condition.with(Condition.NONE, Emergency.SART);

        assertThat(send(strangers)).containsExactly(SAVED, SAVED, FULL);
        assertThat(send(known)).containsExactly(SAVED);

        isFull = false;
        runFor(500);
        assertThat(send(strangers)).containsOnly(SAVED);
        assertThat(rig.appliedObservations()).isEqualTo(4);
    }

    /** Each report claims a known identity, so each seems to be of a known ship. */
    @Test
    void reportsThatOnlySeemKnownStartFewTracksAndItsNamedShipsAreStillFollowed() {
        send(ships(0, SHIPS, true));
        isFull = true;
        runFor(500);
        for (int first = SHIPS; first < 100 * SHIPS; first += SHIPS) {
            Observations impostors = ships(first, first + SHIPS, true);
            IntStream.range(0, SHIPS).forEach(row -> impostors.identity[row] = identityOf(row));
            send(impostors);
        }

        assertThat(rig.replica.snapshot().tracks().size()).isLessThanOrEqualTo(100 + 2 * SHIPS);
        assertThat(send(ships(0, SHIPS, true))).containsOnly(SAVED);
    }

    private Observations ships(int from, int to, boolean areNamed) {
        var rows = new Observations();
        for (int ship = from; ship < to; ship++) {
            int row = rows.add("sensor", seq++, rig.nowMs, ship % 50 * SPACING_E7, ship / 50 * SPACING_E7);
            rows.errM[row] = 10;
            rows.identity[row] = areNamed ? identityOf(ship) : Identity.NONE;
        }
        return rows;
    }

    private static long identityOf(int ship) {
        return Identity.mmsi(240_000_001 + ship);
    }

    private List<Verdict> send(Observations rows) {
        rig.sent.clear();
        rig.submit(1, rows);
        return rig.verdicts(term, 1, rows.size());
    }

    private void runFor(long ms) {
        for (long endMs = rig.nowMs + ms; rig.nowMs < endMs; ) {
            rig.tick();
            rig.commitAppended(term);
        }
    }

    private long shown() {
        TrackRows tracks = rig.replica.snapshot().tracks();
        return IntStream.range(0, tracks.size()).filter(tracks::isOnScreen).count();
    }
}
