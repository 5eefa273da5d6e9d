package harborwatch.tracking.state;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Observations;
import harborwatch.tracking.estimation.Gaussian;
import harborwatch.tracking.filtering.Filters;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.sensor.Outage;
import harborwatch.tracking.sensor.ScanQueue;
import harborwatch.tracking.track.Track;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotsTest {
    private static final long START_MS = 1_800_000_000_137L;

    private final AwakeClock clock = new AwakeClock();
    private final Tracks tracks = new Tracks(clock);
    private final ScanQueue queue = new ScanQueue(tracks.sensors, clock);
    private final Nearby nearby = new Nearby(tracks);
    private final Position origin = new Position().set(391_000_000, 232_000_000);

    @ParameterizedTest
    @CsvSource({"391000000, 232000000", "0, 0", "-550000000, -700000000", "800000000, 100000000"})
    void aPlotFindsTheTrackThatWasThereAtItsTime(int latE7, int lonE7) {
        origin.set(latE7, lonE7);
        var random = new SplittableRandom(latE7);
        var ships = new ArrayList<Track>();
        for (int ship = 0; ship < 500; ship++) {
            ships.add(add(
                    random.nextDouble(-9_000, 9_000), random.nextDouble(-9_000, 9_000), random.nextDouble(-12, 12)));
        }
        run(40_000);

        for (Track ship : ships) {
            long timeMs = clock.nowMs() - random.nextInt(30_000);
            assertThat(found(ship.positionAt(timeMs, new Position()), timeMs)).contains(ship);
        }
    }

    @Test
    void aShipIsNotFoundWhereItOnlyCameLater() {
        Track ship = add(0, 0, 10);
        run(30_000);

        assertThat(found(at(300, 0), START_MS + 30_000)).containsExactly(ship);
        assertThat(found(at(300, 0), START_MS + 5_000)).isEmpty();
    }

    @Test
    void afterATakeoverAShipIsFoundWhereHerCourseCameFrom() {
        Track ship = add(0, 0, 5);
        run(4_000);

        assertThat(found(at(-125, 0), START_MS - 25_000)).containsExactly(ship);
        assertThat(found(at(0, 0), START_MS - 25_000)).isEmpty();
    }

    @Test
    void butNotAfterAnOutage() {
        add(0, 0, 5);
        clock.resume(START_MS - 20_000, Outage.NONE);
        run(4_000);

        assertThat(found(at(-50, 0), START_MS - 10_000)).isEmpty();
    }

    @Test
    void aTrackThatHasTakenASlotOverHasNoneOfItsPast() {
        Track ended = add(0, 0, 0);
        run(10_000);
        assertThat(found(at(0, 0), START_MS + 5_000)).containsExactly(ended);
        tracks.remove(ended);
        Track heir = add(5_000, 0, 0);
        run(10_000);

        assertThat(heir.slot).isEqualTo(ended.slot);
        assertThat(found(at(0, 0), START_MS + 5_000)).isEmpty();
    }

    @Test
    void plotsBelowAFlightAreLeftToTheIndex() {
        add(0, 0, 0);
        Track elsewhere = add(0, 5_000, 0);
        add(-100, 0, 100);
        run(0);

        assertThat(found(at(0, 0), START_MS + 1_000)).isEmpty();
        assertThat(found(at(0, 5_000), START_MS + 1_000)).containsExactly(elsewhere);
    }

    @Test
    void soIsAHeapOnOneSpot() {
        for (int ship = 0; ship < 5_000; ship++) {
            add(0, 0, 0);
        }
        run(0);

        assertThat(found(at(0, 0), START_MS)).isEmpty();
    }

    @Test
    void theyGoOnAfterTheClockIsSetBack() {
        Track ship = add(0, 0, 0);
        run(10_000);
        clock.advanceTo(START_MS - 3_600_000);
        ship.timeMs = clock.nowMs();
        run(2_000);

        assertThat(found(at(0, 0), clock.nowMs())).containsExactly(ship);
        assertThat(found(at(0, 0), START_MS + 5_000)).isEmpty();
    }

    private Track add(double eastM, double northM, double eastMps) {
        clock.advanceTo(Math.max(START_MS, clock.nowMs()));
        Track track = tracks.add();
        track.begin(clock.nowMs(), clock.awakeMs());
        track.latE7 = at(eastM, northM).latE7;
        track.lonE7 = at(eastM, northM).lonE7;
        var belief = new Gaussian().start(new Measurement().spread(9, 0, 9), eastMps, 0, 0.01);
        tracks.filters.start(track, belief, Filters.USUAL_AGILITY, 0);
        return track;
    }

    private void run(long forMs) {
        for (long untilMs = clock.nowMs() + forMs; clock.nowMs() <= untilMs; clock.advanceTo(clock.nowMs() + 250)) {
            tracks.snapshots.renew();
        }
    }

    private List<Track> found(Position place, long timeMs) {
        var batch = new Observations();
        batch.add("radar", 0, timeMs, place.latE7, place.lonE7);
        batch.errM[0] = 10;
        queue.add(batch);
        var found = new ArrayList<Track>();
        queue.drain(scan -> nearby.find(scan, 0, 1));
        for (int entry = 0; entry < nearby.firstEntry(1); entry++) {
            Track track = nearby.track(0, entry);
            if (track != null) {
                found.add(track);
            }
        }
        return found;
    }

    private Position at(double eastM, double northM) {
        return new Position().set(origin.latE7, origin.lonE7).move(eastM, northM);
    }
}
