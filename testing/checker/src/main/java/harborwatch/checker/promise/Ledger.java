package harborwatch.checker.promise;

import harborwatch.checker.SeqTable;
import harborwatch.model.Bbox;
import harborwatch.model.Lineage;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.model.UpdateFrame.Updates;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for every observation: sent, answered, and listed once on each stream. Each has one word.
 *
 * <pre>
 * bits 0..31   when it was first sent, from the run's start
 *      32..37  which witnesses have seen it
 *      38..41  flags
 *      42..43  attempts that have no answer yet
 *      44..63  a hash of the track that it went to
 * </pre>
 */
final class Ledger {
    /** The cluster's clock trails the true time, by a tick and a heartbeat or two. */
    private static final long CLOCK_TRAILS_MS = 2_000;

    private static final long CLOCK_LEADS_MS = 200;

    private static final long SENT_MS = 0xffff_ffffL;
    private static final int SEEN_SHIFT = 32;
    private static final long SEEN = ((1L << Witness.MOST) - 1) << SEEN_SHIFT;
    private static final long KNOWN = 1L << 38;
    private static final long SAVED = 1L << 39;
    private static final long IN_DOUBT = 1L << 40;
    private static final long IN_HARBOR = 1L << 41;
    private static final long ONE_UNANSWERED = 1L << 42;
    private static final long UNANSWERED = 3 * ONE_UNANSWERED;
    private static final long TRACK = -1L << 44;

    private final SeqTable words = new SeqTable();
    private final Deadlines deadlines = new Deadlines();
    private final Map<String, Long> lowestSeq = new HashMap<>();
    private final List<Witness> witnesses;
    private final Findings findings;
    private final ReadBack readBack;
    private final ScreenWaits screens;
    private final Bbox harbor;
    private final long startMs;
    private final long[] savedButUnseen = new long[Witness.MOST];

    Ledger(
            List<Witness> witnesses,
            Findings findings,
            ReadBack readBack,
            ScreenWaits screens,
            Bbox harbor,
            long startMs) {
        this.witnesses = witnesses;
        this.findings = findings;
        this.readBack = readBack;
        this.screens = screens;
        this.harbor = harbor;
        this.startMs = startMs;
    }

    void sent(Observations rows, long nowMs) {
        readBack.sent(rows);
        lowestSeq.merge(rows.sensor[0], rows.seq[0], Math::min);
        for (int row = 0; row < rows.size(); row++) {
            long word = words.get(rows.sensor[row], rows.seq[row]);
            if ((word & (SAVED | IN_DOUBT | UNANSWERED | SEEN)) == 0) {
                word = KNOWN | (nowMs - startMs) | (harbor.contains(rows.latE7[row], rows.lonE7[row]) ? IN_HARBOR : 0);
            }
            words.put(rows.sensor[row], rows.seq[row], word + ONE_UNANSWERED, nowMs);
        }
    }

    void answered(Observations rows, IntFunction<@Nullable Verdict> verdicts, long sentMs, long nowMs, Tally tally) {
        for (int row = 0; row < rows.size(); row++) {
            long word = words.get(rows.sensor[row], rows.seq[row]) - ONE_UNANSWERED;
            Verdict verdict = verdicts.apply(row);
            long ageAtSendMs = sentMs - rows.time[row];
            tally.answered(verdict, ageAtSendMs < Verdict.LATE_AFTER_MS - 1_000 && ageAtSendMs > -4_000);
            if (verdict == null) {
                word |= IN_DOUBT;
            } else if (!isFair(verdict, word, rows.time[row], sentMs, nowMs)) {
                reportUnfair(verdict, rows, row, word, nowMs);
            }
            if (verdict == Verdict.SAVED && (word & SAVED) == 0) {
                word |= SAVED;
                for (Witness witness : witnesses) {
                    savedButUnseen[witness.number] += (word & seenBy(witness)) == 0 && isOwed(witness, word) ? 1 : 0;
                }
            }
            words.put(rows.sensor[row], rows.seq[row], word, nowMs);
        }
    }

    void listed(Witness witness, Updates updates, long nowMs) {
        Lineage lineage = updates.lineage();
        long oldestSentMs = Long.MAX_VALUE;
        for (int entry = 0; entry < lineage.size(); entry++) {
            String sensor = lineage.sensor(entry);
            long seq = lineage.seq(entry);
            long track = updates.tracks().id(lineage.trackRow(entry));
            long word = words.get(sensor, seq);
            Breach breach = breachOfListing(witness, word, track);
            if (breach == null) {
                if ((word & SEEN) == 0) {
                    readBack.listed(sensor, seq, track);
                    screens.onApplied(track, updates.tracks().version(lineage.trackRow(entry)), word & SENT_MS);
                }
                words.put(sensor, seq, word | seenBy(witness) | hashOf(track), nowMs);
                savedButUnseen[witness.number] -= (word & SAVED) != 0 && isOwed(witness, word) ? 1 : 0;
                witness.latency().record(word & SENT_MS, nowMs - startMs, (word & IN_HARBOR) != 0);
                oldestSentMs = Math.min(oldestSentMs, word & SENT_MS);
                if (isOverdue(witness, word, nowMs)) {
                    noteMiss(Breach.OVERDUE, sensor, seq, word, "listed to " + witness.name(), nowMs);
                }
            } else if (word != 0 || isOurs(witness, sensor, seq)) {
                findings.add(
                        breach,
                        () -> "%s; listed under track %s by shard %d, epoch %d, to %s at %s"
                                .formatted(
                                        describe(sensor, seq, word),
                                        TrackRows.idText(track),
                                        updates.shard(),
                                        updates.epoch(),
                                        witness.name(),
                                        Judge.moment(nowMs - startMs)));
            }
        }
        if (oldestSentMs != Long.MAX_VALUE) {
            witness.latency().heardFrom(updates.shard(), oldestSentMs, nowMs - startMs);
        }
    }

    /** The witness has lost its place in the stream, and no longer owes what was sent until now. That does not explain what was overdue before. */
    void excuse(Witness witness, long nowMs) {
        words.forEach((sensor, seq, word) -> {
            if ((word & seenBy(witness)) == 0 && (word & (SAVED | SEEN)) != 0 && isOverdue(witness, word, nowMs)) {
                noteMiss(Breach.STREAMS_DIFFER, sensor, seq, word, "still not listed to " + witness.name(), nowMs);
            }
        });
        witness.accountableFromMs = Math.max(0, nowMs - startMs);
        savedButUnseen[witness.number] = 0;
    }

    void noteStall(long fromMs, long toMs) {
        deadlines.noteStall(fromMs - startMs, toMs - startMs);
    }

    boolean allSavedAreSeen() {
        return witnesses.stream().allMatch(witness -> savedButUnseen[witness.number] == 0);
    }

    void closeOldAccounts(long nowMs) {
        words.removeOlderThan(nowMs - Deadlines.LONGEST_WAIT_MS, this::isAwaited, this::close);
    }

    void closeAllAccounts() {
        words.removeOlderThan(Long.MAX_VALUE, this::close);
        deadlines.judge(findings);
    }

    private boolean isOverdue(Witness witness, long word, long nowMs) {
        return nowMs - startMs - (word & SENT_MS) > Deadlines.LONGEST_WAIT_MS && isOwed(witness, word);
    }

    private void noteMiss(Breach breach, String sensor, long seq, long word, String what, long nowMs) {
        deadlines.noteMiss(
                breach,
                word & SENT_MS,
                nowMs - startMs,
                () -> "%s; %s at %s".formatted(describe(sensor, seq, word), what, Judge.moment(nowMs - startMs)));
    }

    private boolean isFair(Verdict verdict, long word, long timeMs, long sentMs, long nowMs) {
        long oldestMs = nowMs + CLOCK_LEADS_MS - timeMs;
        long furthestAheadMs = timeMs - (sentMs - CLOCK_TRAILS_MS);
        return switch (verdict) {
            case SAVED ->
                startMs + (word & SENT_MS) - CLOCK_TRAILS_MS - timeMs <= Verdict.LATE_AFTER_MS
                        && -oldestMs <= Verdict.FUTURE_AFTER_MS;
            case LATE -> oldestMs > ((word & SAVED) == 0 ? Verdict.LATE_AFTER_MS : Verdict.REPEAT_WINDOW_MS);
            case FUTURE -> furthestAheadMs > Verdict.FUTURE_AFTER_MS;
            case OVERLOAD, FULL -> true;
            case INVALID, REUSED, FORBIDDEN, MUTED, EXPIRED -> false;
        };
    }

    private void reportUnfair(Verdict verdict, Observations rows, int row, long word, long nowMs) {
        findings.add(
                verdict == Verdict.SAVED ? Breach.WRONGLY_SAVED : Breach.FALSE_REFUSAL,
                () -> "%s; measured at %s, answered '%s' at %s"
                        .formatted(
                                describe(rows.sensor[row], rows.seq[row], word),
                                Judge.moment(rows.time[row] - startMs),
                                verdict.label(),
                                Judge.moment(nowMs - startMs)));
    }

    private static @Nullable Breach breachOfListing(Witness witness, long word, long track) {
        if (word == 0) {
            return Breach.INVENTED;
        }
        if ((word & seenBy(witness)) != 0) {
            return Breach.APPLIED_TWICE;
        }
        return (word & SEEN) != 0 && (word & TRACK) != hashOf(track) ? Breach.STREAMS_DIFFER : null;
    }

    /** Other senders and earlier runs may feed the cluster too, and a witness that fell behind lists closed accounts. */
    private boolean isOurs(Witness witness, String sensor, long seq) {
        return witness.accountableFromMs == 0 && seq >= lowestSeq.getOrDefault(sensor, Long.MAX_VALUE);
    }

    /** The checker itself may have been held up, so what has yet to come is waited for until the run ends. */
    private boolean isAwaited(long word) {
        if ((word & UNANSWERED) != 0) {
            return true;
        }
        for (Witness witness : witnesses) {
            if ((word & (SAVED | IN_DOUBT | SEEN)) != 0 && (word & seenBy(witness)) == 0 && isOwed(witness, word)) {
                return true;
            }
        }
        return false;
    }

    private void close(String sensor, long seq, long word) {
        boolean refused = (word & (SAVED | IN_DOUBT | UNANSWERED)) == 0;
        readBack.settled(sensor, seq, (word & SAVED) != 0, refused);
        if ((word & SEEN) != 0 && refused) {
            findings.add(Breach.REFUSED_YET_APPLIED, () -> describe(sensor, seq, word));
        }
        if ((word & (SAVED | SEEN)) == 0) {
            return;
        }
        for (Witness witness : witnesses) {
            if ((word & seenBy(witness)) == 0 && isOwed(witness, word)) {
                savedButUnseen[witness.number] -= (word & SAVED) != 0 ? 1 : 0;
                findings.add(
                        (word & SEEN) == 0 ? Breach.LOST : Breach.STREAMS_DIFFER,
                        () -> describe(sensor, seq, word) + "; never listed to " + witness.name());
            }
        }
    }

    private static boolean isOwed(Witness witness, long word) {
        return (word & SENT_MS) >= witness.accountableFromMs;
    }

    private static long seenBy(Witness witness) {
        return 1L << (SEEN_SHIFT + witness.number);
    }

    private static long hashOf(long track) {
        return HashCommon.murmurHash3(track) & TRACK;
    }

    private static String describe(String sensor, long seq, long word) {
        if (word == 0) {
            return sensor + " seq " + seq;
        }
        String state = (word & SAVED) != 0 ? "saved" : "not known to be saved";
        return String.format(
                Locale.ROOT, "%s seq %d, sent at %s, %s", sensor, seq, Judge.moment(word & SENT_MS), state);
    }
}
