package harborwatch.checker.promise;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Bbox;
import harborwatch.model.Kind;
import harborwatch.model.Lineage;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.UpdateFrame.Updates;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants each kind of fault in a short record, and expects that fault and no other. */
class JudgeTest {
    private static final long START_MS = 1_800_000_000_000L;
    private static final String SENSOR = "radar-01";
    private static final long TRACK = 0x7f3a;

    private final Judge judge = new Judge(START_MS, Bbox.ofDegrees(-1, -1, 1, 1));
    private final Tally tally = new Tally();
    private final Witness first = judge.addWitness("first");
    private final Witness second = judge.addWitness("second");
    private long nowMs = START_MS + 1_000;

    @Test
    void acceptsRepeatsTrueRefusalsAndEitherEndOfAnUnknownOutcome() {
        Observations saved = send(1, 0, Verdict.SAVED);
        send(2, 31_000, Verdict.LATE);
        send(3, -6_000, Verdict.FUTURE);
        send(4, 0, Verdict.OVERLOAD);
        send(5, 0, null);
        send(6, 0, null);
        assertThat(judge.allSavedAreSeen()).isFalse();
        toBoth(update(TRACK, 1, Status.LIVE, 1, 1, 5));
        nowMs += 40_000;
        resend(saved, Verdict.SAVED);
        nowMs += 21_000;
        resend(saved, Verdict.LATE);

        assertThat(judge.allSavedAreSeen()).isTrue();
        assertThat(verdict()).isEmpty();
    }

    @Test
    void catchesALostObservationAlsoLongBeforeTheEnd() {
        send(1, 0, Verdict.SAVED);
        judge.tidy(nowMs + 200_000);

        assertThat(verdict()).containsExactly(Breach.LOST);
    }

    @Test
    void keepsAnAccountOpenUntilItsAnswerHasCome() {
        var rows = new Observations();
        rows.add(SENSOR, 1, nowMs, 0, 0);
        judge.sent(rows, nowMs, tally);
        toBoth(update(TRACK, 1, Status.LIVE, 1, 1));
        judge.tidy(nowMs + 105_000);
        judge.answered(rows, _ -> Verdict.SAVED, nowMs, nowMs + 107_000, tally);

        assertThat(verdict()).isEmpty();
    }

    @Test
    void callsAnObservationThatIsListedMinutesLaterLateAndNotLost() {
        send(1, 0, Verdict.SAVED);
        nowMs += 105_000;
        judge.tidy(nowMs);
        toBoth(update(TRACK, 1, Status.LIVE, 1, 1));

        assertThat(verdict()).containsExactlyInAnyOrder(Breach.TOO_SLOW, Breach.OVERDUE);
    }

    @ParameterizedTest(name = "listed after {0} s, of which the checker stalled for {1}")
    @CsvSource({"1800,0,true", "101,0,true", "99,0,false", "107,103,false", "1800,103,true"})
    void catchesOneObservationOfAThousandThatIsMinutesLate(int lateS, int stalledS, boolean isCaught) {
        long sentMs = nowMs;
        send(0, 0, Verdict.SAVED);
        for (int seq = 1; seq <= 1_000; seq++) {
            send(seq, 0, Verdict.SAVED);
            toBoth(update(TRACK, seq, Status.LIVE, 1, seq));
        }
        nowMs += lateS * 1_000L;
        judge.tidy(nowMs);
        toBoth(update(TRACK + 1, 1, Status.LIVE, 1, 0));
        judge.stalled(sentMs, sentMs + stalledS * 1_000L);

        assertThat(verdict()).isEqualTo(isCaught ? Set.of(Breach.OVERDUE) : Set.of());
    }

    @ParameterizedTest(name = "excused after {0} s, of which the checker stalled for {1}")
    @CsvSource({"200,0,true", "101,0,true", "60,0,false", "160,103,false"})
    void catchesAStreamThatSkippedAnObservationLongBeforeItLostItsPlace(int afterS, int stalledS, boolean isCaught) {
        long sentMs = nowMs;
        send(0, 0, Verdict.SAVED);
        to(first, update(TRACK + 1, 1, Status.LIVE, 1, 0));
        for (int seq = 1; seq <= afterS; seq++) {
            nowMs += 1_000;
            send(seq, 0, Verdict.SAVED);
            toBoth(update(TRACK, seq, Status.LIVE, 1, seq));
            judge.tidy(nowMs);
        }
        judge.excuse(second, nowMs);
        judge.stalled(sentMs, sentMs + stalledS * 1_000L);

        assertThat(verdict()).isEqualTo(isCaught ? Set.of(Breach.STREAMS_DIFFER) : Set.of());
    }

    @Test
    void catchesALostObservationWhoseAnswerCameLate() {
        var rows = new Observations();
        rows.add(SENSOR, 1, nowMs, 0, 0);
        judge.sent(rows, nowMs, tally);
        judge.tidy(nowMs + 105_000);
        judge.answered(rows, _ -> Verdict.SAVED, nowMs, nowMs + 107_000, tally);

        assertThat(verdict()).containsExactly(Breach.LOST);
    }

    @Test
    void catchesAnObservationAppliedTwice() {
        send(1, 0, Verdict.SAVED);
        toBoth(update(TRACK, 1, Status.LIVE, 1, 1));
        toBoth(update(TRACK + 1, 1, Status.LIVE, 1, 1));

        assertThat(verdict()).containsExactly(Breach.APPLIED_TWICE);
    }

    @Test
    void catchesAnObservationAppliedAgainAfterItsAccountIsClosed() {
        send(1, 0, Verdict.SAVED);
        toBoth(update(TRACK, 1, Status.LIVE, 1, 1));
        nowMs += 200_000;
        judge.tidy(nowMs);
        toBoth(update(TRACK, 2, Status.LIVE, 1, 1));

        assertThat(verdict()).containsExactly(Breach.INVENTED);
    }

    @Test
    void catchesARefusedObservationThatIsApplied() {
        send(1, 0, Verdict.OVERLOAD);
        toBoth(update(TRACK, 1, Status.LIVE, 1, 1));

        assertThat(verdict()).containsExactly(Breach.REFUSED_YET_APPLIED);
    }

    @Test
    void catchesATimelyReportCalledLate() {
        send(1, 20_000, Verdict.LATE);

        assertThat(verdict()).containsExactly(Breach.FALSE_REFUSAL);
    }

    @Test
    void catchesATimelyReportCalledFuture() {
        send(1, 0, Verdict.FUTURE);

        assertThat(verdict()).containsExactly(Breach.FALSE_REFUSAL);
    }

    @Test
    void catchesARepeatCalledLateWithinItsMinute() {
        Observations saved = send(1, 0, Verdict.SAVED);
        toBoth(update(TRACK, 1, Status.LIVE, 1, 1));
        nowMs += 45_000;
        resend(saved, Verdict.LATE);

        assertThat(verdict()).containsExactly(Breach.FALSE_REFUSAL);
    }

    @Test
    void catchesALateReportThatIsSaved() {
        send(1, 40_000, Verdict.SAVED);
        toBoth(update(TRACK, 1, Status.LIVE, 1, 1));

        assertThat(verdict()).containsExactly(Breach.WRONGLY_SAVED);
    }

    @Test
    void catchesAnUpdateThatOnlyOneStreamHas() {
        send(1, 0, null);
        to(first, update(TRACK, 1, Status.LIVE, 1, 1));

        assertThat(verdict()).containsExactly(Breach.STREAMS_DIFFER);
    }

    @Test
    void excusesAStreamThatLostItsPlace() {
        send(1, 0, Verdict.SAVED);
        to(first, update(TRACK, 1, Status.LIVE, 1, 1));
        judge.excuse(second, nowMs + 1);

        assertThat(judge.allSavedAreSeen()).isTrue();
        assertThat(verdict()).isEmpty();
    }

    @Test
    void catchesOneObservationOnDifferentTracksInTwoStreams() {
        send(1, 0, Verdict.SAVED);
        to(first, update(TRACK, 1, Status.LIVE, 1, 1));
        to(second, update(TRACK + 1, 1, Status.LIVE, 1, 1));

        assertThat(verdict()).containsExactly(Breach.STREAMS_DIFFER);
    }

    @Test
    void catchesOneVersionFromTwoWorkers() {
        to(first, update(TRACK, 1, Status.LIVE, 1));
        to(second, update(TRACK, 1, Status.LIVE, 2));

        assertThat(verdict()).containsExactly(Breach.STREAMS_DIFFER);
    }

    @ParameterizedTest(name = "committed in epoch {0}")
    @CsvSource({"1,false", "2,true"})
    void judgesAnUpdateThatOneStreamHeldBackByTheEpochThatCommittedIt(long committedEpoch, boolean isCaught) {
        Updates timely = update(TRACK, 1, Status.LIVE, 1);
        to(first, timely);
        to(second, new Updates(0, 3, timely.tracks(), timely.lineage(), committedEpoch));

        assertThat(verdict()).isEqualTo(isCaught ? Set.of(Breach.STREAMS_DIFFER) : Set.of());
    }

    @Test
    void catchesARepeatedVersion() {
        toBoth(update(TRACK, 5, Status.LIVE, 1));
        toBoth(update(TRACK, 5, Status.LIVE, 1));

        assertThat(verdict()).containsExactly(Breach.VERSION_NOT_HIGHER);
    }

    @Test
    void catchesAnUpdateAfterTheEnd() {
        toBoth(update(TRACK, 5, Status.ENDED, 1));
        toBoth(update(TRACK, 6, Status.LIVE, 1));

        assertThat(verdict()).containsExactly(Breach.UPDATE_AFTER_END);
    }

    @Test
    void catchesADeposedWorker() {
        toBoth(update(TRACK, 5, Status.LIVE, 7));
        toBoth(update(TRACK, 6, Status.LIVE, 6));

        assertThat(verdict()).containsExactly(Breach.EPOCH_WENT_DOWN);
    }

    @Test
    void catchesAReadOlderThanAStream() {
        toBoth(update(TRACK, 5, Status.LIVE, 1));
        read(Long2LongMaps.singleton(TRACK, 4));

        assertThat(verdict()).containsExactly(Breach.STALE_READ);
    }

    @Test
    void catchesAReadOlderThanAnotherRead() {
        read(Long2LongMaps.singleton(TRACK, 5));
        read(Long2LongMaps.singleton(TRACK, 4));

        assertThat(verdict()).containsExactly(Breach.STALE_READ);
    }

    @Test
    void catchesAReadThatShowsAnEndedTrack() {
        toBoth(update(TRACK, 5, Status.ENDED, 1));
        read(Long2LongMaps.singleton(TRACK, 4));

        assertThat(verdict()).containsExactly(Breach.STALE_READ);
    }

    @Test
    void catchesASnapshotThatLacksALiveTrack() {
        toBoth(update(TRACK, 5, Status.LIVE, 1));
        read(Long2LongMaps.EMPTY_MAP);

        assertThat(verdict()).containsExactly(Breach.STALE_READ);
    }

    @Test
    void catchesAViewThatLacksATrackUnlessItLeavesTheBox() {
        toBoth(update(TRACK, 5, Status.LIVE, 1));
        toBoth(update(TRACK + 1, 5, Status.LIVE, 1));
        judge.read("a view", judge.seenSoFar(), Long2LongMaps.EMPTY_MAP, Extent.HARBOR, nowMs);
        Updates leaving = update(TRACK + 1, 6, Status.LIVE, 1);
        leaving.tracks().setPosition(0, nowMs, 20_000_000, 0, 1, 0);
        toBoth(leaving);

        assertThat(judge.finish(_ -> true).toString()).contains("BROKEN, 1 times", "a view lacked live track 7f3a");
    }

    @Test
    void acceptsASnapshotThatIsAheadOfTheStreams() {
        toBoth(update(TRACK, 5, Status.LIVE, 1));
        read(Long2LongMaps.EMPTY_MAP);
        toBoth(update(TRACK, 6, Status.TENTATIVE, 1));

        assertThat(verdict()).isEmpty();
    }

    @Test
    void catchesASlowPictureAndMeasuresItsStall() {
        for (int seq = 1; seq <= 100; seq++) {
            send(seq, 0, Verdict.SAVED);
            nowMs += seq > 98 ? 4_000 : 100;
            toBoth(update(TRACK, seq, Status.LIVE, 1, seq));
        }

        assertThat(first.latency().during(_ -> true).getValueAtPercentile(50)).isEqualTo(100);
        assertThat(first.latency().longestStallMs(_ -> true)).isEqualTo(4_000);
        assertThat(judge.finish(elapsedS -> elapsedS < 10).breaches()).isEmpty();
        assertThat(verdict()).containsExactly(Breach.TOO_SLOW);
    }

    private Set<Breach> verdict() {
        return judge.finish(_ -> true).breaches();
    }

    private Observations send(long seq, long ageMs, @Nullable Verdict verdict) {
        var rows = new Observations();
        rows.add(SENSOR, seq, nowMs - ageMs, 0, 0);
        resend(rows, verdict);
        return rows;
    }

    private void resend(Observations rows, @Nullable Verdict verdict) {
        judge.sent(rows, nowMs, tally);
        judge.answered(rows, _ -> verdict, nowMs, nowMs + 50, tally);
    }

    private void read(Long2LongMap shown) {
        judge.read("a snapshot", judge.seenSoFar(), shown, Extent.WORLD, nowMs);
    }

    private void toBoth(Updates updates) {
        to(first, updates);
        to(second, updates);
    }

    private void to(Witness witness, Updates updates) {
        judge.checkOrder(witness, updates, nowMs);
        judge.checkLineage(witness, updates, nowMs);
    }

    private static Updates update(long track, long version, Status status, long epoch, long... applied) {
        var rows = new TrackRows();
        rows.setHead(rows.add(track), version, status, Kind.VESSEL, 0);
        var lineage = new Lineage();
        for (long seq : applied) {
            lineage.add(0, SENSOR, seq);
        }
        return new Updates(0, epoch, rows, lineage);
    }
}
