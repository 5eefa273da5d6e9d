package harborwatch.node.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.node.tls.Authority;
import harborwatch.node.tls.Credentials;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class PeerLinksTest {
    private static final String CHANNEL = "test";
    private static final long TIMEOUT_MS = 30_000;

    private static final AtomicInteger PORTS = new AtomicInteger(12_000);

    private final Authority authority = Authority.create(Instant.now());
    private final List<PeerLinks> started = new ArrayList<>();

    @AfterEach
    void stop() {
        started.forEach(PeerLinks::close);
    }

    @Test
    void aNewcomerIsDialledBackAndLargeRepliesArriveWhole() throws Exception {
        Address first = freeAddress();
        PeerLinks old = start(credentials(1), first);
        PeerLinks newcomer = start(credentials(2), freeAddress());
        byte[] large = new byte[40 << 20];
        new Random(1).nextBytes(large);
        newcomer.respond(CHANNEL, (_, _) -> CompletableFuture.completedFuture(ByteBuffer.wrap(large)));

        newcomer.connect(1, first);
        await(() -> old.isConnected(2));

        ByteBuffer reply =
                old.request(2, CHANNEL, text("all of it"), TIMEOUT_MS).get();
        assertThat(reply.mismatch(ByteBuffer.wrap(large))).isEqualTo(-1);
    }

    @Test
    void aRespondersFailureReachesTheAskerAndALinkOutlivesARestart() throws Exception {
        Address address = freeAddress();
        PeerLinks asker = start(credentials(1), freeAddress());
        PeerLinks before = start(credentials(2), address);
        before.respond(CHANNEL, (_, _) -> {
            throw new IllegalStateException("not today");
        });
        asker.connect(2, address);
        await(() -> asker.isConnected(2));
        assertThatThrownBy(asker.request(2, CHANNEL, text(""), TIMEOUT_MS)::get).hasMessageContaining("not today");

        before.close();
        await(() -> !asker.isConnected(2) && isFree(address));
        assertThatThrownBy(asker.request(2, CHANNEL, text(""), TIMEOUT_MS)::get).hasCauseInstanceOf(IOException.class);
        BlockingQueue<String> heard = listen(start(credentials(2), address));
        await(() -> asker.isConnected(2));
        asker.send(2, CHANNEL, text("again"));

        assertThat(heard.poll(30, SECONDS)).isEqualTo("1: again");
    }

    @Test
    void aNodeThatCannotBeDialledIsReachedOnItsOwnConnections() throws Exception {
        Address address = freeAddress();
        PeerLinks open = start(credentials(1), address);
        var walledIn = new PeerLinks(credentials(2), freeAddress(), 1);
        started.add(walledIn);
        BlockingQueue<String> heard = listen(walledIn);
        walledIn.connect(1, address);

        await(() -> open.isConnected(2));
        open.send(2, CHANNEL, text("got you"));

        assertThat(heard.poll(30, SECONDS)).isEqualTo("1: got you");
    }

    @Test
    void strangersAndRemovedNodesAreNotHeard() throws Exception {
        Address address = freeAddress();
        PeerLinks node = start(credentials(1), address);
        BlockingQueue<String> heard = listen(node);
        node.shutOut(3);
        // The stranger trusts our authority, so only our side can refuse the link.
        Credentials forged = Authority.create(Instant.now()).issue(2, "localhost", Instant.now());
        PeerLinks stranger =
                start(new Credentials(forged.key(), forged.certificate(), authority.certificate()), freeAddress());
        PeerLinks removed = start(credentials(3), freeAddress());
        PeerLinks member = start(credentials(4), freeAddress());
        List<PeerLinks> senders = List.of(stranger, removed, member);
        senders.forEach(sender -> sender.connect(1, address));

        await(() -> {
            senders.forEach(sender -> sender.send(1, CHANNEL, text("hello")));
            return heard.size() >= 50 && removed.isShutOut();
        });

        assertThat(member.isShutOut()).isFalse();
        assertThat(List.copyOf(heard)).containsOnly("4: hello");
        assertThat(node.nodes()).containsExactly(4);
    }

    @Test
    void aRemovedNodeCannotTellAMemberThatItIsRemoved() throws Exception {
        Address address = freeAddress();
        PeerLinks member = start(credentials(1), address);
        member.shutOut(3);
        Credentials removed = credentials(3);
        SslContext tls = SslContextBuilder.forClient()
                .keyManager(removed.key(), removed.certificate())
                .trustManager(removed.authority())
                .endpointIdentificationAlgorithm(null)
                .build();
        var threads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        var dialler = new Bootstrap().group(threads).channel(NioSocketChannel.class);
        var answer = new CompletableFuture<Frame.Kind>();
        var link = new Link(1, address, Frame.SHUT_OUT, dialler, tls, (_, frame) -> answer.complete(frame.kind()));
        try {
            await(() -> link.connection() != null);
            // Frames are read in order, so the answer to this one shows that the first has been read.
            Objects.requireNonNull(link.connection()).send(new Frame(Frame.Kind.MESSAGE, 0, CHANNEL, text("hello")));

            assertThat(answer.get()).isEqualTo(Frame.Kind.SHUT_OUT);
            assertThat(member.isShutOut()).isFalse();
        } finally {
            link.close();
            var _ = threads.shutdownGracefully(0, 1, SECONDS);
        }
    }

    @Test
    void nothingIsSentToAnotherNodeAtAPeersAddress() throws Exception {
        Address address = freeAddress();
        BlockingQueue<String> heard = listen(start(credentials(3), address));
        PeerLinks sender = start(credentials(1), freeAddress());
        sender.connect(2, address);
        sender.connect(3, address);

        await(() -> {
            sender.send(2, CHANNEL, text("for 2"));
            sender.send(3, CHANNEL, text("for 3"));
            return heard.size() >= 50;
        });

        assertThat(List.copyOf(heard)).containsOnly("1: for 3");
    }

    private Credentials credentials(int node) {
        return authority.issue(node, "localhost", Instant.now());
    }

    private PeerLinks start(Credentials credentials, Address address) throws IOException {
        var links = new PeerLinks(credentials, address, 1);
        started.add(links);
        links.bind(address);
        return links;
    }

    private static BlockingQueue<String> listen(PeerLinks links) {
        var heard = new LinkedBlockingQueue<String>();
        links.listen(CHANNEL, (from, message) -> heard.add(from + ": " + UTF_8.decode(message)));
        return heard;
    }

    private static ByteBuffer text(String text) {
        return UTF_8.encode(text);
    }

    /** Below the ephemeral range, where any outgoing connection on the machine could take a port that is let go. */
    private static Address freeAddress() {
        return Stream.generate(
                        () -> new Address(InetAddress.getLoopbackAddress().getHostAddress(), PORTS.incrementAndGet()))
                .filter(PeerLinksTest::isFree)
                .findFirst()
                .orElseThrow();
    }

    private static boolean isFree(Address address) {
        try (var socket = new ServerSocket()) {
            socket.bind(address.resolve());
            return true;
        } catch (IOException taken) {
            return false;
        }
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(20);
        }
    }
}
