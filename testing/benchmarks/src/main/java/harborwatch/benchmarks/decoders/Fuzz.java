package harborwatch.benchmarks.decoders;

import harborwatch.feeds.Format;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Site;
import harborwatch.model.FormatException;
import harborwatch.model.ObservationRules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A target for the Jazzer fuzzer. The property {@code format} names one decoder; without it, detection is fuzzed too.
 * Run as a program, it writes a first corpus under a folder.
 */
public final class Fuzz {
    private static final DecodeOptions WITH_SITE =
            new DecodeOptions(null, null, null, null, Map.of(DecodeOptions.ANY_RADAR, new Site(60, 179.9, 30)));
    private static final @Nullable Format FORMAT =
            System.getProperty("format", "").isEmpty() ? null : Format.valueOf(System.getProperty("format"));

    private Fuzz() {}

    public static void main(String[] args) throws IOException {
        for (Sample sample : Sample.values()) {
            Path folder = Files.createDirectories(Path.of(args[0], sample.format.name()));
            for (int seed = 1; seed <= 8; seed++) {
                Files.write(folder.resolve("seed-" + seed), sample.recording(Sample.fixes(seed, seed)));
            }
        }
    }

    public static void fuzzerTestOneInput(byte[] input) throws IOException {
        check(input, FORMAT);
    }

    /** Any input gives valid observations or a message for the user, and nothing else. */
    static void check(byte[] input, @Nullable Format format) throws IOException {
        Decoded decoded;
        try {
            decoded = Decoded.of(input, format, input.length % 2 == 0 ? DecodeOptions.NONE : WITH_SITE);
        } catch (FormatException explained) {
            return;
        }
        for (int row = 0; row < decoded.rows.size(); row++) {
            ObservationRules.enforce(decoded.rows, row);
        }
    }
}
