package harborwatch.feeds.recording;

import harborwatch.feeds.AnyFormat;
import harborwatch.feeds.Format;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Sink;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.SkipTally;
import harborwatch.model.FormatException;
import harborwatch.model.Name;
import harborwatch.model.Observations;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * A file of sensor messages, gzipped if its name ends in .gz, or an exported incident if it ends in .zip.
 *
 * @param format null to tell it from the file
 */
public record Recording(Path file, @Nullable Format format, DecodeOptions options) {
    private static final Skip BROKEN_ARCHIVE =
            Skip.damaged("the gzip file is cut short or damaged, so the rest is lost");

    /**
     * Decodes the whole file in its own order. {@code notes} is given lines for the user: what was assumed, and at
     * the end what was skipped.
     *
     * @throws FormatException if damage or a missing option leaves no observation at all
     */
    public void decode(Consumer<Observations> observations, Consumer<Name> names, Consumer<String> notes)
            throws IOException {
        if (Files.isDirectory(file)) {
            throw new FormatException(file + " is a folder; name one recording");
        }
        var modified = LocalDate.ofInstant(Files.getLastModifiedTime(file).toInstant(), ZoneOffset.UTC);
        var sink = new CountingSink(observations, names, notes);
        try (InputStream in = open(sink)) {
            AnyFormat.decode(in, format, new Decoding(options, modified, sink), _ -> {});
        } catch (FormatException e) {
            throw new FormatException(file + ": " + e.getMessage());
        }
        notes.accept("decoded " + sink.decoded + (sink.decoded == 1 ? " observation" : " observations"));
        sink.skips.lines().forEach(notes);
        if (sink.decoded == 0 && sink.skips.total(Skip.Cause.DAMAGED) + sink.skips.total(Skip.Cause.NEEDS_OPTION) > 0) {
            throw new FormatException(
                    file + " gave no observations: " + sink.skips.lines().getLast());
        }
    }

    /** Unlike a channel's stream, a file's also reads pipes such as /dev/stdin. */
    private InputStream open(Sink sink) throws IOException {
        Optional<IncidentZip> incident = IncidentZip.at(file);
        if (incident.isPresent()) {
            incident.get().names().forEach(sink::onName);
            return incident.get().observations();
        }
        var in = new FileInputStream(file.toFile());
        if (!file.toString().endsWith(".gz")) {
            return in;
        }
        return new GZIPInputStream(in, 1 << 16) {
            private boolean isBroken;

            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                try {
                    return isBroken ? -1 : super.read(into, offset, length);
                } catch (EOFException | ZipException e) {
                    isBroken = true;
                    sink.onSkip(BROKEN_ARCHIVE, e::toString);
                    return -1;
                }
            }
        };
    }

    private static final class CountingSink implements Sink {
        final SkipTally skips = new SkipTally();
        long decoded;

        private final Consumer<Observations> observations;
        private final Consumer<Name> names;
        private final Consumer<String> notes;

        CountingSink(Consumer<Observations> observations, Consumer<Name> names, Consumer<String> notes) {
            this.observations = observations;
            this.names = names;
            this.notes = notes;
        }

        @Override
        public void onObservations(Observations batch) {
            decoded += batch.size();
            observations.accept(batch);
        }

        @Override
        public void onName(Name name) {
            names.accept(name);
        }

        @Override
        public void onSkip(Skip skip, Supplier<String> place) {
            skips.add(skip, place);
        }

        @Override
        public void onAssumption(String message) {
            notes.accept("note: " + message);
        }
    }
}
