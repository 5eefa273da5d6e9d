package harborwatch.feeds.live;

import harborwatch.feeds.AnyFormat;
import harborwatch.feeds.Datagrams;
import harborwatch.feeds.Format;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Sink;
import harborwatch.feeds.decode.Skip;
import harborwatch.model.Name;
import harborwatch.model.Observations;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decodes one connection or UDP socket into a feed, dating what arrives by the feed's clock. */
final class Receiver implements Sink {
    private static final Logger log = LoggerFactory.getLogger(Receiver.class);
    private static final int MAX_DATAGRAM_BYTES = 65_535;

    private final Feed feed;
    private final String origin;
    private final @Nullable Format named;
    private final Decoding decoding;
    private boolean haveIds;

    Receiver(Feed feed, String origin, @Nullable Format named, DecodeOptions options) {
        this.feed = feed;
        this.origin = origin;
        this.named = named;
        this.decoding = new Decoding(options, LocalDate.ofInstant(feed.clock().instant(), ZoneOffset.UTC), this);
    }

    /** {@code link} is as {@link Decoding#link} gives it. */
    void readStream(InputStream in, String link) throws IOException {
        decoding.setLink(link);
        var arriving = new FilterInputStream(in) {
            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                // The read may wait for long, and what came before must not wait with it.
                decoding.flush();
                int read = super.read(into, offset, length);
                decoding.setArrival(feed.clock().millis());
                return read;
            }
        };
        decoding.setArrival(feed.clock().millis());
        AnyFormat.decode(arriving, named, decoding, format -> {
            log.info("receiving from={} format={}", origin, format);
            onFormat(format);
        });
    }

    /** Reads until the socket is closed. */
    void readDatagrams(DatagramSocket socket) throws IOException {
        var datagrams = new Datagrams(decoding, named, this::onFormat);
        var packet = new DatagramPacket(new byte[MAX_DATAGRAM_BYTES], MAX_DATAGRAM_BYTES);
        while (true) {
            packet.setLength(MAX_DATAGRAM_BYTES);
            socket.receive(packet);
            decoding.setArrival(feed.clock().millis());
            long flow = (long) packet.getAddress().hashCode() << 16 | packet.getPort();
            datagrams.decode(
                    flow,
                    () -> (InetSocketAddress) packet.getSocketAddress(),
                    packet.getData(),
                    0,
                    packet.getLength(),
                    () -> "from " + packet.getSocketAddress());
            decoding.flush();
        }
    }

    @Override
    public void onObservations(Observations batch) {
        feed.submit(batch, haveIds);
    }

    @Override
    public void onName(Name name) {
        feed.submit(name);
    }

    @Override
    public void onSkip(Skip skip, Supplier<String> place) {
        feed.skip(origin, skip, place);
    }

    @Override
    public void onAssumption(String message) {
        log.warn("assumed from={} detail=\"{}\"", origin, message);
    }

    private void onFormat(Format format) {
        haveIds = format == Format.OBSERVATIONS;
    }
}
