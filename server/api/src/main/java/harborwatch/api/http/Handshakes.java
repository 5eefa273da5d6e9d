package harborwatch.api.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.EventExecutor;
import io.vertx.core.net.SSLEngineOptions;
import java.net.InetSocketAddress;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;

/**
 * Paces TLS handshakes, which anyone can ask for, and which cost the node far more than the asker. Addresses take turns, so a flood
 * delays only its own. Thread-safe.
 */
final class Handshakes {
    /** About a third of a core's. So many may also come at once. */
    static final int PER_SECOND = 1_000;

    private static final long TURNS_EVERY_MS = 10;
    private static final int BYTES_OF_A_NETWORK = 8;

    private final int perSecond;
    private final int mostWaiting;
    private final SequencedMap<String, SequencedSet<Gate>> waiting = new LinkedHashMap<>();
    private int count;
    private double credit;
    private long creditedNanos = System.nanoTime();
    private boolean isScheduled;

    Handshakes(int perSecond, int mostWaiting) {
        this.perSecond = perSecond;
        this.mostWaiting = mostWaiting;
        credit = perSecond;
    }

    /** Vert.x tells of a connection only after its handshake, so the way in is through its engine. */
    SSLEngineOptions pacing(SslProvider provider) {
        return new HookedEngine(provider, Gate::new);
    }

    /** An address may take as many places as are left, so there is always one for another. */
    private synchronized void enter(Gate gate) {
        SequencedSet<Gate> own = waiting.computeIfAbsent(gate.network, _ -> new LinkedHashSet<>());
        own.add(gate);
        if (own.size() > mostWaiting - count++) {
            leave(gate);
            var _ = gate.channel.close();
        }
        giveTurns(gate.channel.eventLoop());
    }

    private synchronized void leave(Gate gate) {
        SequencedSet<Gate> own = waiting.get(gate.network);
        if (own != null && own.remove(gate)) {
            count--;
            if (own.isEmpty()) {
                waiting.remove(gate.network);
            }
        }
    }

    private synchronized void giveTurns(EventExecutor timer) {
        long nowNanos = System.nanoTime();
        credit = Math.min(perSecond, credit + (nowNanos - creditedNanos) / 1e9 * perSecond);
        creditedNanos = nowNanos;
        for (; credit >= 1 && count > 0; credit--) {
            Map.Entry<String, SequencedSet<Gate>> first = waiting.firstEntry();
            waiting.putLast(first.getKey(), first.getValue());
            Gate next = first.getValue().getFirst();
            leave(next);
            next.open();
        }
        if (count > 0 && !isScheduled) {
            isScheduled = true;
            var _ = timer.schedule(() -> onTimer(timer), TURNS_EVERY_MS, TimeUnit.MILLISECONDS);
        }
    }

    private synchronized void onTimer(EventExecutor timer) {
        isScheduled = false;
        giveTurns(timer);
    }

    /** Leaves the client's first words in the socket until its turn. */
    @SuppressWarnings("NullAway.Init") // Netty gives the channel before anything else.
    private final class Gate extends SslHandler {
        private Channel channel;
        private String network;
        private volatile boolean isOpen;

        Gate(SSLEngine engine, Executor tasks) {
            super(engine, tasks);
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) throws Exception {
            super.handlerAdded(context);
            channel = context.channel();
            byte[] address = channel.remoteAddress() instanceof InetSocketAddress peer
                    ? peer.getAddress().getAddress()
                    : new byte[0];
            network = HexFormat.of().formatHex(address, 0, Math.min(address.length, BYTES_OF_A_NETWORK));
            channel.config().setAutoRead(false);
            enter(this);
            var _ = channel.closeFuture().addListener(_ -> leave(this));
        }

        /** A socket is read out of turn once its client has hung up. */
        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
            if (isOpen) {
                super.channelRead(context, bytes);
            } else {
                ReferenceCountUtil.release(bytes);
                var _ = context.close();
            }
        }

        void open() {
            isOpen = true;
            channel.config().setAutoRead(true);
        }
    }
}
