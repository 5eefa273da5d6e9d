package harborwatch.feeds.live;

import harborwatch.feeds.AnyFormat;
import harborwatch.feeds.Datagrams;
import harborwatch.feeds.Format;
import harborwatch.feeds.decode.Aid;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.decode.Sender;
import harborwatch.feeds.decode.Sink;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Units;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Name;
import harborwatch.model.Observations;
import harborwatch.model.alert.Signal;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decodes one connection or UDP socket into a feed, dating what arrives by the feed's clock. What a sender sends first, or
 * after a silence, may have been held up on the way. It is gathered as a burst, and dated when that ends.
 */
final class Receiver implements Sink {
    private static final Logger log = LoggerFactory.getLogger(Receiver.class);
    private static final int MAX_DATAGRAM_BYTES = 65_535;
    private static final long SILENCE_MS = 3_000;
    /** A burst ends with a pause this long, except one of NMEA, whose lines may take longer. */
    private static final int PAUSE_MS = 100;

    /** Long enough for a lost packet to be sent again, and for a line to pass at 4,800 baud. */
    private static final int REST_MS = Decoding.Holder.REST_MS;

    /** Three more lines pass in this time at 4,800 baud. */
    private static final int IN_DOUBT_MS = 400;

    private static final int MOST_IN_DOUBT = 256;
    private static final int POLL_MS = 5;
    private static final long LONGEST_BURST_MS = 1_000;
    /** How much a sender is taken to have kept from before it connected. */
    private static final long LONGEST_BACKLOG_MS = Units.HOUR / 2;

    private static final Set<Format> OFTEN_UNTIMED =
            Set.of(Format.SBS, Format.MODE_S, Format.MAVLINK, Format.REMOTE_ID);

    private final Feed feed;
    private final String origin;
    private final @Nullable Format named;
    private final Decoding decoding;
    private final SourceHealth health;
    private final Set<Flow> inBurst = new LinkedHashSet<>();
    private final Map<Source, Flow> sources = new Recent<>(4096);
    private @Nullable Format format;
    /** That of the bytes now being read. */
    private Flow arriving;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Datagram(InetSocketAddress from, byte[] bytes, long atMs) {}

    private record Source(Flow carrier, String name) {}

    Receiver(Feed feed, String input, String origin, @Nullable Format named, DecodeOptions options) {
        this.feed = feed;
        this.origin = origin;
        this.named = named;
        health = feed.healthOf(input);
        this.decoding = new Decoding(
                options, LocalDate.ofInstant(feed.clock().instant(), ZoneOffset.UTC), feed.shared(), input, this);
        arriving = new Flow();
    }

    /** {@code link} is as {@link Decoding#link} gives it. */
    void readStream(InputStream in, String link) throws IOException {
        decoding.setLink(link);
        decoding.setPause(() -> {
            passOn();
            return pauses(in, REST_MS);
        });
        var watched = new FilterInputStream(in) {
            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                // The read may wait for long, and what came before must not wait with it.
                passOn();
                while (patienceMs() > 0 && pauses(in, patienceMs())) {
                    onPause();
                }
                int read = super.read(into, offset, length);
                if (read > 0) {
                    health.onBytes();
                }
                onArrival(arriving, feed.clock().millis());
                return read;
            }
        };
        decoding.setArrival(feed.clock().millis());
        try {
            AnyFormat.decode(watched, named, decoding, format -> {
                log.info("receiving from={} format={}", origin, format);
                onFormat(format);
            });
        } finally {
            decoding.disconnect();
            releaseAll();
        }
    }

    /** Reads until the socket is closed. */
    void readDatagrams(DatagramSocket socket, Predicate<InetAddress> isAllowed) throws IOException {
        var port = new Port();
        try {
            port.receive(socket, isAllowed);
        } finally {
            port.decodeDoubtful(_ -> true);
            releaseAll();
        }
    }

    @Override
    public void onObservations(Observations batch) {
        health.onReports(batch.size(), batch.sensor[0]);
        if (IntStream.range(0, batch.size()).anyMatch(row -> isOfAShip(batch, row))) {
            health.onShips();
        }
        if (arriving.sender.isInBurst() && format != null && OFTEN_UNTIMED.contains(format)) {
            arriving.backlog.add(decoding.link(), batch);
        } else if (format == Format.OBSERVATIONS) {
            feed.submit(batch, true);
        } else {
            feed.submit(batch, false);
        }
    }

    private static boolean isOfAShip(Observations batch, int row) {
        return Identity.isMmsi(batch.identity[row])
                && Emergency.ofBeacon(batch.identity[row]) == Emergency.NONE
                && CallForwarder.signalIn(batch, row) == null;
    }

    @Override
    public void onName(Name name) {
        feed.submit(name);
    }

    @Override
    public void onName(Name name, long heardMs) {
        feed.submit(name, heardMs == Decoding.NO_TIME ? decoding.arrivalMs() : heardMs);
    }

    @Override
    public void onSource(String source) {
        // When the whole link was held up, its sources together tell more than each alone.
        if (source.isEmpty() || arriving.sender.mayBeBehind()) {
            decoding.setSender(arriving.sender);
        } else {
            sources.computeIfAbsent(new Source(arriving, source), _ -> new Flow())
                    .onArrival();
        }
    }

    @Override
    public void onAid(Aid aid) {
        feed.submit(aid);
    }

    @Override
    public boolean onCall(Signal call) {
        feed.submit(call);
        return true;
    }

    @Override
    public boolean isLate() {
        return feed.isLate();
    }

    @Override
    public void onSkip(Skip skip, Supplier<String> place) {
        if (skip.cause() == Skip.Cause.NO_POSITION) {
            health.onSoundMessage();
        } else {
            health.onUndecodable();
        }
        feed.skip(origin, skip, place);
    }

    @Override
    public void onAssumption(String message) {
        log.warn("assumed from={} detail=\"{}\"", origin, message);
    }

    private void onFormat(Format next) {
        format = next;
    }

    private void onArrival(Flow flow, long atMs) {
        decoding.setArrival(atMs);
        arriving = flow;
        flow.onArrival();
    }

    private void passOn() {
        decoding.flush();
        if (!inBurst.isEmpty()) {
            List.copyOf(inBurst).forEach(Flow::endBurstIfDue);
        }
        if (decoding.isHolding()) {
            takeHeld(() -> decoding.release(false));
        }
    }

    /** How long the whole input must pause for something to be let go, or zero if nothing waits. */
    private int patienceMs() {
        if (inBurst.isEmpty()) {
            return decoding.isHolding() ? REST_MS : 0;
        }
        return format == Format.AIS ? REST_MS : PAUSE_MS;
    }

    private void onPause() {
        if (inBurst.isEmpty()) {
            takeHeld(() -> decoding.release(true));
        } else {
            List.copyOf(inBurst).forEach(flow -> flow.endBurst(true));
        }
    }

    private void releaseAll() {
        decoding.flush();
        while (patienceMs() > 0) {
            onPause();
        }
    }

    /** What a decoder holds is NMEA, whose reports get numbers here. */
    private void takeHeld(Runnable release) {
        Format reading = format;
        format = Format.AIS;
        release.run();
        decoding.flush();
        format = reading;
    }

    /** What comes to one UDP socket. */
    private final class Port {
        private final Datagrams datagrams = new Datagrams(decoding, named, Receiver.this::onFormat);
        private final UdpSenders<Flow> senders = new UdpSenders<>(Flow::new, Flow::expectBacklog);
        /** They wait a moment to see whether their port is kept to, as it is by a new sender with a backlog. */
        private final Deque<Datagram> doubtful = new ArrayDeque<>();

        void receive(DatagramSocket socket, Predicate<InetAddress> isAllowed) throws IOException {
            var packet = new DatagramPacket(new byte[MAX_DATAGRAM_BYTES], MAX_DATAGRAM_BYTES);
            while (true) {
                packet.setLength(MAX_DATAGRAM_BYTES);
                socket.setSoTimeout(doubtful.isEmpty() ? patienceMs() : PAUSE_MS);
                try {
                    socket.receive(packet);
                    if (isAllowed.test(packet.getAddress())) {
                        onDatagram(packet);
                    }
                } catch (SocketTimeoutException e) {
                    if (doubtful.isEmpty()) {
                        onPause();
                        continue;
                    }
                }
                decoding.setArrival(feed.clock().millis());
                if (!doubtful.isEmpty()) {
                    decodeOverdue(decoding.arrivalMs());
                }
                passOn();
            }
        }

        private void onDatagram(DatagramPacket packet) {
            var from = (InetSocketAddress) packet.getSocketAddress();
            long nowMs = feed.clock().millis();
            health.onBytes();
            Flow flow = senders.ofDatagramFrom(from);
            if (senders.isInDoubt(from)) {
                doubtful.add(new Datagram(from, Arrays.copyOf(packet.getData(), packet.getLength()), nowMs));
                return;
            }
            if (!doubtful.isEmpty()) {
                decodeDoubtful(each -> each.from.equals(from));
            }
            decode(flow, from, packet.getData(), packet.getLength(), nowMs);
        }

        private void decodeOverdue(long nowMs) {
            while (!doubtful.isEmpty()
                    && (doubtful.size() > MOST_IN_DOUBT || Math.abs(nowMs - doubtful.element().atMs) >= IN_DOUBT_MS)) {
                decode(doubtful.remove());
            }
            decoding.setArrival(nowMs);
        }

        void decodeDoubtful(Predicate<Datagram> which) {
            doubtful.stream().filter(which).forEach(this::decode);
            doubtful.removeIf(which);
        }

        private void decode(Datagram held) {
            decode(senders.of(held.from), held.from, held.bytes, held.bytes.length, held.atMs);
        }

        private void decode(Flow flow, InetSocketAddress from, byte[] bytes, int length, long atMs) {
            onArrival(flow, atMs);
            long id = (long) from.getAddress().hashCode() << 16 | from.getPort();
            try {
                datagrams.decode(id, () -> from, bytes, 0, length, () -> "from " + from);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            decoding.flush();
        }
    }

    /** What comes from one sender. */
    private final class Flow {
        final Sender sender = new Sender();
        final Backlog backlog = new Backlog();
        private long lastArrivalMs = feed.clock().millis() - LONGEST_BACKLOG_MS;
        private long burstFromMs;
        private boolean foundBacklog;

        void onArrival() {
            long silentSinceMs = lastArrivalMs;
            lastArrivalMs = decoding.arrivalMs();
            if (lastArrivalMs - silentSinceMs >= SILENCE_MS) {
                endBurst(true);
                beginBurst(silentSinceMs);
            }
            decoding.setSender(sender);
        }

        void expectBacklog() {
            if (!sender.isInBurst()) {
                lastArrivalMs = feed.clock().millis() - LONGEST_BACKLOG_MS;
            }
        }

        void endBurstIfDue() {
            if (Math.abs(decoding.arrivalMs() - lastArrivalMs) >= REST_MS) {
                endBurst(true);
            } else if (Math.abs(lastArrivalMs - burstFromMs) >= LONGEST_BURST_MS) {
                long sinceMs = sender.earliestMs();
                endBurst(false);
                if (foundBacklog) {
                    beginBurst(sinceMs);
                }
            }
        }

        void endBurst(boolean caughtUp) {
            foundBacklog = false;
            if (!backlog.isEmpty()) {
                feed.submit(backlog.release(burstFromMs, caughtUp, this::refuse), false);
            }
            if (inBurst.remove(this)) {
                takeHeld(sender::endBurst);
            }
        }

        private void beginBurst(long silentSinceMs) {
            burstFromMs = lastArrivalMs;
            sender.beginBurst(silentSinceMs);
            inBurst.add(this);
        }

        private void refuse(Observations rows, int row) {
            foundBacklog = true;
            feed.refuse("late", "it was held up on the way from " + origin + ", and has no time of its own", rows, row);
        }
    }

    private static boolean pauses(InputStream in, int forMs) throws IOException {
        try {
            for (int waitedMs = 0; waitedMs < forMs && in.available() == 0; waitedMs += POLL_MS) {
                Thread.sleep(POLL_MS);
            }
            return in.available() == 0;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the feed is stopping");
        }
    }
}
