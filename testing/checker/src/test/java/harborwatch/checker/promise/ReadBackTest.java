package harborwatch.checker.promise;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Bbox;
import harborwatch.model.Kind;
import harborwatch.model.Lineage;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackedObservations;
import harborwatch.model.UpdateFrame.Updates;
import harborwatch.model.Verdict;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** Plants each way in which a store can be wrong. */
class ReadBackTest {
    private static final long START_MS = 1_800_000_000_000L;
    private static final int SENT = 1_000;
    private static final int REFUSED = 3;

    @Test
    void acceptsAStoreThatHasExactlyWhatWasSaved() {
        assertThat(verdict(SENT, ReadBackTest::savedOnce, _ -> {})).isEmpty();
        assertThat(verdict(SENT / 10, ReadBackTest::savedOnce, _ -> {})).isEmpty();
    }

    @Test
    void catchesOneLostOneTwiceAndOneRefused() {
        assertThat(verdict(SENT, row -> row == 700 ? 0 : savedOnce(row), _ -> {}))
                .containsExactly(Breach.NOT_STORED);
        assertThat(verdict(SENT, row -> row == 700 ? 2 : savedOnce(row), _ -> {}))
                .containsExactly(Breach.STORED_WRONG);
        assertThat(verdict(SENT, _ -> 1, _ -> {})).containsExactly(Breach.STORED_WRONG);
    }

    @Test
    void aSampleCatchesALostStretch() {
        assertThat(verdict(SENT / 10, row -> row > 600 && row < 900 ? 0 : savedOnce(row), _ -> {}))
                .containsExactly(Breach.NOT_STORED);
    }

    @Test
    void narrowSlicesCatchALostStretchAndBlameNothingElse() {
        assertThat(verdict(SENT / 10, 1_000, ReadBackTest::savedOnce, _ -> {})).isEmpty();
        assertThat(verdict(SENT / 10, 1_000, row -> row > 600 && row < 650 ? 0 : savedOnce(row), _ -> {}))
                .containsExactly(Breach.NOT_STORED);
    }

    @Test
    void catchesAChangeInAnyField() {
        List<Consumer<TrackedObservations>> changes = List.of(
                page -> page.rows().time[0]++,
                page -> page.rows().latE7[0]++,
                page -> page.rows().lonE7[0]++,
                page -> page.rows().errM[0] = 1,
                page -> page.rows().errMinorM[0] = 1,
                page -> page.rows().errAxisDeg[0] = 1,
                page -> page.rows().altM[0] = 1,
                page -> page.rows().errAltM[0] = 1,
                page -> page.rows().speedMps[0] = 1,
                page -> page.rows().courseDeg[0] = 1,
                page -> page.rows().scan[0]++,
                page -> page.rows().kind[0]++,
                page -> page.rows().condition[0]++,
                page -> page.rows().setIdentity(0, "uas:1"),
                page -> page.tracks().set(0, 8L));
        assertThat(changes)
                .allSatisfy(change -> assertThat(verdict(SENT, ReadBackTest::savedOnce, change))
                        .containsExactly(Breach.STORED_WRONG));
    }

    private static int savedOnce(int row) {
        return row == REFUSED ? 0 : 1;
    }

    private static Set<Breach> verdict(long limit, IntUnaryOperator copies, Consumer<TrackedObservations> change) {
        return verdict(limit, 20, copies, change);
    }

    private static Set<Breach> verdict(
            long limit, double rate, IntUnaryOperator copies, Consumer<TrackedObservations> change) {
        var judge = new Judge(START_MS, Bbox.WORLD);
        judge.readBack().limitTo(limit, rate);
        Witness witness = judge.addWitness("stream");
        var all = new Observations();
        for (int seq = 0; seq < SENT; seq++) {
            long nowMs = START_MS + 50L * seq;
            var one = new Observations();
            all.add(one, one.add("radar", seq, nowMs, 1, 2));
            Verdict verdict = seq == REFUSED ? Verdict.OVERLOAD : Verdict.SAVED;
            judge.sent(one, nowMs, new Tally());
            judge.answered(one, _ -> verdict, nowMs, nowMs, new Tally());
            if (seq != REFUSED) {
                var updates = new Updates(0, 1, new TrackRows(), new Lineage());
                updates.tracks().setHead(updates.tracks().add(7), seq + 1, Status.LIVE, Kind.VESSEL, 0);
                updates.lineage().add(0, "radar", seq);
                judge.checkLineage(witness, updates, nowMs);
            }
        }
        var page = new TrackedObservations();
        for (ReadBack.Span span : judge.readBack().spans()) {
            for (int row = 0; row < SENT; row++) {
                boolean inSpan = all.time[row] >= span.from() && all.time[row] <= span.to();
                for (int left = inSpan ? copies.applyAsInt(row) : 0; left > 0; left--) {
                    page.add(all, row, 7);
                }
            }
        }
        assertThat(page.size()).isBetween((int) limit / 4, (int) limit + 1);
        change.accept(page);
        judge.readBack().stored(page);
        judge.readBack().finishedReading(0);
        return judge.finish(_ -> true).breaches();
    }
}
