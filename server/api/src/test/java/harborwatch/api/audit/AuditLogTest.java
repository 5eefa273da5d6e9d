package harborwatch.api.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import harborwatch.history.archive.Extent;
import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.services.Json;
import harborwatch.services.audit.AuditEvent;
import harborwatch.services.audit.AuditStore;
import harborwatch.services.fakes.FakeDisks;
import harborwatch.services.fakes.FakeNode;
import harborwatch.services.fakes.FakeSpool;
import harborwatch.services.fakes.FolderArchive;
import harborwatch.services.overflow.Outages;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class AuditLogTest {
    private static final long DAY_MS = 86_400_000;
    private static final long START_MS = 1_800_000_000_000L;

    private final FakeNode node = new FakeNode();
    private final AtomicLong nowMs = new AtomicLong(START_MS);
    private final InstantSource clock = () -> Instant.ofEpochMilli(nowMs.get());
    private final List<Extent> holds = new ArrayList<>();
    private final FakeSpool spool = new FakeSpool();
    private final FakeDisks disks = new FakeDisks(node, 3, 3 << 20);
    private final Path folder;
    private final FolderArchive archive;
    private AuditStore saved;
    private AuditLog log;

    AuditLogTest(@TempDir Path folder) {
        this.folder = folder;
        archive = new FolderArchive(folder.resolve("archive"))
                .commit(0, List.of())
                .commit(DAY_MS, List.of());
        startWith(archive);
    }

    @Test
    void auditEventsMoveToTheArchiveAndExpireThereButNotByALeapOfTheClock() {
        passDays(3);
        nowMs.addAndGet(1000 * DAY_MS);
        log.tidy().join();
        nowMs.addAndGet(-1000 * DAY_MS);
        assertThat(node.table("audit")).isEmpty();
        assertThat(read().auditEvents()).map(AuditEvent::status).containsExactly(200, 200, 200);

        passDays(7);
        assertThat(days()).containsExactly(4L, 5L, 6L, 7L, 8L, 9L);
    }

    @Test
    void aHeldDayStaysAndWhatHasExpiredIsSaid() {
        holds.add(new Extent(Bbox.WORLD, new Period(START_MS + DAY_MS, START_MS + DAY_MS)));
        passDays(10);
        assertThat(days()).startsWith(1L, 4L);
        assertThat(read().droppedUntil()).isBetween(START_MS + 3 * DAY_MS, START_MS + 4 * DAY_MS - 1);
    }

    @Test
    void aShorterRetentionDeletesNothingForADay() {
        passDays(5);
        var mistaken = new FolderArchive(archive.folder(), "coast", 1);
        startWith(mistaken);
        log.tidy().join();
        startWith(mistaken.commit(DAY_MS, List.of()));
        log.tidy().join();
        assertThat(days()).hasSize(5);

        startWith(mistaken.commit(2 * DAY_MS, List.of()));
        log.tidy().join();
        assertThat(days()).containsExactly(3L, 4L);
    }

    @Test
    void anEmptyMountPointTakesNoAuditEventAndIsNotReadAsEmpty() throws IOException {
        passDays(1);
        archive.unmount();
        startWith(archive);
        assertThatThrownBy(() -> passDays(1)).hasMessageContaining("cannot be used");
        assertThatThrownBy(this::read).hasMessageContaining("cannot be used");

        archive.mount();
        assertThat(days()).containsExactly(0L, 1L);
    }

    @Test
    void anotherClustersArchiveIsRefusedAndAReplacedOneIsMissed() {
        passDays(1);
        startWith(new FolderArchive(archive.folder(), "other", 5));
        assertThatThrownBy(() -> passDays(1)).hasMessageContaining("another cluster's");
        assertThatThrownBy(this::read).hasMessageContaining("another cluster's");

        startWith(new FolderArchive(folder.resolve("new")).commit(0, List.of()));
        assertThat(read().droppedUntil()).isEqualTo(START_MS);
    }

    @Test
    void whatAKillLeavesIsPassedOverAndDamageIsNamed() throws IOException {
        passDays(1);
        Path object = anObject();
        Files.writeString(Path.of(object + ".1.unfinished"), "{\"id\":\"00");
        Path old = Files.writeString(
                object.resolveSibling(UUID.randomUUID() + ".jsonl"),
                Files.readString(object).replace("-1\"", "-2\""));
        assertThat(days()).as("with one that is named as 0.12.0 did").containsExactly(0L, 0L);

        Files.writeString(object, Files.readString(object).replace("POST", "PUT"));
        assertThatThrownBy(this::read).hasMessageContaining(object.getFileName() + " is damaged");

        Files.delete(object);
        Files.delete(old);
        passDays(1);
        assertThat(read().droppedUntil()).isEqualTo(START_MS);
    }

    @Test
    void aFloodDropsNothingWhileTheArchiveWorks() {
        flood("t", "n", 2_000);
        assertThat(read().auditEvents()).hasSize(2_000);
        assertThat(read().droppedUntil()).isNull();
        log.tidy().join();
    }

    @Test
    void whoeverFillsTheirRoomIsRefusedUntilTheirOldestMayGo() {
        startWith(null);
        flood("a", "Ada", 1);
        flood("e", "Eve", 2_000);
        assertThat(read().auditEvents()).hasSize(2_001);
        assertThatThrownBy(() -> saved.checkRoomFor(auditEvent("t", "Eve", null)))
                .hasMessageContaining("fill your room");
        saved.checkRoomFor(auditEvent("t", "Ada", null));

        nowMs.addAndGet(8 * DAY_MS);
        saved.checkRoomFor(auditEvent("t", "Eve", null));
        flood("e", "Eve", 700);

        assertThat(read().auditEvents()).hasSizeLessThan(2_000).first().returns("Ada", AuditEvent::name);
        assertThat(read().droppedUntil()).isBetween(START_MS + 2, START_MS + 2_001);
    }

    @Test
    void whoeverHasFilledTheirRoomCanStillSignInAndAnswerAnAlarm() {
        startWith(null);
        flood("e", "Eve", 2_000);

        checkRoomFor("POST /v1/sign-in", "{}");
        checkRoomFor("POST /v1/alerts/7", "{\"action\":\"acknowledge\",\"version\":1}");
        checkRoomFor("POST /v1/alerts", "{\"versions\":{\"7\":1},\"action\":\"close\"}");
        assertThatThrownBy(() -> checkRoomFor("POST /v1/alerts/7", "{\"action\":\"note\"}"))
                .hasMessageContaining("fill your room");

        flood("e", "Eve", 1_000);
        assertThatThrownBy(() -> checkRoomFor("POST /v1/sign-in", "{}")).hasMessageContaining("fill your room");
    }

    private void checkRoomFor(String request, String body) {
        saved.checkRoomFor(new AuditEvent("", nowMs.get(), "e", "Eve", "f", request, body, null));
    }

    @Test
    void theTimeThatOldDisksMayLackIsNamedToThoseWhoReadIt() {
        new Outages(node).note(List.of(new Period(START_MS + 10, START_MS + 20)));

        assertThat(saved.read(new Period(START_MS, START_MS + 15)).join().droppedUntil())
                .isEqualTo(START_MS + 20);
        assertThat(saved.read(new Period(START_MS, START_MS + 9)).join().droppedUntil())
                .isNull();
    }

    @Test
    void auditEventsThatNoMajorityOfDisksTakesStayInTheRegistry() {
        startWith(null);
        disks.down.addAll(List.of(2, 3));
        flood("t", "n", 700);
        assertThat(node.table("audit")).hasSize(700);
    }

    @Test
    void whatOverflowedWhileTheArchiveFailedGoesThereLater() throws IOException {
        archive.unmount();
        flood("t", "n", 700);
        assertThat(disks.on(1).all()).isNotEmpty();
        archive.mount();

        log.tidy().exceptionallyCompose(_ -> log.tidy()).join();

        assertThat(disks.on(1).all()).isEmpty();
        assertThat(read().auditEvents()).hasSize(700);
    }

    @Test
    void withNoArchiveNobodyPushesOutAnothersAuditEvents() {
        startWith(null);
        flood("a", "Ada", 20);
        flood("b", "Bob", 20);
        flood("namesake", "Bob", 700);
        IntStream.range(0, 700).forEach(session -> flood("session-" + session, "Eve", 1));
        assertThat(read().auditEvents())
                .filteredOn(auditEvent -> auditEvent.token().length() == 1)
                .hasSize(40);
    }

    @Test
    void withNoArchiveNobodyPushesOutTheirOwnAuditEvents() {
        startWith(null);
        flood("t", "n", 700);
        assertThat(read().auditEvents())
                .map(AuditEvent::time)
                .contains(START_MS + 1)
                .hasSize(700);
        assertThat(read().droppedUntil()).isNull();

        List.of(1, 2, 3).forEach(each -> disks.filesOf(each).clear());
        assertThat(read().droppedUntil())
                .isEqualTo(nowMs.get() - read().auditEvents().size());
    }

    @Test
    void anAuditEventThatIsDoneWhileTheControllerIsAwayOutlastsAKill() {
        node.commit = new CompletableFuture<>();
        for (int each = 0; each < 3; each++) {
            nowMs.incrementAndGet();
            log.add(auditEvent("t", "n", 200)).join();
        }

        node.commit = CompletableFuture.allOf();
        startWith(null);
        log.start();
        awaitEmptySpool();
        assertThat(read().auditEvents()).map(AuditEvent::status).containsExactly(200, 200, 200);
    }

    @Test
    void aReadFetchesOnlyTheObjectsOfItsSpan() throws IOException {
        flood("t", "n", 1);
        log.tidy().join();
        Files.writeString(anObject(), "damaged");
        flood("t", "n", 2);
        log.tidy().join();
        assertThat(saved.read(new Period(nowMs.get(), nowMs.get())).join().auditEvents())
                .hasSize(1);
    }

    @Test
    void aFullPageFetchesNoLaterDay() throws IOException {
        nowMs.addAndGet(DAY_MS);
        passDays(1);
        Path later = Files.writeString(anObject(), "damaged");
        var rows = new ArrayList<String>();
        for (nowMs.set(START_MS); rows.size() < 10_001; nowMs.incrementAndGet()) {
            rows.add(Json.MAPPER.writeValueAsString(auditEvent("t", "n", 200)));
        }
        Files.write(Files.createDirectory(later.resolveSibling("../2027-01-15")).resolve("old.jsonl"), rows);
        AuditStore.Page page =
                saved.read(new Period(START_MS, START_MS + 2 * DAY_MS)).join();
        assertThat(page.auditEvents()).hasSize(10_000);
        assertThat(page.next()).isEqualTo(START_MS + 10_000);
    }

    @Test
    void roomThatOtherNodesTakeAtOnceDropsNothing() {
        Runnable fill = () -> node.tables.put(
                "audit",
                IntStream.range(0, 700)
                        .mapToObj(_ -> {
                            nowMs.incrementAndGet();
                            return auditEvent("t", "n", 200);
                        })
                        .collect(Collectors.toMap(AuditEvent::id, Json.MAPPER::writeValueAsString)));
        fill.run();
        // This node learns of those only by asking the controller.
        node.unheard.put("audit", node.table("audit"));
        fill.run();
        flood("t", "n", 1);
        assertThat(read().droppedUntil()).isNull();
    }

    private Path anObject() {
        return Objects.requireNonNull(Iterables.getLast(
                MoreFiles.fileTraverser().breadthFirst(archive.folder().resolve("audit"))));
    }

    private void startWith(@Nullable FolderArchive shelf) {
        saved = new AuditStore(
                node,
                Optional.ofNullable(shelf).map(it -> it.archiver().auditEvents()),
                disks.on(1),
                () -> Optional.of(holds),
                clock);
        log = new AuditLog(saved, spool, clock);
    }

    private void passDays(int days) {
        for (int day = 0; day < days; day++) {
            log.add(auditEvent("t", "n", null)).join();
            log.add(auditEvent("t", "n", 200)).join();
            nowMs.addAndGet(DAY_MS);
            log.tidy().join();
        }
    }

    private void flood(String token, String name, int auditEvents) {
        for (int each = 0; each < auditEvents; each++) {
            nowMs.incrementAndGet();
            log.add(auditEvent(token, name, 200)).join();
            awaitEmptySpool();
        }
    }

    /** An audit event that takes over a second goes there first. */
    private void awaitEmptySpool() {
        for (int waits = 0; waits < 3_000 && !spool.rows.isEmpty(); waits++) {
            LockSupport.parkNanos(10_000_000);
        }
        assertThat(spool.rows).isEmpty();
    }

    private AuditStore.Page read() {
        return saved.read(new Period(START_MS, nowMs.get())).join();
    }

    private List<Long> days() {
        return Lists.transform(read().auditEvents(), auditEvent -> (auditEvent.time() - START_MS) / DAY_MS);
    }

    private AuditEvent auditEvent(String token, String name, @Nullable Integer status) {
        return new AuditEvent(
                AuditEvent.firstIdAt(nowMs.get()) + "-1",
                nowMs.get(),
                token,
                name,
                "f",
                "POST /",
                "x".repeat(3_000),
                status);
    }
}
