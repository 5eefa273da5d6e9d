package harborwatch.feeds.live;

import harborwatch.feeds.Datagrams;
import harborwatch.feeds.Format;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.live.Feed.Input;
import harborwatch.model.FormatException;
import java.io.IOException;
import java.io.InputStream;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ways in which live reports arrive.
 *
 * @param format null to tell it from each connection or datagram
 */
public record LiveInputs(@Nullable Format format, DecodeOptions options, AllowedSenders senders) {
    private static final Logger log = LoggerFactory.getLogger(LiveInputs.class);
    /** A receiver that hangs may serve a new connection. A sender that connected to us is left alone, however quiet. */
    private static final int SILENCE_TIMEOUT_MS = 300_000;

    private static final int UDP_BUFFER_BYTES = 8 << 20;

    public LiveInputs(@Nullable Format format, DecodeOptions options) {
        this(format, options, new AllowedSenders(List.of()));
    }

    public Input at(Endpoint endpoint) {
        if (endpoint.isUdp()) {
            return feed -> receiveDatagrams(feed, endpoint);
        }
        return feed -> {
            SourceHealth health = feed.healthOf(endpoint.toString());
            endpoint.forEachConnection(senders::admits, (socket, peer) -> {
                socket.setSoTimeout(endpoint.isListening() ? 0 : SILENCE_TIMEOUT_MS);
                health.onConnections(1);
                try {
                    new Receiver(feed, endpoint.toString(), peer, format, options)
                            .readStream(socket.getInputStream(), Datagrams.linkOf((InetSocketAddress)
                                    socket.getRemoteSocketAddress()));
                } catch (FormatException e) {
                    health.onUndecodable();
                    throw e;
                } finally {
                    health.onConnections(-1);
                }
            });
        };
    }

    public Input stream(String origin, InputStream in) {
        return feed -> new Receiver(feed, origin, origin, format, options).readStream(in, "");
    }

    private void receiveDatagrams(Feed feed, Endpoint endpoint) throws IOException {
        InetSocketAddress address = endpoint.resolve();
        boolean multicast = !address.isUnresolved() && address.getAddress().isMulticastAddress();
        try (var socket = new DatagramSocket(null)) {
            socket.setReuseAddress(multicast);
            socket.setReceiveBufferSize(UDP_BUFFER_BYTES);
            socket.bind(address);
            if (multicast) {
                socket.joinGroup(address, null);
            }
            log.info("listening at={}", endpoint);
            new Receiver(feed, endpoint.toString(), endpoint.toString(), format, options)
                    .readDatagrams(socket, senders::admits);
        } catch (SocketException e) {
            throw new IOException("cannot listen at " + endpoint + ": " + e.getMessage(), e);
        }
    }
}
