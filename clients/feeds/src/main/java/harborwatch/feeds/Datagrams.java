package harborwatch.feeds;

import com.google.common.net.InetAddresses;
import com.google.common.primitives.Bytes;
import harborwatch.feeds.decode.Decoder;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.decode.Skip;
import harborwatch.model.FormatException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decodes UDP datagrams, live or captured. Each flow may have its own format. */
public final class Datagrams {
    private static final int MAX_FLOWS = 4096;
    private static final Skip UNKNOWN_FORMAT = Skip.noPosition("a datagram in no known format");

    /** How much of a flow is gathered to tell its format. */
    private static final int MAX_HEAD_BYTES = 512;

    private static final class Flow {
        final Format format;
        final String link;
        /** The start of a message that the next datagram goes on with. */
        byte[] rest = {};

        Flow(Format format, String link) {
            this.format = format;
            this.link = link;
        }
    }

    private final Decoding out;
    private final @Nullable Format named;
    private final Consumer<Format> onFormat;
    private final Map<Long, Flow> flows = new Recent<>(MAX_FLOWS);
    /** The last bytes of each flow whose format is not known yet. */
    private final Map<Long, byte[]> heads = new Recent<>(MAX_FLOWS);
    // Flows share decoders, since a radar may send its site on one port and its plots on another.
    private final Map<Format, Decoder> decoders = new EnumMap<>(Format.class);

    /** {@code onFormat} is told each datagram's format before it is decoded. */
    public Datagrams(Decoding out, @Nullable Format named, Consumer<Format> onFormat) {
        this.out = out;
        this.named = named;
        this.onFormat = onFormat;
    }

    /** {@code flow} is any number that is the same for datagrams from one sender to one port. */
    public void decode(
            long flow, Supplier<InetSocketAddress> sender, byte[] bytes, int from, int to, Supplier<String> place)
            throws IOException {
        Flow known = flows.get(flow);
        if (known == null) {
            known = recognise(flow, sender, Arrays.copyOfRange(bytes, from, to));
            if (known == null) {
                out.skip(UNKNOWN_FORMAT, place);
                return;
            }
            flows.put(flow, known);
        }
        if (known.rest.length > 0 && Remainder.isAbandoned(known.format, known.rest, bytes, from, to)) {
            decodeRest(known, place);
        }
        byte[] joined = Bytes.concat(known.rest, Arrays.copyOfRange(bytes, from, to));
        int whole = Remainder.start(known.format, joined, 0, joined.length);
        known.rest = Arrays.copyOfRange(joined, whole, joined.length);
        decode(known.format, known.link, joined, 0, whole, place);
    }

    /** A bridge from a serial line may send so little at a time that no one datagram tells the format. */
    private @Nullable Flow recognise(long flow, Supplier<InetSocketAddress> sender, byte[] datagram) {
        byte[] before = Objects.requireNonNullElse(heads.remove(flow), new byte[0]);
        Format alone = named != null ? named : Format.detect(datagram, datagram.length);
        if (alone != null && alone != Format.PCAP) {
            var known = new Flow(alone, linkOf(sender.get()));
            known.rest = Remainder.mayContinue(alone, datagram) ? before : known.rest;
            return known;
        }
        byte[] head = Bytes.concat(before, datagram);
        boolean isFull = head.length > MAX_HEAD_BYTES;
        Format format = before.length == 0 ? null : Format.detect(head, head.length);
        format = format == null && isFull ? Format.search(head, head.length) : format;
        if (format != null && Remainder.spansDatagrams(format)) {
            var known = new Flow(format, linkOf(sender.get()));
            known.rest = before;
            return known;
        }
        if (isFull) {
            out.assume(
                    "some datagrams are in no known format, and are left out; if they are a sensor's, give --format");
        }
        heads.put(flow, isFull ? Arrays.copyOfRange(head, head.length - MAX_HEAD_BYTES / 2, head.length) : head);
        return null;
    }

    /** As {@link Decoding#link} gives it. */
    public static String linkOf(InetSocketAddress sender) {
        return InetAddresses.toUriString(sender.getAddress()) + ":" + sender.getPort();
    }

    void decode(Format format, String link, byte[] bytes, int from, int to, Supplier<String> place) throws IOException {
        onFormat.accept(format);
        out.setLink(link);
        try {
            decoders.computeIfAbsent(format, key -> key.decoder(out))
                    .read(new ByteArrayInputStream(bytes, from, to - from));
        } catch (FormatException e) {
            // What would stop the reading of a file must not let one sender stop the others.
            out.skip(Skip.damaged("a datagram cannot be read"), () -> place.get() + " (" + e.getMessage() + ")");
        }
    }

    private void decodeRest(Flow flow, Supplier<String> place) throws IOException {
        decode(flow.format, flow.link, flow.rest, 0, flow.rest.length, place);
        flow.rest = new byte[0];
    }

    public void finish() {
        try {
            for (Flow flow : flows.values()) {
                decodeRest(flow, () -> "the last datagram from " + flow.link);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        decoders.values().forEach(Decoder::finish);
    }
}
