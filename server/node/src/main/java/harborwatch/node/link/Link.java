package harborwatch.node.link;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.ssl.SslContext;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Keeps one outgoing connection to a peer open, by dialling again whenever it closes. */
final class Link implements Connection.Owner {
    private static final long REDIAL_MS = 100;
    // A peer that accepts and then refuses us costs both sides a handshake each time.
    private static final long REDIAL_AFTER_REFUSAL_MS = 1000;

    private final int node;
    private final Address address;
    private final Frame hello;
    private final BiConsumer<Connection, Frame> frames;
    private final Bootstrap dialler;
    private final Thread thread;
    private volatile @Nullable Connection connection;

    Link(
            int node,
            Address address,
            Frame hello,
            Bootstrap template,
            SslContext tls,
            BiConsumer<Connection, Frame> frames) {
        this.frames = frames;
        this.node = node;
        this.address = address;
        this.hello = hello;
        dialler = template.clone().handler(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                Connection.attach(channel, tls, Link.this);
            }
        });
        thread = Thread.ofVirtual().name("link-" + node).start(this::keepOpen);
    }

    Address address() {
        return address;
    }

    @Nullable
    Connection connection() {
        return connection;
    }

    void close() {
        thread.interrupt();
    }

    @Override
    public void onOpen(Connection opened) {
        if (opened.peer() != node) {
            throw new IllegalStateException("expected node " + node + " here, but found node " + opened.peer());
        }
        opened.send(hello);
        connection = opened;
    }

    @Override
    public void onFrame(Connection from, Frame frame) {
        frames.accept(from, frame);
    }

    private void keepOpen() {
        try {
            while (true) {
                long started = System.nanoTime();
                boolean accepted = holdOneConnection();
                boolean brief = (System.nanoTime() - started) / 1_000_000 < REDIAL_AFTER_REFUSAL_MS;
                Thread.sleep(accepted && brief ? REDIAL_AFTER_REFUSAL_MS : REDIAL_MS);
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean holdOneConnection() throws InterruptedException {
        ChannelFuture attempt = dialler.connect(address.resolve());
        try {
            if (!attempt.await().isSuccess()) {
                return false;
            }
            var _ = attempt.channel().closeFuture().await();
            return true;
        } finally {
            connection = null;
            var _ = attempt.channel().close();
        }
    }
}
