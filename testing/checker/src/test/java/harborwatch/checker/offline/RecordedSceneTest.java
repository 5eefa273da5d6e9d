package harborwatch.checker.offline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.checker.offline.RecordedScene.Result;
import harborwatch.model.FormatException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordedSceneTest {
    private static final long START_MS = 1_700_000_000_000L;

    @TempDir
    Path folder;

    @Test
    void leavesOutABoatThatNoSensorSees() throws IOException {
        Result result = score(List.of("60.0"), List.of("60.0", "60.1"));

        assertThat(List.of(result.seconds(), result.live(), result.onScreen(), result.twice()))
                .containsExactly(60L, 60L, 60L, 0L);
    }

    @Test
    void countsASecondLiveTrackOnABoatButNotOneElsewhere() throws IOException {
        assertThat(score(List.of("60.0", "60.0004"), List.of("60.0")).longDoubles())
                .isOne();
        assertThat(score(List.of("60.0", "60.004"), List.of("60.0")).longDoubles())
                .isZero();
    }

    @Test
    void namesALineOfTruthThatItCannotRead() {
        assertThatThrownBy(() -> score(List.of("60.0"), List.of("north")))
                .isInstanceOf(FormatException.class)
                .hasMessageContaining("north");
    }

    @ParameterizedTest
    @ValueSource(longs = {START_MS / 1000, START_MS + 500, START_MS + 3_600_000})
    void saysSoIfTheTruthsTimesCannotBeCompared(long timeMs) throws IOException {
        Path lines = Files.writeString(folder.resolve("a.jsonl"), fix(0, START_MS, "60.0"));
        Path truth = Files.writeString(folder.resolve("a.csv"), "boat,time,lat,lon\na," + timeMs + ",60.0,5");

        assertThatThrownBy(() -> new RecordedScene(lines, truth))
                .isInstanceOf(FormatException.class)
                .hasMessageContainingAll("time", "milliseconds");
    }

    /** Ships that lie still at some latitudes for a minute, each with its own identity. */
    private Result score(List<String> reported, List<String> real) throws IOException {
        Stream<String> lines = seconds()
                .flatMap(timeMs ->
                        IntStream.range(0, reported.size()).mapToObj(ship -> fix(ship, timeMs, reported.get(ship))));
        Stream<String> truth =
                seconds().flatMap(timeMs -> real.stream().map(lat -> lat + "," + timeMs + "," + lat + ",5"));
        return new RecordedScene(
                        Files.write(folder.resolve("a.jsonl"), lines.toList()),
                        Files.write(
                                folder.resolve("a.csv"),
                                Stream.concat(Stream.of("boat,time,lat,lon"), truth)
                                        .toList()))
                .score();
    }

    private static String fix(int ship, long timeMs, String lat) {
        return """
                {"sensor":"ais","seq":%d,"time":%d,"lat":%s,"lon":5,"err_m":3,"identity":"mmsi:24000000%d"}""".formatted(timeMs + ship, timeMs, lat, ship);
    }

    private static Stream<Long> seconds() {
        return IntStream.range(0, 60).mapToObj(second -> START_MS + second * 1000L);
    }
}
