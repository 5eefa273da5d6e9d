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
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decodes UDP datagrams, live or captured. Each flow may have its own format. */
public final class Datagrams {
    private static final int MAX_FLOWS = 4096;
    private static final Skip UNKNOWN_FORMAT = Skip.noPosition("a datagram in no known format");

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
            Format format = named != null ? named : Format.detect(Arrays.copyOfRange(bytes, from, to), to - from);
            if (format == null || format == Format.PCAP) {
                out.skip(UNKNOWN_FORMAT, place);
                return;
            }
            known = new Flow(format, linkOf(sender.get()));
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
