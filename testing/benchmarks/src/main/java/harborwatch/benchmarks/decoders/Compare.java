package harborwatch.benchmarks.decoders;

import harborwatch.feeds.Format;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Compares our decoding with gpsdecode's and tshark's: of what our encoders write, and of every AIS and ASTERIX
 * recording under a folder. A file NAME.unscaled.jsonl beside an AIS recording is taken as its expected values.
 */
public final class Compare {
    private static final int MADE_UP_REPORTS = 5_000;

    private boolean allAgree = true;

    private Compare() {}

    public static void main(String[] args) throws IOException {
        if (args.length != 1) {
            throw new IllegalArgumentException("name one folder of recordings");
        }
        var comparison = new Compare();
        for (Sample sample : List.of(Sample.AIS, Sample.CAT048, Sample.CAT062)) {
            comparison.compare(Path.of("our own " + sample), sample.recording(Sample.fixes(MADE_UP_REPORTS, 1)));
        }
        try (Stream<Path> files = Files.walk(Path.of(args[0]))) {
            for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                comparison.compare(file, Files.readAllBytes(file));
            }
        }
        System.exit(comparison.allAgree ? 0 : 1);
    }

    private void compare(Path file, byte[] recording) throws IOException {
        Format format = Format.detect(recording, Math.min(recording.length, 1 << 16));
        String name = String.valueOf(file.getFileName());
        if (format == Format.AIS) {
            var gpsdecode = new AisComparison(recording, AisComparison.gpsdecode(recording));
            report(name + ", gpsdecode, positions", gpsdecode.positions());
            report(name + ", gpsdecode, names", gpsdecode.names());
            Path expected = file.resolveSibling(name.replaceFirst("\\.[^.]*$", "") + ".unscaled.jsonl");
            if (Files.exists(expected)) {
                var comparison = new AisComparison(recording, Files.readAllLines(expected));
                Agreement names = comparison.names();
                report(name + ", expected values, positions", comparison.positions());
                // Expected values leave out a class B name or callsign whose other half is not in the file.
                report(name + ", expected values, names", new Agreement(names.same(), List.of(), names.onlyTheirs()));
            }
        } else if (format == Format.ASTERIX || format == Format.ASTERIX_FRAMED || format == Format.PCAP) {
            report(name + ", tshark, reports", AsterixComparison.compare(recording, format));
        }
    }

    private void report(String title, Agreement agreement) {
        allAgree &= agreement.isComplete();
        System.out.println(title + ": " + agreement);
    }
}
