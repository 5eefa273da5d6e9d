package harborwatch.cli.feed;

import harborwatch.feeds.recording.OfflineTracking;
import harborwatch.feeds.recording.Timeline;
import harborwatch.model.JsonBytes;
import harborwatch.model.UpdateJson;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "track",
        description = "Run the tracker over a recording or observation lines, and print update lines with lineage.",
        footer = "It needs no cluster, and goes by the file's own times as fast as it can.")
final class TrackCommand implements Callable<Integer> {
    private static final int SHARD = 0;
    private static final long EPOCH = 1;
    private static final int PRINT_FROM_BYTES = 64 << 10;

    @Parameters(
            paramLabel = "FILE",
            description = "In any format that decode reads, in any order; - for standard input.")
    private Path file = Path.of("");

    @Mixin
    private FormatOptions options = new FormatOptions();

    private final JsonBytes lines = new JsonBytes();

    @Override
    public Integer call() throws IOException {
        try (Timeline timeline = options.timeline(file)) {
            OfflineTracking.run(timeline, step -> {
                UpdateJson.writeLines(lines, step.changes(), step.lineage(), SHARD, EPOCH, timeline::nameOf);
                if (lines.size() >= PRINT_FROM_BYTES) {
                    print();
                }
            });
            print();
            if (timeline.repeats() > 0) {
                System.err.println("skipped " + timeline.repeats() + ": a repeat of an observation's sensor and seq");
            }
        }
        return 0;
    }

    private void print() {
        byte[] bytes = lines.take();
        StandardOutput.write(bytes, bytes.length);
    }
}
