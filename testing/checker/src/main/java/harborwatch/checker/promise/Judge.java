package harborwatch.checker.promise;

import harborwatch.model.Bbox;
import harborwatch.model.Observations;
import harborwatch.model.UpdateFrame.Updates;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Holds a cluster to its promises, knowing only what clients sent and received. Tell it of events in the order in
 * which they happened, from one thread.
 */
public final class Judge {
    private static final long PROMISED_MS = 3_000;

    private final long startMs;
    private final Findings findings = new Findings();
    private final List<Witness> witnesses = new ArrayList<>();
    private final ReadBack readBack;
    private final ScreenWaits screens = new ScreenWaits();
    private final Ledger ledger;
    private final Versions versions;

    /** {@code harbor} is the box of the views, and its observations have their latency counted apart as well. */
    public Judge(long startMs, Bbox harbor) {
        this.startMs = startMs;
        readBack = new ReadBack(findings, startMs);
        ledger = new Ledger(witnesses, findings, readBack, screens, harbor, startMs);
        versions = new Versions(findings, harbor, startMs);
    }

    /** A time from the run's start, as it is shown. */
    public static String moment(long elapsedMs) {
        return String.format(Locale.ROOT, "%.2f s", elapsedMs / 1000.0);
    }

    /** Adds a stream's client, before anything is sent. The promise on latency is judged by the first. */
    public Witness addWitness(String name) {
        if (witnesses.size() == Witness.MOST) {
            throw new IllegalStateException("a judge hears " + Witness.MOST + " streams at most");
        }
        var witness = new Witness(witnesses.size(), name);
        witnesses.add(witness);
        return witness;
    }

    /** The rows are all from one sensor. */
    public void sent(Observations rows, long nowMs, Tally tally) {
        tally.sent(rows.size());
        ledger.sent(rows, nowMs);
    }

    /** A null verdict means that the outcome is unknown. */
    public void answered(
            Observations rows, IntFunction<@Nullable Verdict> verdicts, long sentMs, long nowMs, Tally tally) {
        tally.packetAnsweredAfter(nowMs - sentMs, rows.size());
        ledger.answered(rows, verdicts, sentMs, nowMs, tally);
    }

    public void checkOrder(Witness witness, Updates updates, long nowMs) {
        versions.published(witness, updates, nowMs);
    }

    public void checkLineage(Witness witness, Updates updates, long nowMs) {
        ledger.listed(witness, updates, nowMs);
    }

    /** The checker itself was held up, so this time counts toward no observation's deadline. */
    public void stalled(long fromMs, long toMs) {
        ledger.noteStall(fromMs, toMs);
    }

    /** The witness need not list what was sent in the 100 s before this time. */
    public void excuse(Witness witness, long untilMs) {
        ledger.excuse(witness, untilMs);
    }

    /** Call it before a read is asked for, and pass the result to {@link #read}. */
    public Long2LongMap seenSoFar() {
        return versions.seenSoFar();
    }

    /** {@code shown} holds the version of each track that a snapshot, or a view's first frame, gave as live. */
    public void read(String reader, Long2LongMap seenBefore, Long2LongMap shown, Extent extent, long nowMs) {
        versions.read(reader, seenBefore, shown, extent, nowMs);
    }

    /** Some tracks that have been live, each with the newest version seen. A read by id must give no older one. */
    public Long2LongMap pickTracks(int count) {
        return versions.pickTracks(count);
    }

    public ScreenWaits screens() {
        return screens;
    }

    /** {@code changes} has the id, the version before and the version now of each sampled track that changed. */
    public void shown(boolean isWholeCoast, long[] changes, int bytes, long nowMs) {
        screens.onFrame(isWholeCoast, changes, bytes, nowMs - startMs);
    }

    /** Records a breach that its observer could tell alone. */
    public void breach(Breach breach, String evidence, long nowMs) {
        findings.add(breach, () -> evidence + ", at " + moment(nowMs - startMs));
    }

    /** Judges and forgets what is old. Call it every few seconds. */
    public void tidy(long nowMs) {
        ledger.closeOldAccounts(nowMs);
        versions.forgetOld(nowMs);
        screens.countUpTo(nowMs - startMs);
    }

    public ReadBack readBack() {
        return readBack;
    }

    public boolean allSavedAreSeen() {
        return ledger.allSavedAreSeen();
    }

    public List<Witness> witnesses() {
        return List.copyOf(witnesses);
    }

    /** Judges all that is still open. {@code healthy} picks the seconds in which a majority of nodes was healthy. */
    public Findings finish(IntPredicate healthy) {
        ledger.closeAllAccounts();
        readBack.judge();
        screens.countUpTo(Long.MAX_VALUE);
        versions.judgeAbsencesBefore(Long.MAX_VALUE);
        Histogram latency = witnesses.getFirst().latency().during(healthy);
        if (latency.getValueAtPercentile(99) > PROMISED_MS) {
            findings.add(Breach.TOO_SLOW, () -> "p99 was " + latency.getValueAtPercentile(99) + " ms");
        }
        return findings;
    }
}
