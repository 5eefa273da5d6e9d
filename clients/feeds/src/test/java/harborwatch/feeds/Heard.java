package harborwatch.feeds;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Sink;
import harborwatch.feeds.decode.Skip;
import harborwatch.model.Condition;
import harborwatch.model.Degrees;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Name;
import harborwatch.model.Observations;
import harborwatch.model.alert.Signal;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** What an input decodes to, with its format told from the input. */
public final class Heard implements Sink {
    /** On the day that recordings without dates are taken to begin. */
    public static final long NOON = Instant.parse("2024-03-15T12:00:00Z").toEpochMilli();

    public final Observations rows = new Observations();
    public final List<Name> names = new ArrayList<>();
    public final List<Signal> calls = new ArrayList<>();
    public final List<String> assumptions = new ArrayList<>();

    private final List<Skip> skips = new ArrayList<>();

    public static Heard in(String text) {
        return in(DecodeOptions.NONE, text);
    }

    public static Heard in(DecodeOptions options, String text) {
        return in(options, text.getBytes(UTF_8));
    }

    public static Heard in(byte[]... pieces) {
        return in(DecodeOptions.NONE, pieces);
    }

    public static Heard in(DecodeOptions options, byte[]... pieces) {
        var heard = new Heard();
        try {
            AnyFormat.decode(new ByteArrayInputStream(join(pieces)), null, heard.decoding(options), _ -> {});
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return heard;
    }

    public static byte[] join(byte[]... pieces) {
        var bytes = new ByteArrayOutputStream();
        Arrays.stream(pieces).forEach(bytes::writeBytes);
        return bytes.toByteArray();
    }

    public Decoding decoding(DecodeOptions options) {
        return new Decoding(options, LocalDate.of(2024, 3, 15), this);
    }

    /** A live UDP socket, whose senders are the ports of one host. */
    public final class Port {
        private final Decoding decoding = decoding(DecodeOptions.NONE);
        private final Datagrams datagrams = new Datagrams(decoding, Format.AIS, _ -> {});

        /** As a burst of its own. */
        public void receive(int sender, long arrivalMs, String text) throws IOException {
            byte[] bytes = text.getBytes(UTF_8);
            decoding.sender().beginBurst(arrivalMs - 60_000);
            decoding.setArrival(arrivalMs);
            datagrams.decode(
                    sender,
                    () -> new InetSocketAddress(InetAddress.getLoopbackAddress(), sender),
                    bytes,
                    0,
                    bytes.length,
                    () -> "");
            decoding.sender().endBurst();
            decoding.release(true);
        }
    }

    public double lat(int row) {
        return Degrees.fromE7(rows.latE7[row]);
    }

    public double lon(int row) {
        return Degrees.fromE7(rows.lonE7[row]);
    }

    public long[] times() {
        return Arrays.copyOf(rows.time, rows.size());
    }

    public List<String> identities() {
        return IntStream.range(0, rows.size())
                .mapToObj(row -> String.valueOf(Identity.text(rows.identity[row], rows.identityText[row])))
                .toList();
    }

    public List<Emergency> emergencies() {
        return IntStream.range(0, rows.size())
                .mapToObj(row -> Condition.emergency(rows.condition[row]))
                .toList();
    }

    public List<String> skipped(Skip.Cause cause) {
        return skips.stream()
                .filter(skip -> skip.cause() == cause)
                .map(Skip::reason)
                .toList();
    }

    public List<String> damage() {
        return skipped(Skip.Cause.DAMAGED);
    }

    @Override
    public void onObservations(Observations batch) {
        rows.addAll(batch);
    }

    @Override
    public boolean onCall(Signal call) {
        calls.add(call);
        return false;
    }

    @Override
    public void onName(Name name) {
        names.add(name);
    }

    @Override
    public void onSkip(Skip skip, Supplier<String> place) {
        skips.add(skip);
    }

    @Override
    public void onAssumption(String message) {
        assumptions.add(message);
    }
}
