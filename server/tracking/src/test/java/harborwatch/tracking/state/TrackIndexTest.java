package harborwatch.tracking.state;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.tracking.filtering.Sweep;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.track.Track;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrackIndexTest {
    private static final long START_MS = 1_800_000_000_000L;

    private final AwakeClock clock = new AwakeClock();
    private final Tracks tracks = new Tracks(clock);
    private final List<Track> held = new ArrayList<>();
    private final Random random = new Random(7);

    @ParameterizedTest
    @CsvSource({"0, 0", "405000000, -740000000", "-600000000, 1799990000", "850000000, 0", "899990000, 0"})
    void findsWhatIsNearAndNothingFarOff(int latE7, int lonE7) {
        for (long nowMs = START_MS; nowMs < START_MS + 40_000; nowMs += 200) {
            clock.advanceTo(nowMs);
            tracks.index.followSilentTracks();
            for (int i = 0; i < 5; i++) {
                Track track = tracks.add();
                Position at = new Position().set(latE7, lonE7).move(within(8_000), within(8_000));
                track.latE7 = at.latE7;
                track.lonE7 = at.lonE7;
                held.add(track);
                report(track);
            }
            tracks.remove(held.remove(random.nextInt(held.size())));
            report(any());
            for (int i = 0; i < 20; i++) {
                searchNear(any());
            }
        }
    }

    private void report(Track track) {
        double fastestMps = random.nextInt(50) == 0 ? 150 : 10;
        track.timeMs = clock.nowMs();
        track.wasEverLive = true;
        track.eastMps = (float) within(fastestMps);
        track.northMps = (float) within(fastestMps);
        track.errM = 5;
        track.errMps = 0.5f;
        tracks.index.follow(track);
    }

    private void searchNear(Track track) {
        double radiusM = random.nextDouble(5, 600);
        Position at =
                track.positionAt(clock.nowMs(), new Position()).move(within(radiusM * 0.7), within(radiusM * 0.7));
        var circle = new Measurement().spread(radiusM * radiusM, 0, radiusM * radiusM);

        int[] found = tracks.index.near(at, clock.nowMs(), circle, 1).toIntArray();

        assertThat(found).contains(track.slot).doesNotHaveDuplicates();
        for (int slot : found) {
            Track other = Objects.requireNonNull(tracks.at(slot));
            Position there = other.positionAt(clock.nowMs(), new Position());
            double reachM = 50 + 2 * Sweep.spreadMps(other) * (2 + (clock.nowMs() - other.timeMs) * 1e-3);
            assertThat(new Offset()
                            .between(at.latE7, at.lonE7, there.latE7, there.lonE7)
                            .length())
                    .isLessThan(radiusM + reachM);
        }
    }

    private Track any() {
        return held.get(random.nextInt(held.size()));
    }

    private double within(double bound) {
        return random.nextDouble(-bound, bound);
    }
}
