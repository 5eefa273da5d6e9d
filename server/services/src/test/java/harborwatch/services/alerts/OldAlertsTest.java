package harborwatch.services.alerts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.history.gaps.Period;
import harborwatch.model.alert.Alert;
import harborwatch.services.fakes.FakeDisks;
import harborwatch.services.fakes.FakeNode;
import harborwatch.services.fakes.FakeShards;
import harborwatch.services.fakes.FolderArchive;
import harborwatch.services.overflow.Outages;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldAlertsTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final Period SPAN = new Period(NOW - 100, NOW + 100);

    private final FakeNode registry = new FakeNode();
    private final FakeShards shards = new FakeShards();
    private final Alert closed = FakeShards.closedAt(1, NOW);
    private final FolderArchive archive;
    private OldAlerts old;

    OldAlertsTest(@TempDir Path folder) {
        archive = new FolderArchive(folder.resolve("archive")).commit(0, List.of());
        old = new OldAlerts(registry, Optional.of(archive.archiver()), FakeDisks.ofOneNode(registry));
    }

    @Test
    void aWorkerKeepsAnAlertUntilTheArchiveHasIt() throws IOException {
        assertThat(mayDrop()).isFalse();
        archive.commit(1, List.of(closed));
        assertThat(mayDrop()).isTrue();
        assertThat(read().list().alerts()).containsExactly(closed);
        assertThat(read().gaps()).isEmpty();

        archive.unmount();
        assertThatThrownBy(this::read).hasMessageContaining("cannot be used");
    }

    @Test
    void aBackupIsToldOfADroppedAlertThatItAsksFor() {
        archive.commit(1, List.of(closed, FakeShards.closedAt(2, NOW)));

        assertThat(DroppedAlerts.find("1-" + closed.raisedMs() + ",2-5", old).join())
                .containsOnlyKeys("1");
    }

    @Test
    void whatOnlyAnEarlierArchiveHadIsAGap() {
        archive.commit(1, List.of(closed));
        assertThat(mayDrop()).isTrue();

        var other = new FolderArchive(archive.folder().resolveSibling("new")).commit(0, List.of());
        old = new OldAlerts(registry, Optional.of(other.archiver()), FakeDisks.ofOneNode(registry));

        assertThat(read().gaps()).containsExactly(new Period(closed.raisedMs(), NOW));
    }

    @Test
    void anArchiveThatIsMovedWholeLeavesNoGap() throws IOException {
        archive.commit(1, List.of(closed));
        mayDrop();

        var moved =
                new FolderArchive(Files.move(archive.folder(), archive.folder().resolveSibling("moved")));
        old = new OldAlerts(registry, Optional.of(moved.archiver()), FakeDisks.ofOneNode(registry));

        assertThat(read().gaps()).isEmpty();
    }

    @Test
    void anOldCopyOfAnArchiveDoesNotPassForIt() {
        var copy = new FolderArchive(archive.folder().resolveSibling("copy")).commit(0, List.of());
        Alert earlier = FakeShards.closedAt(2, NOW - 50);
        copy.commit(1, List.of(earlier));
        archive.commit(1, List.of(earlier, closed));
        old.mayDrop(earlier);
        assertThat(mayDrop()).isTrue();

        old = new OldAlerts(registry, Optional.of(copy.archiver()), FakeDisks.ofOneNode(registry));

        assertThat(read().gaps()).containsExactly(new Period(earlier.raisedMs(), NOW));
    }

    @Test
    void whatAShardMayHaveLostWithItsDisksIsAGap() {
        var lost = new Period(NOW - 5, NOW + 5);
        new Outages(registry).note(List.of(lost));

        assertThat(read().gaps()).containsExactly(lost);
    }

    @Test
    void aWipedShardsAlertsComeFromTheArchiveOrLieInAGap() throws IOException {
        archive.commit(1, List.of(closed));
        assertThat(read().list().alerts()).containsExactly(closed);

        archive.unmount();
        shards.alerts.add(FakeShards.closedAt(2, NOW));
        assertThat(read().list().alerts()).isEqualTo(shards.alerts);
        assertThat(read().gaps()).containsExactly(SPAN);
    }

    @Test
    void withNoArchiveDroppedAlertsAreOnTheDisksUntilThoseHaveNoRoom() {
        old = new OldAlerts(registry, Optional.empty(), new FakeDisks(registry, 3, 100_000).on(1));
        assertThat(mayDrop()).as("alone").isFalse();
        offer(OldAlerts.FEWEST_TO_OVERFLOW, NOW);
        assertThat(mayDrop()).isTrue();
        assertThat(read().list().alerts()).contains(closed);
        assertThat(read().gaps()).isEmpty();

        for (int round = 1; read().gaps().isEmpty() && round < 50; round++) {
            assertThat(read().list().alerts()).contains(closed);
            offer(OldAlerts.FEWEST_TO_OVERFLOW, NOW + round * 1_000_000L);
            old.review(NOW).join();
        }
        assertThat(read().gaps()).containsExactly(new Period(closed.raisedMs(), NOW));
    }

    private void offer(int count, long closedMs) {
        assertThat(LongStream.range(0, count))
                .noneMatch(each -> old.mayDrop(FakeShards.closedAt(closedMs + each, closedMs)));
    }

    private boolean mayDrop() {
        assertThat(old.mayDrop(closed)).as("at the first asking").isFalse();
        old.review(NOW).join();
        return old.mayDrop(closed);
    }

    private OldAlerts.Found read() {
        return old.openIn(SPAN, _ -> true, 10, shards).join();
    }
}
