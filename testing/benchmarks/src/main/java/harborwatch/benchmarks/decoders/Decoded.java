package harborwatch.benchmarks.decoders;

import harborwatch.feeds.AnyFormat;
import harborwatch.feeds.Format;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Sink;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.SkipTally;
import harborwatch.model.Name;
import harborwatch.model.Observations;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** All that an input decodes to. */
class Decoded implements Sink {
    final Observations rows = new Observations();
    final List<Name> names = new ArrayList<>();
    final SkipTally skips = new SkipTally();

    static Decoded of(byte[] bytes, @Nullable Format format, DecodeOptions options) throws IOException {
        var decoded = new Decoded();
        decoded.read(new ByteArrayInputStream(bytes), format, options);
        return decoded;
    }

    void read(InputStream in, @Nullable Format format, DecodeOptions options) throws IOException {
        var day = LocalDate.ofInstant(Instant.ofEpochMilli(Fix.START_MS), ZoneOffset.UTC);
        AnyFormat.decode(in, format, new Decoding(options, day, this), _ -> {});
    }

    @Override
    public void onObservations(Observations batch) {
        rows.addAll(batch);
    }

    @Override
    public void onName(Name name) {
        names.add(name);
    }

    @Override
    public void onSkip(Skip skip, Supplier<String> place) {
        skips.add(skip, place);
    }

    @Override
    public void onAssumption(String message) {}
}
