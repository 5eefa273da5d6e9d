package harborwatch.services.webhooks;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import harborwatch.history.Archiver;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertDraft;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Priority;
import harborwatch.services.Json;
import harborwatch.services.alerts.OldAlerts;
import harborwatch.services.fakes.FakeDisks;
import harborwatch.services.fakes.FakeNode;
import harborwatch.services.fakes.FakeShards;
import harborwatch.services.fakes.FolderArchive;
import harborwatch.services.overflow.Overflow;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(60)
class WebhookSenderTest {
    private static final long START = 1_800_000_000_000L;
    private static final long NOW = START + 3_600_000;

    private final FakeNode registry = new FakeNode();
    private final FakeShards shards = new FakeShards();
    private final List<JsonNode> posts = new CopyOnWriteArrayList<>();
    private final Alert dropped = FakeShards.closedAt(0xabc, START + 1);
    private final HttpServer receiver;
    private Overflow overflow = FakeDisks.ofOneNode(registry);
    private final FakeDisks links = new FakeDisks(registry, 3, 0);
    private int laterAlerts;
    private long skippedMs;
    private volatile boolean isUnreachable;
    private volatile String rejected = "";
    private volatile Runnable duringFirstPost = () -> {};

    WebhookSenderTest() throws IOException {
        receiver = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::receive);
        receiver.start();
        var hook = new Webhook(
                URI.create("http://127.0.0.1:" + receiver.getAddress().getPort()), null, START);
        registry.tables.put(Webhook.TABLE, Map.of("pager", hook.encode()));
        LongStream.rangeClosed(1, 450).forEach(id -> shards.alerts.add(FakeShards.closedAt(id, START + 60_000)));
    }

    @AfterEach
    void stop() {
        receiver.stop(0);
    }

    @Test
    void newDistressGoesAheadOfABacklog() {
        duringFirstPost = () -> shards.alerts.add(
                new AlertDraft(0xfff, Cause.DISTRESS, Priority.EMERGENCY, NOW, new Alert.Origin(0, 2, NOW)).toAlert());
        senderOver(new OldAlerts(registry, Optional.empty(), overflow)).send(0).join();
        assertThat(posts.get(1).findValuesAsString("alert")).startsWith("fff");
        assertThat(received()).hasSize(451).doesNotHaveDuplicates();
    }

    @Test
    void anAlertThatTheReceiverAlwaysRejectsHoldsUpNoOther() {
        rejected = "1";
        var nowMs = new AtomicLong(NOW);
        WebhookSender sender = senderAt(nowMs);
        for (int round = 0; round < 10; round++, nowMs.addAndGet(5_000)) {
            sender.send(0).join();
        }
        assertThat(received()).hasSize(449);
    }

    @Test
    void theNextNodeSendsWhileTheFirstCannot() {
        shards.alerts.clear();
        var nowMs = new AtomicLong(START);
        List<WebhookSender> nodes = List.of(senderAt(nowMs), senderAt(nowMs), senderAt(nowMs));
        for (int round = 1; round <= 5; round++) {
            shards.alerts.add(FakeShards.closedAt(round, nowMs.addAndGet(100_000) - 50_000));
            for (int rank = 0; rank < nodes.size(); rank++) {
                isUnreachable = rank == 0 && round <= 3;
                nodes.get(rank).send(rank).join();
            }
            assertThat(received()).hasSize(round);
        }
    }

    @Test
    void soItDoesWithoutTheControllerAndStopsOnceTheFirstCanAgain() {
        registry.loseController();
        shards.alerts.clear();
        var nowMs = new AtomicLong(START);
        List<WebhookSender> nodes = List.of(senderOn(1, nowMs), senderOn(2, nowMs), senderOn(3, nowMs));
        IntConsumer passWithFailing = failing -> {
            shards.alerts.add(FakeShards.closedAt(shards.alerts.size() + 1, nowMs.get()));
            for (int second = 0; second < 20; second++, nowMs.addAndGet(1_000)) {
                for (int rank = 0; rank < nodes.size(); rank++) {
                    isUnreachable = rank < failing;
                    nodes.get(rank).send(rank).join();
                }
            }
        };
        passWithFailing.accept(2);
        assertThat(received()).containsExactly("1");

        passWithFailing.accept(0);
        posts.clear();
        passWithFailing.accept(0);
        assertThat(received()).containsExactly("3");
    }

    @Test
    void withoutTheControllerASenderThatIsBehindPostsAtOnceAndHoldsItsProgress() {
        registry.loseController();
        shards.alerts.clear();
        var nowMs = new AtomicLong(NOW);
        WebhookSender sender = senderAt(nowMs);
        for (int second = 1; second <= 10; second++) {
            shards.alerts.add(FakeShards.closedAt(second, nowMs.addAndGet(1_000)));
            sender.send(0).join();
            assertThat(received()).hasSize(second);
        }

        shards.alerts.add(dropped);
        sender.send(0).join();
        assertThat(received()).contains("abc");
    }

    @Test
    void anAlertThatIsAlwaysRejectedDoesNotKeepDroppedOnesAway(@TempDir Path folder) throws Exception {
        rejected = "1";
        shards.alerts.removeIf(alert -> alert.id() != 1);
        FolderArchive archive = new FolderArchive(folder.resolve("archive")).commit(0, List.of(dropped));
        WebhookSender sender = senderWith(Optional.of(archive.archiver()));
        for (; !received().contains("abc"); Thread.sleep(10)) {
            skippedMs += 1_000;
            sender.send(0).join();
        }

        rejected = "";
        senderAt(new AtomicLong(NOW + skippedMs)).send(0).join();
        assertThat(received()).contains("1");
    }

    @Test
    void whatWasRejectedOnceIsOfferedAgainThoughOthersAreWaiting() {
        rejected = "1";
        var nowMs = new AtomicLong(NOW);
        WebhookSender sender = senderAt(nowMs);
        sender.send(0).join();
        assertThat(received()).hasSizeLessThan(350);
        posts.clear();
        rejected = "";
        nowMs.addAndGet(5_000);
        sender.send(0).join();

        assertThat(posts.getFirst().findValuesAsString("alert")).contains("1");
    }

    @Test
    void distressThatSharedARejectedPostArrivesThoughNewAlertsKeepBeingRejected() {
        rejected = "ba..";
        shards.alerts.clear();
        shards.alerts.add(
                new AlertDraft(0xfff, Cause.DISTRESS, Priority.EMERGENCY, NOW, new Alert.Origin(0, 2, NOW)).toAlert());
        var nowMs = new AtomicLong(NOW);
        WebhookSender sender = senderAt(nowMs);
        for (int round = 0; round < 2; round++, nowMs.addAndGet(5_000)) {
            shards.alerts.add(FakeShards.closedAt(0xba00 + round, NOW));
            sender.send(0).join();
        }

        assertThat(received()).containsExactly("fff");
    }

    @Test
    void whatASlowClockRaisedWhileTheReceiverWasDownIsSentOnceTheClockIsRight() {
        long slowMs = START - 3_600_000;
        shards.alerts.clear();
        shards.alerts.add(FakeShards.closedAt(0xfff, slowMs));
        rejected = "fff";
        senderAt(new AtomicLong(slowMs)).send(0).join();
        rejected = "";
        senderAt(new AtomicLong(NOW)).send(0).join();

        assertThat(received()).containsExactly("fff");
    }

    @Test
    void aWebhookThatFailsOrRejectsAnAlertIsReportedAsBehindUntilItHasAll() {
        var nowMs = new AtomicLong(NOW);
        WebhookSender sender = senderAt(nowMs);
        LongSupplier lagAfterAWhile = () -> {
            for (int round = 0; round < 60; round++, nowMs.addAndGet(5_000)) {
                sender.send(0).join();
            }
            return sender.lagMs();
        };
        assertThat(lagAfterAWhile.getAsLong()).isLessThan(60_000);

        isUnreachable = true;
        shards.alerts.add(FakeShards.closedAt(0xfff, nowMs.get()));
        assertThat(lagAfterAWhile.getAsLong()).isGreaterThanOrEqualTo(300_000);
        isUnreachable = false;
        rejected = "fff";
        assertThat(lagAfterAWhile.getAsLong()).isGreaterThanOrEqualTo(600_000);
        rejected = "";
        assertThat(lagAfterAWhile.getAsLong()).isLessThan(60_000);
    }

    private WebhookSender senderAt(AtomicLong nowMs) {
        return senderOn(1, nowMs);
    }

    private WebhookSender senderOn(int node, AtomicLong nowMs) {
        return new WebhookSender(
                shards,
                new OldAlerts(registry, Optional.empty(), overflow),
                registry,
                _ -> null,
                links.peersOf(node),
                () -> List.of(1, 2, 3),
                () -> Instant.ofEpochMilli(nowMs.get()));
    }

    @Test
    void aDeletedWebhookGetsNoFurtherPost() {
        duringFirstPost = () -> registry.tables.remove(Webhook.TABLE);
        senderWith(Optional.empty()).send(0).join();
        assertThat(posts).hasSize(1);
    }

    @Test
    void whatTheShardsDroppedMeanwhileComesFromTheArchive(@TempDir Path folder) throws Exception {
        FolderArchive archive = new FolderArchive(folder.resolve("archive")).commit(0, List.of(dropped));
        WebhookSender sender = senderWith(Optional.of(archive.archiver()));
        archive.unmount();
        for (int round = 0; round < 5; round++, Thread.sleep(10)) {
            sender.send(0).join();
        }
        assertThat(received()).hasSize(450);

        archive.mount();
        for (; registry.table(Webhook.PROGRESS).isEmpty(); Thread.sleep(10)) {
            sender.send(0).join();
        }
        assertThat(received()).hasSize(451).endsWith("abc");
        assertThat(posts).noneMatch(post -> post.has("gaps"));
    }

    @Test
    void withNoRoomOnTheDisksTheLossIsStated() {
        overflow = new FakeDisks(registry, 1, 0).on(1);
        laterAlerts = 40_000;
        senderWith(Optional.empty()).send(0).join();
        assertThat(posts.getFirst().at("/gaps/0/to").asLong(0)).isEqualTo(START + 2);
    }

    @Test
    void withNoArchiveEveryAlertArrives() throws InterruptedException {
        laterAlerts = 40_000;
        WebhookSender sender = senderWith(Optional.empty());
        for (; registry.table(Webhook.PROGRESS).isEmpty(); Thread.sleep(10)) {
            sender.send(0).join();
        }
        assertThat(received()).contains("abc").hasSize(40_451);
        assertThat(posts).noneMatch(post -> post.has("gaps"));
    }

    /** After a worker has asked to drop an alert, and some later ones. */
    private WebhookSender senderWith(Optional<Archiver> archiver) {
        var old = new OldAlerts(registry, archiver, overflow);
        assertThat(old.mayDrop(dropped)).isFalse();
        assertThat(LongStream.range(0, laterAlerts))
                .noneMatch(n -> old.mayDrop(FakeShards.closedAt(10_000 + n, START + 2)));
        old.review(NOW).join();
        if (!old.mayDrop(dropped)) {
            assertThat(archiver).isEmpty();
            shards.alerts.add(dropped);
        }
        return senderOver(old);
    }

    private WebhookSender senderOver(OldAlerts old) {
        return new WebhookSender(
                shards,
                old,
                registry,
                _ -> null,
                links.peersOf(1),
                () -> List.of(1),
                () -> Instant.ofEpochMilli(NOW + skippedMs));
    }

    private List<String> received() {
        return posts.stream()
                .flatMap(post -> post.findValuesAsString("alert").stream())
                .toList();
    }

    private void receive(HttpExchange exchange) throws IOException {
        try (exchange) {
            if (isUnreachable) {
                exchange.sendResponseHeaders(502, -1);
                return;
            }
            JsonNode post = Json.MAPPER.readTree(exchange.getRequestBody().readAllBytes());
            if (post.findValuesAsString("alert").stream().anyMatch(id -> id.matches(rejected))) {
                exchange.sendResponseHeaders(400, -1);
                return;
            }
            posts.add(post);
            if (posts.size() == 1) {
                duringFirstPost.run();
            }
            exchange.sendResponseHeaders(204, -1);
        }
    }
}
