package harborwatch.feeds.recording;

import static harborwatch.feeds.Heard.NOON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harborwatch.feeds.ais.AisSentences;
import harborwatch.feeds.decode.Bits;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.model.Degrees;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One ship's awkward AIS logs, from sentences to tracks. The ship steams north unless it is at anchor. */
final class OfflineTrackingTest {
    private static final int MMSI = 240_000_123;
    private static final double SPEED_MPS = 5;
    private static final double METRES_PER_DEGREE = 111_015;

    private record Update(long track, Status status, long timeMs, double lat) {}

    private final List<String> log = new ArrayList<>();
    private final List<Update> updates = new ArrayList<>();
    private final Path file;
    private int applied;

    OfflineTrackingTest(@TempDir Path folder) {
        file = folder.resolve("ais.log");
    }

    @Test
    void aLongRangeReportAmongPreciseOnesMakesNoJump() throws IOException {
        steam(0, 100);
        Bits coarse = AisSentences.header(27, MMSI).append(0, 6).append(23 * 600, 18);
        receive(
                105,
                coarse.append(Math.round(latAt(105) * 600) + 1, 17)
                        .append(10, 6)
                        .append(0, 11));
        steam(110, 200);

        assertOneTrackOnCourse();
    }

    @Test
    void aWildPositionIsRejectedAndTheTrackCarriesOn() throws IOException {
        steam(0, 100);
        receive(105, AisSentences.position(MMSI, NOON + 105_000, 39.5, 23.4, SPEED_MPS, 0));
        steam(110, 200);

        assertOneTrackOnCourse();
    }

    @Test
    void aBacklogThatIsFlushedNewestFirstMakesNoBackwardJump() throws IOException {
        steam(0, 200);
        log.addAll(List.copyOf(log.reversed()));
        log.subList(0, 21).clear();

        assertOneTrackOnCourse();
        assertThat(live()).map(Update::timeMs).isSorted();
    }

    @Test
    void oneTransmissionHeardByThreeReceiversIsOneShip() throws IOException {
        steam(0, 200);
        log.addAll(List.copyOf(log));
        log.addAll(log.stream().limit(21).map(line -> "\\s:other\\" + line).toList());

        assertOneTrackOnCourse();
    }

    @Test
    void anAnchoredShipThatReportsEveryThreeMinutesDoesNotFlicker() throws IOException {
        IntStream.of(0, 180, 360, 720, 900)
                .forEach(second -> receive(second, AisSentences.position(MMSI, NOON, 39, 23, 0, 0)));
        track();

        assertThat(updates).allMatch(update -> update.status == Status.LIVE);
        assertThat(updates.stream().map(Update::track).distinct()).hasSize(1);
    }

    @Test
    void aTrackEndsInASilenceOfYearsWhichIsThenPassedOver() throws IOException {
        steam(0, 50);
        receive(300_000_000, AisSentences.position(MMSI, NOON, 10, 10, 0, 0));
        track();

        assertThat(updates).map(Update::status).endsWith(Status.ENDED, Status.LIVE);
    }

    private void assertOneTrackOnCourse() throws IOException {
        track();

        assertThat(applied).isEqualTo(log.size());
        assertThat(live().stream().map(Update::track).distinct()).hasSize(1);
        assertThat(live().getLast().timeMs).isCloseTo(NOON + 200_000, within(100L));
        assertThat(live())
                .allSatisfy(update -> assertThat(update.lat)
                        .isCloseTo(latAt((update.timeMs - NOON) / 1000.0), within(30 / METRES_PER_DEGREE)));
    }

    private List<Update> live() {
        return updates.stream().filter(update -> update.status == Status.LIVE).toList();
    }

    private void steam(int fromSecond, int toSecond) {
        for (int second = fromSecond; second <= toSecond; second += 10) {
            receive(second, AisSentences.position(MMSI, NOON + second * 1000L, latAt(second), 23, SPEED_MPS, 0));
        }
    }

    private void receive(int second, Bits message) {
        log.add(AisSentences.tagBlock("c:" + (NOON / 1000 + second)) + AisSentences.sentences(message, 'A', 0));
    }

    private void track() throws IOException {
        Files.writeString(file, String.join("", log));
        try (Timeline timeline = Timeline.of(new Recording(file, null, DecodeOptions.NONE), _ -> {})) {
            OfflineTracking.run(timeline, step -> {
                TrackRows rows = step.changes();
                applied += step.lineage().size();
                for (int row = 0; row < rows.size(); row++) {
                    updates.add(new Update(
                            rows.id(row), rows.status(row), rows.time(row), Degrees.fromE7(rows.latE7(row))));
                }
            });
        }
    }

    private static double latAt(double second) {
        return 39 + second * SPEED_MPS / METRES_PER_DEGREE;
    }
}
