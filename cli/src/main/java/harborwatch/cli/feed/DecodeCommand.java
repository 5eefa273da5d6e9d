package harborwatch.cli.feed;

import harborwatch.model.ObservationJson;
import harborwatch.model.Observations;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "decode",
        description = "Print a recording's position reports as observation lines.",
        footer = "Counts of what was skipped go to standard error.")
final class DecodeCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "FILE",
            description = "AIS, ASTERIX, ADS-B, CoT, MAVLink, Remote ID, CSV or a capture; - for standard input.")
    private Path file = Path.of("");

    @Mixin
    private FormatOptions options = new FormatOptions();

    private final FastByteArrayOutputStream lines = new FastByteArrayOutputStream();

    @Override
    public Integer call() throws IOException {
        options.recording(file).decode(this::print, _ -> {}, System.err::println);
        return 0;
    }

    private void print(Observations batch) {
        lines.reset();
        ObservationJson.write(batch, lines);
        StandardOutput.write(lines.array, lines.length);
    }
}
