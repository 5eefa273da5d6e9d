package harborwatch.stream.worker;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.CellSet;
import harborwatch.model.Cells;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.Succession;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import harborwatch.model.TrackRows;
import harborwatch.model.Verdict;
import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.commit.Transfer;
import harborwatch.stream.message.Message.Delivery;
import harborwatch.stream.message.Message.Receipt;
import harborwatch.stream.shard.TableKeeper;
import harborwatch.tracking.Handoff;
import harborwatch.tracking.pipeline.Tracker;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The cluster simulation follows rows through handoffs, moves and faults. These are the cases that it does not reach. */
final class TablesTest {
    private static final int TABLE = 100;
    private static final long PLACE = Cells.leafAt(0, 0);
    private static final byte[] PAYLOAD = {7};

    private TableKeeper keeper = TableKeeper.NONE;
    private final ShardRig rig =
            new ShardRig(Tracker::new, (tables, step, logTime) -> keeper.step(tables, step, logTime));

    @Test
    void aRowFollowsAChainOfSuccessorsAndStaysInTheLastPlaceIfNoneIsHere() {
        var tables = new Tables(List.of(onTrack(1, 11), onTrack(2, 12), onTrack(3, 13), onTrack(4, 14)));
        var changes = new TrackRows();
        add(changes, 11, Status.ENDED, 0);
        add(changes, 21, Status.MERGED, 31);
        add(changes, 31, Status.LIVE, 0);
        add(changes, 12, Status.MERGED, 99);
        add(changes, 13, Status.MERGED, 23);
        add(changes, 23, Status.MERGED, 13);

        tables.follow(changes, List.of(new Succession(11, 21)));

        assertThat(tables.rows()).containsExactly(onTrack(1, 31), inCell(2), inCell(3), onTrack(4, 14));
        assertThat(tables.moved()).containsExactly(onTrack(1, 11), onTrack(2, 12), onTrack(3, 13));
    }

    @Test
    void rowsThatOneRecordHadNoRoomForFollowTheirTracksUnderTheNextWorker() {
        var committed = new TreeMap<TableRow.Key, TableRow>();
        var changes = new TrackRows();
        for (int track = 1; track <= 6; track++) {
            TableRow heavy = onTrack(track, track).with(new byte[1 << 20]);
            committed.put(heavy.key(), heavy);
            add(changes, track, Status.MERGED, 10 + track);
            add(changes, 10 + track, Status.LIVE, 0);
        }
        var first = new Tables(committed.values());
        first.follow(changes, List.of());
        first.takeChanges().applyTo(committed);
        assertThat(committed.values()).extracting(TableRow::track).containsExactly(11L, 12L, 13L, 14L, 5L, 6L);

        var next = new Tables(committed.values());
        next.followOn(0, track -> track == 5 ? 15 : track == 6 ? 0 : track);
        assertThat(next.moved()).extracting(TableRow::track).containsExactly(5L, 6L);
        next.takeChanges().applyTo(committed);
        assertThat(committed.values()).extracting(TableRow::track).containsExactly(11L, 12L, 13L, 14L, 15L, 0L);
    }

    @Test
    void aRowOutlivesATrackThatTheTrackerFailsOn() {
        var withoutTrackerState = new TrackRows();
        add(withoutTrackerState, 4_097, Status.LIVE, 0);
        rig.replica.onLeader(1);
        deliver(5, withoutTrackerState, onTrack(1, 4_097));
        serve(1, 1);

        assertThat(rig.replica.snapshot().tables()).containsExactly(inCell(1));
    }

    @Test
    void aRowThatArrivesUnderATakenKeyGoesToTheKeeper() {
        keeper = (tables, _, _) ->
                tables.collided().forEach(row -> tables.put(inCell(2).with(row.payload())));
        rig.replica.onLeader(1);
        deliver(5, new TrackRows(), inCell(1), inCell(1).with(new byte[] {8}));
        serve(1, 1);

        assertThat(rig.replica.snapshot().tables())
                .containsExactly(inCell(1), inCell(2).with(new byte[] {8}));
    }

    @Test
    void aRowThatItsKeeperFailsOnIsKeptAndCostsNoTrackAndNoOtherRow() {
        rig.replica.onLeader(1);
        serve(1, 1);
        keeper = (tables, _, _) -> {
            if (tables.get(inCell(2).key()) != null) {
                throw new ArithmeticException("planted");
            }
            List.copyOf(tables.rows(TABLE)).forEach(row -> tables.put(row.with(new byte[] {9})));
        };
        deliver(5, new TrackRows(), inCell(1), inCell(2), inCell(3));
        serve(1, 2);
        serve(1, 3);
        rig.replica.onLeader(2);
        serve(2, 4);

        assertThat(rig.replica.snapshot().received().get(1)).isEqualTo(5);
        assertThat(rig.replica.snapshot().tracks().size()).isEqualTo(4);
        assertThat(rig.replica.snapshot().tables())
                .containsExactly(
                        inCell(1).with(new byte[] {9}), inCell(2), inCell(3).with(new byte[] {9}));
        assertThat(rig.evidence).containsKey("rows-0");
    }

    @Test
    void cellsWhoseTracksHaveMoreRowsThanARecordHoldsMoveInSlices() {
        assertThat(tracksLeftAfterAMove(40, 1)).isZero();
    }

    @Test
    void soDoesOneTrackThatHasThemAll() {
        assertThat(tracksLeftAfterAMove(1, 40)).isZero();
        assertThat(rig.replica.snapshot().tables()).isEmpty();
        assertThat(rig.commits.stream()
                        .flatMap(commit -> commit.ledger().transfers().stream())
                        .mapToInt(sent -> Cargo.decode(sent.cargo()) instanceof Cargo.Tracks cargo
                                ? cargo.rows().size()
                                : 0)
                        .sum())
                .isEqualTo(40);
    }

    @Test
    void theNextWorkerSendsOnTheRowsThatATrackHasLeftBehind() {
        var tables = new Tables(List.of(onTrack(1, 11)));
        tables.sendAfter(11, 0, 3);
        var committed = new ArrayList<>(tables.takeChanges().puts());
        // As if the record had had no room for its new anchor.
        committed.replaceAll(row -> row.key().table() == TABLE ? onTrack(1, 11) : row);

        var next = new Tables(committed);
        next.followOn(0, _ -> 0);
        next.put(onTrack(2, 11));

        assertThat(next.rows(TABLE)).extracting(TableRow::shard).containsExactly(3, 3);
    }

    private int tracksLeftAfterAMove(int tracks, int mebibytesEach) {
        rig.replica.onLeader(1);
        IntStream.rangeClosed(1, tracks).forEach(request -> serve(1, request));
        TrackRows all = rig.replica.snapshot().tracks();
        var payload = new byte[1 << 20];
        keeper = (tables, _, _) -> {
            int next = tables.rows(TABLE).size();
            if (next < tracks * mebibytesEach) {
                tables.put(onTrack(next, all.id(next % tracks)).with(payload));
            }
        };
        runAndConfirmTransfers(100);
        keeper = TableKeeper.NONE;
        long cell = Cells.parent(Cells.leafAt(all.latE7(0), all.lonE7(0)), 0);
        assertThat(rig.replica.moveCells(CellSet.of(cell), 1)).isTrue();
        runAndConfirmTransfers(240);
        return tracks
                - rig.commits.stream()
                        .mapToInt(commit -> commit.released().length)
                        .sum();
    }

    private void runAndConfirmTransfers(int ticks) {
        for (int tick = 0; tick < ticks; tick++) {
            rig.tick();
            rig.commitAppended(1);
            rig.commits
                    .getLast()
                    .ledger()
                    .transfers()
                    .forEach(sent -> rig.replica.receive(new Receipt(0, 1, sent.number())));
        }
    }

    private void serve(long term, int request) {
        rig.submit(request, rig.reports("ais", request, 1, 0));
        assertThat(rig.verdicts(term, request, 1)).containsOnly(Verdict.SAVED);
    }

    private void deliver(long number, TrackRows tracks, TableRow... rows) {
        var cargo = new Cargo.Tracks(Handoff.bare(tracks, new Observations()), ShardCounters.ZERO, List.of(rows));
        rig.replica.receive(new Delivery(1, 0, new Transfer(0, number, cargo.encode())));
    }

    private static void add(TrackRows rows, long id, Status status, long survivor) {
        int row = rows.add(id);
        rows.setHead(row, 1, status, Kind.VESSEL, 0);
        rows.setMergedInto(row, survivor);
    }

    private static TableRow onTrack(long key, long track) {
        return TableRow.onTrack(new TableRow.Key(TABLE, key, 0), track, PAYLOAD);
    }

    private static TableRow inCell(long key) {
        return TableRow.inCell(new TableRow.Key(TABLE, key, 0), PLACE, PAYLOAD);
    }
}
