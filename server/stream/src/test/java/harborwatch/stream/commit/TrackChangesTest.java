package harborwatch.stream.commit;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Kind;
import harborwatch.model.Levels;
import harborwatch.model.PackedRows;
import harborwatch.model.Sections;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TrackChangesTest {
    private static final ByteBuffer NONE = ByteBuffer.allocate(0);

    private record Kept(long version, String trackerState, String notes) {}

    private final Map<Long, Kept> expected = new HashMap<>();
    private final long[] ids = new long[150];
    private long sequence;
    private long births;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void aSummaryLeavesEachTrackItsLastTrackerStateAndItsLastNotes(long seed) {
        var random = new Random(seed);
        var table = new TrackTable();
        for (int turn = 0; turn < 60; turn++) {
            var commits = new ArrayList<Commit>();
            for (int left = random.nextInt(1, 12); left > 0; left--) {
                commits.add(nextCommit(random, NONE));
            }
            TrackChanges changes = TrackChanges.read(
                    new ByteReader(TrackChanges.summarise(commits).changes()));
            Arrays.stream(changes.released()).forEach(table::remove);
            table.apply(changes.rows());

            TrackRows rows = TrackRows.readWhole(
                    new ByteReader(ByteWriter.bytesOf(table.rows().copy()::writeWhole)));
            assertThat(contentOf(rows)).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aStandbyAppliesNoCommitItselfHoweverOftenItsWorkerReads(long seed) {
        var random = new Random(seed);
        var worker = new CommittedTracks();
        var standby = new CommittedTracks();
        var appliedByAStandby = new ArrayList<Commit>();
        var counted = new Backlog(Summary.Kind.TRACKS, new Backlog.Table() {
            @Override
            public void apply(List<Commit> commits) {
                appliedByAStandby.addAll(commits);
            }

            @Override
            public void applySummary(ByteReader changes, Commit last) {}
        });
        var summaries = new SummaryPieces.Outgoing();
        for (int step = 0; step < 3_000; step++) {
            Commit commit = nextCommit(random, summaries.next());
            worker.add(commit);
            standby.add(commit);
            counted.add(commit);
            Optional.ofNullable(worker.summaryIfDue()).map(Supplier::get).ifPresent(summaries::add);
            if (random.nextInt(seed == 1 ? 1 : 30) == 0) {
                assertThat(contentOf(worker.rows())).isEqualTo(expected);
            }
            if (step % 700 == 0) {
                assertThat(contentOf(restoredFrom(checkpoint(worker, Levels.THIRD))))
                        .isEqualTo(expected);
                assertThat(contentOf(restoredFrom(checkpoint(standby, Levels.FOURTH))))
                        .isEqualTo(expected);
            }
        }
        // The first turn shows that summaries are worth making.
        assertThat(appliedByAStandby).allMatch(commit -> commit.logTime() < 2_000);
        assertThat(contentOf(standby.rows())).isEqualTo(expected);
    }

    @Test
    void aTableOfTracksThatSeldomChangeHoldsNothingBackForATakeoverAndSendsNoSummary() {
        var table = new CommittedTracks();
        int tracks = 50_000;
        for (int step = 0; step < 2_000; step++) {
            var rows = new TrackRows();
            for (int i = 0; i < (step == 0 ? tracks : 100); i++) {
                rows.setHead(rows.add(1 + (100 * step + i) % tracks), step + 1, Status.LIVE, Kind.VESSEL, 0);
            }
            TrackRows unread = table.rows();
            sequence++;
            table.add(commitOf(rows, List.of(), NONE));
            if (step > 400) {
                assertThat(table.summaryIfDue()).isNull();
                assertThat(unread.version(100 * step % tracks)).isEqualTo(step + 1);
            }
        }
        assertThat(table.liveCount()).isEqualTo(tracks);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aWorkerWhoseSummariesAreAllDroppedKeepsItsTableAndNeverSummarisesNothing(long seed) {
        var random = new Random(seed);
        var worker = new CommittedTracks();
        for (int step = 1; step <= 3_000; step++) {
            // A stall ends a turn, and fills the backlog's span, with one commit.
            sequence += step % 250 == 0 ? 1_000 : 0;
            worker.add(nextCommit(random, NONE));
            Optional.ofNullable(worker.summaryIfDue())
                    .map(Supplier::get)
                    .ifPresent(summary -> assertThat(summary.through()).isEqualTo(sequence));
        }
        assertThat(contentOf(worker.rows())).isEqualTo(expected);
    }

    @Test
    void aCheckpointLeavesHeldCommitsUnappliedOnlyAtALevelThatReadsThem() {
        var random = new Random(4);
        var standby = new CommittedTracks();
        for (int step = 0; step < 400; step++) {
            standby.add(nextCommit(random, NONE));
        }
        Map<Long, Kept> then = Map.copyOf(expected);
        Consumer<ByteWriter> late = standby.capture(Levels.FOURTH);

        assertThat(checkpoint(standby, Levels.FOURTH).has(StateFormat.UNAPPLIED))
                .isTrue();
        assertThat(checkpoint(standby, Levels.THIRD).has(StateFormat.UNAPPLIED)).isFalse();

        // The blocks that hold those commits would be used again by now.
        for (int step = 0; step < 2_000; step++) {
            standby.add(nextCommit(random, NONE));
        }
        assertThat(contentOf(restoredFrom(sectionsOf(late)))).isEqualTo(then);
    }

    private static Sections checkpoint(CommittedTracks tracks, int level) {
        return sectionsOf(tracks.capture(level));
    }

    private static Sections sectionsOf(Consumer<ByteWriter> captured) {
        return Sections.read("a checkpoint", new ByteReader(ByteWriter.bytesOf(captured)), StateFormat.UNAPPLIED);
    }

    private static TrackRows restoredFrom(Sections checkpoint) {
        var restored = new CommittedTracks();
        restored.restore(checkpoint);
        return restored.rows();
    }

    private static Map<Long, Kept> contentOf(TrackRows rows) {
        var found = new HashMap<Long, Kept>();
        for (int row = 0; row < rows.size(); row++) {
            found.put(
                    rows.id(row),
                    new Kept(
                            rows.version(row),
                            Arrays.toString(rows.trackerState(row).getRest()),
                            Arrays.toString(rows.notes(row))));
        }
        return found;
    }

    /** Tracks are born, end, leave and come back. Tracker states grow and shrink, and few rows have notes. */
    private Commit nextCommit(Random random, ByteBuffer summaryPiece) {
        var rows = new TrackRows();
        var released = new ArrayList<Long>();
        sequence++;
        for (int place = 0; place < ids.length; place += random.nextInt(1, 4)) {
            ids[place] = ids[place] == 0 ? ++births : ids[place];
            int row = rows.add(ids[place]);
            Kept before = expected.getOrDefault(ids[place], new Kept(0, "", "null"));
            byte[] trackerState = before.version() == 0 || random.nextInt(4) == 0 ? anyBytes(random, 1) : new byte[0];
            rows.setTrackerState(row, new ByteWriter().putBytes(trackerState, trackerState.length));
            if (random.nextInt(15) == 0) {
                rows.setNotes(row, anyBytes(random, 0));
            }
            expected.put(
                    ids[place],
                    new Kept(
                            sequence,
                            trackerState.length == 0 ? before.trackerState() : Arrays.toString(trackerState),
                            rows.notes(row) == null ? before.notes() : Arrays.toString(rows.notes(row))));
            int fate = random.nextInt(40);
            rows.setHead(row, sequence, fate == 0 ? Status.ENDED : Status.LIVE, Kind.VESSEL, 0);
            if (fate == 0) {
                expected.remove(ids[place]);
                ids[place] = 0;
            } else if (fate == 1) {
                expected.remove(ids[place]);
                released.add(ids[place]);
            }
        }
        return commitOf(rows, released, summaryPiece);
    }

    private Commit commitOf(TrackRows rows, List<Long> released, ByteBuffer summaryPiece) {
        return new Commit(
                0,
                sequence - 1,
                new LogPosition(sequence, sequence),
                1,
                25 * sequence,
                ShardCounters.ZERO,
                PackedRows.of(rows),
                released.stream().mapToLong(Long::longValue).toArray(),
                NONE,
                NONE,
                NONE,
                summaryPiece,
                NONE,
                NONE,
                Commit.VERSION,
                NONE);
    }

    private static byte[] anyBytes(Random random, int least) {
        byte[] bytes = new byte[least + random.nextInt(2) * random.nextInt(300)];
        random.nextBytes(bytes);
        return bytes;
    }
}
