package harborwatch.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.cli.Main;
import harborwatch.feeds.asterix.RadarBlocks;
import harborwatch.feeds.decode.Site;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class RecordingCommandsTest {
    private record Result(int status, List<String> output, String errors) {}

    private final Path folder;

    RecordingCommandsTest(@TempDir Path folder) {
        this.folder = folder;
    }

    @Test
    void decodedLinesCanBeTrackedWithRepeatsAndOutOfOrder() throws Exception {
        Path table = Files.writeString(folder.resolve("ships.csv"), """
                MMSI,BaseDateTime,LAT,LON
                240000123,2024-03-15T12:00:10,39.1,23.2
                240000123,2024-03-15T12:00:05,91,181
                240000123,2024-03-15T12:00:00,39.1,23.2
                """);
        Result decoded = run("decode", table.toString());
        List<String> twice = new ArrayList<>(decoded.output);
        twice.addAll(decoded.output);
        Result tracked =
                run("track", Files.write(folder.resolve("lines"), twice).toString());

        assertThat(decoded.output).hasSize(2);
        assertThat(decoded.errors).contains("skipped 1: the position is marked as not available");
        assertThat(tracked.output)
                .filteredOn(line -> line.contains("\"ais\":"))
                .satisfiesExactly(
                        line -> assertThat(line).contains("\"track\":\"1\"", "\"applied\":{\"ais\":[1]}"),
                        line -> assertThat(line).contains("\"track\":\"1\"", "\"applied\":{\"ais\":[0]}"));
    }

    @Test
    void aRecordingThatNeedsAnOptionFailsWithItsNameAndThenDecodes() throws Exception {
        byte[] plot = new RadarBlocks(25 << 8 | 12, new Site(-33.9, 151.2, 0)).plot(0, -33.9, 151.3, 0, 0);
        String file = Files.write(folder.resolve("plots"), plot).toString();
        Result without = run("decode", file);

        assertThat(without.status).isEqualTo(1);
        assertThat(without.errors).contains("give --site 25/12=LAT,LON");
        assertThat(run("decode", "--site", "25/12=-33.9,151.2", "--date", "1970-01-02", file).output)
                .singleElement()
                .asString()
                .contains("\"time\":86400000");
    }

    private Result run(String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        command.addAll(List.of(arguments));
        Path output = folder.resolve("output");
        Path errors = folder.resolve("errors");
        int status = new ProcessBuilder(command)
                .redirectOutput(output.toFile())
                .redirectError(errors.toFile())
                .start()
                .waitFor();
        return new Result(status, Files.readAllLines(output), Files.readString(errors));
    }
}
