package harborwatch.node.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.node.tls.Authority;
import harborwatch.node.tls.Credentials;
import harborwatch.stream.cluster.Lane;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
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
    void stop() throws IOException {
        for (PeerLinks links : started) {
            links.close();
        }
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
        var walledIn = new PeerLinks(credentials(2), freeAddress());
        started.add(walledIn);
        BlockingQueue<String> heard = listen(walledIn);
        walledIn.connect(1, address);

        await(() -> open.isConnected(2));
        open.send(2, CHANNEL, text("got you"));

        assertThat(heard.poll(30, SECONDS)).isEqualTo("1: got you");
    }

    @Test
    void largeRepliesAndMessagesShareOneConnectionInPieces() throws Exception {
        Address address = freeAddress();
        PeerLinks open = start(credentials(1), address);
        var walledIn = new PeerLinks(credentials(2), freeAddress());
        started.add(walledIn);
        byte[] large = new byte[20 << 20];
        new Random(2).nextBytes(large);
        var heard = new CompletableFuture<ByteBuffer>();
        walledIn.listen(CHANNEL, (_, message) -> heard.complete(message));
        open.respond(CHANNEL, (from, _) -> {
            open.send(from, CHANNEL, ByteBuffer.wrap(large, 1, large.length - 1));
            return CompletableFuture.completedFuture(ByteBuffer.wrap(large));
        });
        walledIn.connect(1, address);
        await(() -> open.isConnected(2) && walledIn.isConnected(1));

        ByteBuffer reply = walledIn.request(1, CHANNEL, text(""), TIMEOUT_MS).get();

        assertThat(reply.mismatch(ByteBuffer.wrap(large))).isEqualTo(-1);
        assertThat(heard.get().mismatch(ByteBuffer.wrap(large, 1, large.length - 1)))
                .isEqualTo(-1);
    }

    @Test
    void newsArrivesWhileTheBulkConnectionIsHeldUp() throws Exception {
        Address address = freeAddress();
        PeerLinks replica = start(credentials(1), address);
        PeerLinks asker = start(credentials(2), freeAddress());
        var newsHasCome = new CompletableFuture<Void>();
        replica.listen(CHANNEL, (_, _) -> newsHasCome.join());
        replica.respond(CHANNEL, (_, _) -> CompletableFuture.completedFuture(ByteBuffer.allocate(2 << 20)));
        asker.connect(1, address);
        await(() -> asker.isConnected(1) && replica.isConnected(2));

        asker.send(1, CHANNEL, text("hold"));
        try {
            assertThat(asker.requestNews(1, CHANNEL, text(""), TIMEOUT_MS).get().remaining())
                    .isEqualTo(2 << 20);
        } finally {
            newsHasCome.complete(null);
        }
    }

    @Test
    void aSnapshotPassesAnExportThatHasBegun() throws Exception {
        Address address = freeAddress();
        PeerLinks replica = start(credentials(1), address);
        PeerLinks asker = start(credentials(2), freeAddress());
        byte[] large = new byte[24 << 20];
        new Random(3).nextBytes(large);
        replica.respond("export", (_, _) -> CompletableFuture.completedFuture(ByteBuffer.wrap(large)));
        replica.respondToReaders(
                CHANNEL, (_, _) -> CompletableFuture.completedFuture(ByteBuffer.wrap(large, 1, 1 << 20)));
        asker.connect(1, address);
        await(() -> asker.isConnected(1) && replica.isConnected(2));
        CompletableFuture<ByteBuffer> export;
        CompletableFuture<ByteBuffer> snapshot;
        CompletableFuture<Boolean> wasFirst;

        try (var _ = asker.burst()) {
            export = asker.request(1, "export", text(""), TIMEOUT_MS);
            snapshot = asker.request(1, CHANNEL, text(""), TIMEOUT_MS);
            wasFirst = snapshot.thenApply(_ -> !export.isDone());
        }

        assertThat(wasFirst.get()).isTrue();
        assertThat(snapshot.get().mismatch(ByteBuffer.wrap(large, 1, 1 << 20))).isEqualTo(-1);
        assertThat(export.get().mismatch(ByteBuffer.wrap(large))).isEqualTo(-1);
    }

    @Test
    void aMarkIsAnsweredThoughTheQueueIsFull() throws Exception {
        Address address = freeAddress();
        PeerLinks busy = start(credentials(1), address);
        var walledIn = new PeerLinks(credentials(2), freeAddress());
        started.add(walledIn);
        walledIn.connect(1, address);
        await(() -> busy.isConnected(2) && walledIn.isConnected(1));
        Connection there = Objects.requireNonNull(walledIn.connection(1, Lane.BULK));
        Connection back = Objects.requireNonNull(busy.connection(2, Lane.BULK));
        busy.listen(CHANNEL, (_, _) -> back.send(new Frame(Frame.Kind.PING, 0, "", ByteBuffer.allocate(33 << 20))));
        var arrived = new CompletableFuture<Void>();

        try (var _ = walledIn.burst()) {
            there.send(new Frame(Frame.Kind.MESSAGE, 0, CHANNEL));
            there.mark(() -> arrived.complete(null));
        }

        assertThat(arrived).succeedsWithin(Duration.ofMillis(TIMEOUT_MS));
    }

    @Test
    void aConnectionThatIsToCloseSendsNothingMoreHoweverOftenItIsTold() throws Exception {
        Address address = freeAddress();
        PeerLinks node = start(credentials(1), address);
        PeerLinks other = start(credentials(2), freeAddress());
        other.connect(1, address);
        await(() -> node.isConnected(2) && other.isConnected(1));
        var sent = new CompletableFuture<List<Boolean>>();
        // On the connection's own loop, which therefore cannot close it meanwhile.
        node.listen(CHANNEL, (_, _) -> {
            Connection connection = Objects.requireNonNull(node.connection(2, Lane.BULK));
            connection.send(new Frame(Frame.Kind.PING, 0, ""));
            var results = new ArrayList<Boolean>();
            for (int told = 0; told < 4; told++) {
                connection.closeSoon();
                results.add(connection.send(Frame.PING));
            }
            sent.complete(results);
        });

        node.send(1, CHANNEL, text(""));

        assertThat(sent.get()).containsOnly(false);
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
    void aNodeThatIsRemovedLosesItsOpenLinksAndIsNotAsked() throws Exception {
        Address address = freeAddress();
        PeerLinks node = start(credentials(1), address);
        PeerLinks removed = start(credentials(3), freeAddress());
        for (PeerLinks links : List.of(node, removed)) {
            links.respond(CHANNEL, (_, request) -> CompletableFuture.completedFuture(request));
        }
        removed.connect(1, address);
        await(() -> removed.isConnected(1) && node.isConnected(3));
        assertThat(removed.request(1, CHANNEL, text("hello"), TIMEOUT_MS).get()).isEqualTo(text("hello"));

        node.shutOut(3);
        assertThatThrownBy(removed.request(1, CHANNEL, text("hello"), 500)::get).isInstanceOf(ExecutionException.class);
        assertThatThrownBy(node.request(3, CHANNEL, text("hello"), 500)::get).isInstanceOf(ExecutionException.class);
    }

    @Test
    void aRemovedNodeCannotTellAMemberThatItIsRemoved() throws Exception {
        Address address = freeAddress();
        PeerLinks member = start(credentials(1), address);
        member.shutOut(3);
        try (SSLSocket removed = dial(credentials(3), address)) {
            write(removed, Frame.SHUT_OUT);
            // Frames are read in order, so the answer to this one shows that the first has been read.
            write(removed, new Frame(Frame.Kind.MESSAGE, 0, CHANNEL, text("hello")));

            assertThat(read(removed).kind()).isEqualTo(Frame.Kind.SHUT_OUT);
            assertThat(member.isShutOut()).isFalse();
        }
    }

    @Test
    void aNodeOfAnotherReleaseIsNamedAndToldOurVersion() throws Exception {
        Address address = freeAddress();
        PeerLinks node = start(credentials(1), address);

        try (SSLSocket older = dial(credentials(2), address)) {
            write(older, new Frame(1, Frame.Kind.HELLO, 0, "somewhere:1", List.of()));

            assertThat(read(older).version()).isEqualTo(Frame.VERSION);
            assertThat(older.getInputStream().read()).isEqualTo(-1);
        }
        assertThat(node.mismatch(2).orElseThrow()).contains("older release than node 1");
        assertThat(node.nodes()).isEmpty();

        start(credentials(2), freeAddress()).connect(1, address);
        await(() -> node.isConnected(2) && node.mismatch(2).isEmpty());
    }

    @Test
    void aBusyLinkMovesToNewKeysAndLosesNoAnswer() throws Exception {
        Address address = freeAddress();
        PeerLinks responder = start(credentials(2), address);
        var late = new CompletableFuture<ByteBuffer>();
        responder.respond("late", (_, _) -> late);
        responder.respond(CHANNEL, (_, request) -> CompletableFuture.completedFuture(request));
        var asker = new PeerLinks(credentials(1), freeAddress(), 1 << 20);
        started.add(asker);
        asker.connect(2, address);
        await(() -> asker.isConnected(2));
        CompletableFuture<ByteBuffer> askedFirst = asker.request(2, "late", text(""), TIMEOUT_MS);

        for (var used = new HashSet<Connection>(); used.size() < 3; used.add(asker.connection(2, Lane.BULK))) {
            asker.request(2, CHANNEL, ByteBuffer.allocate(100_000), TIMEOUT_MS).get();
        }

        late.complete(text("at last"));
        assertThat(askedFirst.get()).isEqualTo(text("at last"));
    }

    @Test
    void aHeartbeatPassesBulkDataThatIsNotBeingRead() throws Exception {
        Address address = freeAddress();
        PeerLinks receiver = start(credentials(2), address);
        var freed = new CompletableFuture<Void>();
        List<String> jammed = List.of(Lane.BULK.channel("jam"), Lane.STREAM.channel("jam"));
        jammed.forEach(channel -> receiver.listen(channel, (_, _) -> freed.join()));
        receiver.respond(Lane.HEARTBEAT.channel(CHANNEL), (_, request) -> CompletableFuture.completedFuture(request));
        PeerLinks sender = start(credentials(1), freeAddress());
        sender.connect(2, address);
        await(() -> sender.isConnected(2));

        try {
            for (int sent = 0; sent < 100; sent++) {
                jammed.forEach(channel -> sender.send(2, channel, ByteBuffer.allocate(1 << 20)));
            }
            assertThat(sender.request(2, Lane.HEARTBEAT.channel(CHANNEL), text("alive"), TIMEOUT_MS)
                            .get())
                    .isEqualTo(text("alive"));
        } finally {
            freed.complete(null);
        }
    }

    @Test
    void whatManyThreadsSendAtOnceArrivesWholeAndInEachOnesOrder() throws Exception {
        Address address = freeAddress();
        var next = new AtomicIntegerArray(4);
        start(credentials(2), address).listen(CHANNEL, (_, message) -> {
            int number = message.order(ByteOrder.BIG_ENDIAN).getInt(message.limit() - Integer.BYTES);
            next.compareAndSet(message.get(0), number, number + 1);
        });
        PeerLinks sender = start(credentials(1), freeAddress());
        sender.connect(2, address);
        await(() -> sender.isConnected(2));

        IntStream.range(0, 4).parallel().forEach(thread -> {
            var random = new Random(thread);
            for (int number = 0; number < 500; number++) {
                int size = 5 + random.nextInt(random.nextInt(50) == 0 ? 600_000 : 3000);
                try (var _ = thread % 2 == 0 ? sender.burst() : null) {
                    sender.send(
                            2,
                            CHANNEL,
                            ByteBuffer.allocate(size).put(0, (byte) thread).putInt(size - Integer.BYTES, number));
                }
            }
        });

        await(() -> next.toString().equals("[500, 500, 500, 500]"));
    }

    private static SSLSocket dial(Credentials caller, Address address) throws IOException {
        var tls = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .keyManager(caller.key(), caller.certificate())
                .trustManager(caller.authority())
                .build();
        return (SSLSocket) tls.context().getSocketFactory().createSocket(address.host(), address.port());
    }

    private static void write(SSLSocket socket, Frame frame) throws IOException {
        var parts = new ArrayDeque<ByteBuffer>();
        frame.moveTo(parts);
        for (ByteBuffer part : parts) {
            Channels.newChannel(socket.getOutputStream()).write(part);
        }
    }

    private static Frame read(SSLSocket socket) throws IOException {
        var in = new DataInputStream(socket.getInputStream());
        return Frame.decode(in.readNBytes(in.readInt()));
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
        var links = new PeerLinks(credentials, address);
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
