package harborwatch.stream.worker;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.ByteWriter;
import harborwatch.model.CellSet;
import harborwatch.model.Cells;
import harborwatch.model.Kind;
import harborwatch.model.ObservationCodec;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.model.Verdict;
import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.commit.Transfer;
import harborwatch.stream.log.ReplicatedLog;
import harborwatch.stream.message.Message.Delivery;
import harborwatch.tracking.Handoff;
import harborwatch.tracking.Step;
import harborwatch.tracking.Tracking;
import harborwatch.tracking.pipeline.Tracker;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuarantineTest {
    private static final long POISON = 777;

    /** Sees each call of the real tracker, by its name and each argument, and may throw. */
    private BiConsumer<String, Object> bug = (call, argument) -> {
        if (call.equals("observe")
                && argument instanceof Observations rows
                && IntStream.range(0, rows.size()).anyMatch(row -> rows.seq[row] % 1_000 == POISON)) {
            throw new ArithmeticException("planted");
        }
    };

    private int bytesPerRow;
    private boolean failsInALaterStep;
    private int stepsSinceTakeover;
    private final ShardRig rig = new ShardRig((territory, ids) -> faulty(new Tracker(territory, ids)));

    @Test
    void aPoisonousRowIsRefusedAndTheOthersAreAppliedOnce() {
        rig.replica.onLeader(1);
        rig.submit(1, rig.reports("ais", 0, 100, 0));
        rig.tick();
        rig.submit(2, rig.reports("radar", 700, 100, 0));
        rig.submit(3, rig.reports("ais", 100, 100, 0));
        rig.tick();

        List<Verdict> verdicts = rig.verdicts(1, 2, 100);
        assertThat(verdicts.get(77)).isEqualTo(Verdict.INVALID);
        assertThat(verdicts).filteredOn(Verdict.SAVED::equals).hasSize(99);
        assertThat(rig.verdicts(1, 1, 100)).containsOnly(Verdict.SAVED);
        assertThat(rig.verdicts(1, 3, 100)).containsOnly(Verdict.SAVED);
        assertThat(rig.appliedObservations()).isEqualTo(299);
        assertThat(rig.resigned).isEmpty();
    }

    @Test
    void aSensorThatOffendsAgainIsBarredForAMinute() {
        rig.replica.onLeader(1);
        for (int request = 1; request <= 2; request++) {
            rig.submit(request, rig.reports("radar", request * 1_000L + POISON, 1, 0));
            assertThat(rig.verdicts(1, request, 1)).containsOnly(Verdict.INVALID);
        }
        rig.submit(3, rig.reports("radar", 1, 1, 0));
        rig.submit(4, rig.reports("ais", 1, 1, 0));
        assertThat(rig.verdicts(1, 3, 1)).containsOnly(Verdict.INVALID);
        assertThat(rig.verdicts(1, 4, 1)).containsOnly(Verdict.SAVED);

        rig.nowMs += 61_000;
        rig.commitAppended(1);
        rig.submit(5, rig.reports("radar", 1, 1, 0));
        assertThat(rig.verdicts(1, 5, 1)).containsOnly(Verdict.SAVED);
    }

    @Test
    void aTransferThatCannotBeReadDoesNotHoldUpTheNext() {
        rig.replica.onLeader(1);
        byte[] garbled = new Cargo.Tracks(
                        new Handoff(new TrackRows(), new byte[] {Handoff.BARE_FORMAT}), ShardCounters.ZERO)
                .encode();
        rig.replica.receive(new Delivery(1, 0, new Transfer(0, 5, garbled)));
        rig.submit(1, rig.reports("ais", 0, 10, 0));

        assertThat(rig.verdicts(1, 1, 10)).containsOnly(Verdict.SAVED);
        assertThat(rig.replica.snapshot().received().get(1)).isEqualTo(5);
        assertThat(rig.evidence).containsEntry("transfer-1-to-0-5", garbled);
    }

    @Test
    void aTransferThatTheTrackerFailsOnLosesNoObservationAndNoTrackGoesInSilence() {
        var tracks = new TrackRows();
        tracks.setHead(tracks.add(4_097), 12, Status.LIVE, Kind.VESSEL, 0);
        List<Delivery> sent = List.of(
                forwarding(5, new TrackRows(), rig.reports("radar", 0, 3, 0)),
                forwarding(6, tracks, rig.reports("radar", POISON, 4, 0)),
                forwarding(7, new TrackRows(), rig.reports("radar", 10, 2, 0)));
        bug = (_, argument) -> {
            if (argument instanceof Handoff handoff
                    && handoff.forwarded().size() > 0
                    && handoff.forwarded().seq[0] == POISON) {
                throw new ArithmeticException("planted");
            }
        };
        rig.replica.onLeader(1);
        for (int request = 1; request <= 3; request++) {
            sent.forEach(rig.replica::receive);
            rig.submit(request, rig.reports("ais", 100L * request, 10, 0));
            assertThat(rig.verdicts(1, request, 10)).containsOnly(Verdict.SAVED);
        }

        assertThat(rig.replica.snapshot().received().get(1)).isEqualTo(7);
        assertThat(rig.appliedObservations()).isEqualTo(30 + 3 + 4 + 2);
        assertThat(rig.commits)
                .filteredOn(commit -> commit.lineage().size() == 4)
                .singleElement()
                .satisfies(commit -> {
                    TrackRows rows = commit.tracks();
                    // The track has no tracker state, so the tracker fails on it too. The three other observations are
                    // tracked.
                    int sentTrack = rows.size() - 2;
                    assertThat(IntStream.range(0, rows.size()).filter(row -> rows.status(row) == Status.ENDED))
                            .containsExactly(sentTrack, sentTrack + 1);
                    assertThat(rows.id(sentTrack)).isEqualTo(4_097);
                    assertThat(rows.version(sentTrack)).isEqualTo(13);
                    assertThat(commit.lineage().seq(3)).isEqualTo(POISON);
                    assertThat(commit.observations().hasRemaining()).isTrue();
                });
        assertThat(rig.evidence).containsOnlyKeys("transfer-1-to-0-6");
    }

    @Test
    void cellsAreAdoptedAlthoughTheTrackerFailsOnTheirComing() {
        Observations saved = rig.reports("radar", 0, 1, 0);
        var ids = new IdSet();
        long cell = Cells.parent(Cells.leafAt(saved.latE7[0], saved.lonE7[0]), 9);
        ids.add(new IdSet.Group(cell, IdSet.Group.sliceOf(saved.time[0]), "radar"), 0, IdSet.fingerprint(saved, 0));
        long releasedAt = rig.nowMs + 1_000;
        bug = (call, argument) -> {
            if (call.equals("finishStep") && argument.equals(releasedAt) && rig.commits.isEmpty()) {
                throw new ArithmeticException("planted");
            }
        };
        rig.replica.onLeader(1);
        rig.replica.receive(new Delivery(
                1,
                0,
                new Transfer(
                        0,
                        5,
                        new Cargo.Cell(CellSet.of(cell), ids, releasedAt, List.of(), ShardCounters.ZERO).encode())));
        rig.submit(1, saved);

        assertThat(rig.verdicts(1, 1, 1)).containsOnly(Verdict.SAVED);
        assertThat(rig.appliedObservations()).isZero();
        assertThat(rig.commits.getFirst().logTime()).isEqualTo(releasedAt);
        assertThat(rig.evidence).containsOnlyKeys("transfer-1-to-0-5");
    }

    /** As a tracker would make it, for a handoff whose tracks need no notes. */
    private static Delivery forwarding(long number, TrackRows tracks, Observations reports) {
        var detail = new ByteWriter().putByte(1);
        ObservationCodec.write(detail, reports);
        var cargo = new Cargo.Tracks(
                new Handoff(tracks, detail.putBlob(new byte[reports.size()]).toBytes()), ShardCounters.ZERO);
        return new Delivery(1, number == 5 ? 0 : number - 1, new Transfer(0, number, cargo.encode()));
    }

    @Test
    void tracksThatNoTrackerCanRestoreAreEnded() {
        rig.replica.onLeader(1);
        rig.submit(1, rig.reports("ais", 0, 10, 0));
        rig.verdicts(1, 1, 10);
        bug = (_, argument) -> {
            if (argument instanceof TrackRows rows && rows.size() > 0) {
                throw new IllegalStateException("planted");
            }
        };
        rig.replica.onLeader(2);
        rig.submit(2, rig.reports("ais", 10, 5, 0));

        assertThat(rig.verdicts(2, 2, 5)).containsOnly(Verdict.SAVED);
        assertThat(rig.replica.snapshot().tracks().size()).isEqualTo(5);
        assertThat(rig.commits)
                .anyMatch(commit ->
                        commit.tracks().size() == 10 && commit.tracks().status(9) == Status.ENDED);
    }

    @ParameterizedTest(name = "first read in a later step: {0}")
    @ValueSource(booleans = {false, true})
    void oneTrackThatNoTrackerCanRestoreEndsAlone(boolean isReadLater) {
        rig.replica.onLeader(1);
        rig.submit(1, rig.reports("ais", 0, 100, 0));
        rig.verdicts(1, 1, 100);
        long faulty = rig.replica.snapshot().tracks().id(37);
        failsInALaterStep = isReadLater;
        bug = (call, argument) -> {
            failsInALaterStep &= !call.equals("restore");
            if (argument instanceof TrackRows rows
                    && !(isReadLater && call.equals("takeOver"))
                    && IntStream.range(0, rows.size()).anyMatch(row -> rows.id(row) == faulty)) {
                throw new IllegalStateException("planted");
            }
        };
        rig.replica.onLeader(2);
        rig.submit(2, rig.reports("ais", 100, 1, 0));

        assertThat(rig.verdicts(2, 2, 1)).containsOnly(Verdict.SAVED);
        rig.submit(3, rig.reports("ais", 101, 1, 0));
        assertThat(rig.verdicts(2, 3, 1)).containsOnly(Verdict.SAVED);
        assertThat(rig.commits.stream()
                        .map(Commit::tracks)
                        .flatMap(rows -> IntStream.range(0, rows.size())
                                .filter(row -> rows.status(row) == Status.ENDED)
                                .mapToObj(rows::id)))
                .containsExactly(faulty);
    }

    @Test
    void aRecordOverTheLimitIsCutBeforeItIsAppended() {
        bytesPerRow = 9 << 20;
        rig.replica.onLeader(1);
        rig.submit(1, rig.reports("ais", 0, 4, 0));

        assertThat(rig.verdicts(1, 1, 4))
                .containsExactly(Verdict.SAVED, Verdict.SAVED, Verdict.SAVED, Verdict.OVERLOAD);
        assertThat(rig.commits).allMatch(commit -> commit.entry().remaining() <= ReplicatedLog.MAX_ENTRY_BYTES);
    }

    @Test
    void aNewWorkerSpreadsAFloodOfPlotsOverSeveralRecords() {
        rig.replica.onLeader(1);
        for (int request = 0; request < 40; request++) {
            var plots = new Observations();
            for (int seq = request * 10_000; plots.size() < 10_000; seq++) {
                plots.add("feed", seq * 1_000L, rig.nowMs - 10_000, seq % 700 * 400_000, seq / 700 * 500_000);
            }
            rig.submit(request, plots);
            rig.verdicts(1, request, 10_000);
        }
        assertThat(rig.replica.snapshot().tracks().size()).isEqualTo(400_000);
        rig.nowMs += 4_000;
        rig.replica.onLeader(2);
        rig.submit(99, rig.reports("ais", 0, 1, 0));

        assertThat(rig.verdicts(2, 99, 1)).containsOnly(Verdict.SAVED);
        assertThat(rig.commits).allMatch(commit -> commit.entry().remaining() <= ReplicatedLog.MAX_ENTRY_BYTES);
    }

    private Tracking faulty(Tracking real) {
        return (Tracking) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Tracking.class}, (_, method, arguments) -> {
                    for (Object argument : Objects.requireNonNullElse(arguments, new Object[0])) {
                        bug.accept(method.getName(), argument instanceof TrackTable table ? table.rows() : argument);
                    }
                    if (failsInALaterStep && method.getName().equals("finishStep") && stepsSinceTakeover++ > 0) {
                        throw new IllegalStateException("planted");
                    }
                    try {
                        Object result = method.invoke(real, arguments);
                        return result instanceof Step step && bytesPerRow > 0 ? padded(step) : result;
                    } catch (java.lang.reflect.InvocationTargetException failure) {
                        throw failure.getCause();
                    }
                });
    }

    private Step padded(Step step) {
        step.handoffs()
                .put(1, new Handoff(new TrackRows(), new byte[step.lineage().size() * bytesPerRow]));
        return step;
    }
}
