package harborwatch.feeds.ais;

import static harborwatch.feeds.ais.AisClock.NO_SECOND;

import harborwatch.feeds.ais.AisClock.Fix;
import harborwatch.feeds.ais.AisClock.Run;
import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.decode.Sighting;
import harborwatch.feeds.decode.Units;
import harborwatch.model.Degrees;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Dates the reports of a live link that states no times. A report gives only its second, so one that a stalled link
 * held up looks like a new one from a transponder with a wrong clock. A backlog is known by seconds that run faster than
 * they come, or by ships that have sailed less than the silence would have let them.
 */
final class LinkClock {
    private static final long CAUGHT_UP_MS = 10_000;
    /** How far the seconds of reports that were heard together may differ. */
    private static final long SPREAD_MS = 5_000;
    /** A link that gains nothing in this time is not catching up. */
    private static final long PROGRESS_EVERY_MS = 10_000;

    private static final int MANY = 8;
    private static final double SCATTERED_SHARE = 0.08;
    /** A forwarder's round of 30 s, and its way here. */
    private static final long RECENT_MS = 35_000;

    private static final double WRONG_CLOCKS_SHARE = 0.08;
    private static final long TELLING_RUN_ERROR_MS = 20_000;

    record Arrival(Fix fix, long atMs) {}

    /** {@code bySecond} is false if the ship's clock seemed wrong. */
    private record Dated(Fix fix, long timeMs, boolean bySecond, boolean wasLive) {}

    private final Map<Integer, Dated> lastFixes = new Recent<>(100_000);
    private final IntFunction<@Nullable Sighting> elsewhere;

    /** Above zero only while a backlog comes in. */
    private long delayMs;

    /** The last burst's seconds were in no order, so the minutes that were counted through them are guesses. */
    private boolean isScattered;

    private long checkedAtMs;
    private long checkedDelayMs;

    /** {@code elsewhere} gives where the feed last had a ship, as on the connection that this one replaces. */
    LinkClock(IntFunction<@Nullable Sighting> elsewhere) {
        this.elsewhere = elsewhere;
    }

    boolean isDraining() {
        return delayMs > 0;
    }

    /** Whether a time that was just given would make its report late, by no more than a guess. */
    boolean doubts(long timeMs, long arrivalMs) {
        return isScattered && arrivalMs - timeMs > Units.MAX_DELAY_MS;
    }

    long date(Arrival arrival) {
        Fix fix = arrival.fix;
        long timeMs = AisClock.timeOfFix(fix.second(), arrival.atMs);
        if (delayMs > 0) {
            timeMs = arrival.atMs - delayMs;
            if (isTrusted(fix)) {
                timeMs = Units.nearest(timeMs + CAUGHT_UP_MS, fix.second() * 1000L, Units.MINUTE);
                // The link may have dropped a stretch of its backlog.
                long skippedMs = Math.max(0, sailedTime(lastFixes.get(fix.ship()), fix) - timeMs);
                timeMs = Math.min(timeMs + skippedMs, arrival.atMs + Units.MAX_LEAD_MS);
                setDelay((delayMs - skippedMs + arrival.atMs - timeMs) / 2, arrival.atMs);
            }
        }
        return remember(arrival, timeMs);
    }

    /** Whether no ship can tell in which minute a burst lies, as in a link's first. Then only its end can. */
    boolean lacksMinute(List<Arrival> burst) {
        return lastFixes.isEmpty()
                && burst.stream().allMatch(each -> sailedTime(heardElsewhere(each.fix.ship()), each.fix) == 0);
    }

    /** For reports that {@linkplain #lacksMinute lack their minute}. */
    FirstBacklog.Verdict judgeFirst(List<Arrival> burst, long silentMs) {
        List<Arrival> timed = burst.stream().filter(each -> isTrusted(each.fix)).toList();
        long[] times = timed.isEmpty() ? new long[0] : followSeconds(timed, timed.getLast().atMs);
        return new FirstBacklog(timed.stream().mapToLong(Arrival::atMs).toArray(), times).judge(silentMs);
    }

    /** Dates reports that came together, after a silence that began at {@code sinceMs}. */
    long[] dateBurst(List<Arrival> burst, long sinceMs) {
        long nowMs = burst.getLast().atMs;
        long earliestMs = sinceMs - delayMs - Units.MAX_DELAY_MS;
        // A link that has fallen silent is not draining, so each burst must show a delay anew.
        delayMs = 0;
        long[] times = followSeconds(burst, nowMs);
        List<Long> corrections = new ArrayList<>();
        int heldUp = 0;
        Set<Integer> seen = new HashSet<>();
        for (int i = 0; i < times.length; i++) {
            Fix fix = burst.get(i).fix;
            Dated last = lastFixes.containsKey(fix.ship()) ? lastFixes.get(fix.ship()) : heardElsewhere(fix.ship());
            // A fix that was itself dated back would only repeat that guess.
            long sailedMs = seen.add(fix.ship()) && last != null && last.wasLive ? sailedTime(last, fix) : 0;
            if (sailedMs != 0) {
                corrections.add(sailedMs - times[i]);
                heldUp += burst.get(i).atMs - sailedMs > Units.MAX_DELAY_MS ? 1 : 0;
            }
        }
        isScattered = stepsBack(times) > SCATTERED_SHARE * times.length;
        if (2 * heldUp <= corrections.size()) {
            if (isScattered && areRecent(burst)) {
                // No minutes are counted, so no time is a guess.
                isScattered = false;
                // What seems older than the silence before it has a wrong clock.
                long oldestMs = Math.min(RECENT_MS, nowMs - sinceMs + SPREAD_MS);
                return burst.stream()
                        .mapToLong(each -> isTrusted(each.fix) && leastAgeMs(each) <= oldestMs
                                ? remember(each, each.atMs - leastAgeMs(each))
                                : date(each))
                        .toArray();
            }
            if (!runsFast(burst, times)) {
                return burst.stream().mapToLong(this::date).toArray();
            }
        }
        // The burst need not be the whole backlog, and only the ships can tell in which minute it ends.
        corrections.sort(null);
        long shiftMs = corrections.isEmpty() ? 0 : Math.min(0, corrections.get(corrections.size() / 2));
        for (int i = 0; i < times.length; i++) {
            long timeMs = times[i] + shiftMs;
            timeMs += Math.max(0, Math.ceilDiv(earliestMs - timeMs, Units.MINUTE)) * Units.MINUTE;
            times[i] = remember(burst.get(i), timeMs > nowMs + Units.MAX_LEAD_MS ? nowMs : timeMs);
        }
        checkedAtMs = nowMs;
        checkedDelayMs = nowMs - endOf(times);
        setDelay(checkedDelayMs, nowMs);
        return times;
    }

    private static long stepsBack(long[] times) {
        return IntStream.range(1, times.length)
                .filter(i -> times[i - 1] - times[i] > SPREAD_MS)
                .count();
    }

    /** The seconds of old reports would lie all round the minute. */
    private boolean areRecent(List<Arrival> burst) {
        List<Arrival> timed = burst.stream().filter(each -> isTrusted(each.fix)).toList();
        return timed.stream().filter(each -> leastAgeMs(each) > RECENT_MS).count() <= WRONG_CLOCKS_SHARE * timed.size();
    }

    private static long leastAgeMs(Arrival arrival) {
        return Math.floorMod(arrival.atMs + Units.MAX_LEAD_MS - arrival.fix.second() * 1000L, Units.MINUTE)
                - Units.MAX_LEAD_MS;
    }

    private static boolean isBySecond(Fix fix, long timeMs) {
        return Math.floorMod(timeMs, Units.MINUTE) == fix.second() * 1000L;
    }

    private @Nullable Dated heardElsewhere(int ship) {
        Sighting seen = elsewhere.apply(ship);
        if (seen == null) {
            return null;
        }
        var fix = new Fix(
                ship,
                NO_SECOND,
                Degrees.fromE7(seen.latE7()),
                Degrees.fromE7(seen.lonE7()),
                seen.speedMps(),
                seen.courseDeg());
        return new Dated(fix, seen.timeMs(), true, true);
    }

    /** Two ships' seconds may differ because one's clock is off, so it takes many ships, or one that is heard twice. */
    private static boolean runsFast(List<Arrival> burst, long[] times) {
        long leastMs = SPREAD_MS + burst.getLast().atMs - burst.getFirst().atMs;
        if (times.length >= MANY && middle(times, times.length - 3) - middle(times, 0) > leastMs) {
            return true;
        }
        Map<Integer, Long> firstMs = new HashMap<>();
        for (int i = 0; i < times.length; i++) {
            Fix fix = burst.get(i).fix;
            if (fix.ship() != 0 && fix.second() < NO_SECOND) {
                firstMs.putIfAbsent(fix.ship(), times[i]);
                if (times[i] - firstMs.getOrDefault(fix.ship(), times[i]) > leastMs) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Follows the seconds on a clock of their own, and moves them by whole minutes to end as late as they can. */
    long[] followSeconds(List<Arrival> burst, long nowMs) {
        long[] times = new long[burst.size()];
        Fix first = burst.stream()
                .map(Arrival::fix)
                .filter(this::isTrusted)
                .findFirst()
                .orElse(null);
        var own = new AisClock();
        own.onReception(first == null ? nowMs : first.second() * 1000L);
        for (int i = 0; i < times.length; i++) {
            Fix fix = burst.get(i).fix;
            times[i] = isTrusted(fix) ? own.follow(fix) : own.nowMs();
        }
        long shiftMs = Math.floorDiv(nowMs + Units.MAX_LEAD_MS - endOf(times), Units.MINUTE) * Units.MINUTE;
        Arrays.setAll(times, i -> times[i] + shiftMs);
        return times;
    }

    /** How far a burst has come, though its last transponder's clock is a little off. */
    private static long endOf(long[] times) {
        long lastMs = times[times.length - 1];
        long middleMs = times.length < 3 ? lastMs : middle(times, times.length - 3);
        return lastMs - middleMs > Units.MAX_DELAY_MS ? lastMs : middleMs;
    }

    /** Of the three times from that index. */
    private static long middle(long[] times, int from) {
        return Arrays.stream(times, from, from + 3).sorted().toArray()[1];
    }

    /** A report's time, by how far its ship has sailed since an earlier one. Zero if that does not tell. */
    private long sailedTime(@Nullable Dated last, Fix fix) {
        if (last == null || !isTrusted(fix)) {
            return 0;
        }
        Run run = AisClock.run(last.fix, fix);
        long sailedMs = last.timeMs + Math.round(run.ms());
        long timeMs = Units.nearest(sailedMs, fix.second() * 1000L, Units.MINUTE);
        return run.errorMs() < TELLING_RUN_ERROR_MS && Math.abs(timeMs - sailedMs) < run.errorMs() ? timeMs : 0;
    }

    private void setDelay(long newDelayMs, long nowMs) {
        delayMs = newDelayMs;
        if (nowMs - checkedAtMs >= PROGRESS_EVERY_MS) {
            if (checkedDelayMs - delayMs < SPREAD_MS / 2) {
                // Whole minutes were inferred, and a wrong guess must not have live reports refused for good.
                delayMs = Math.floorMod(delayMs + Units.MAX_LEAD_MS, Units.MINUTE) - Units.MAX_LEAD_MS;
            }
            checkedAtMs = nowMs;
            checkedDelayMs = delayMs;
        }
        delayMs = delayMs < CAUGHT_UP_MS ? 0 : delayMs;
    }

    private boolean isTrusted(Fix fix) {
        Dated last = lastFixes.get(fix.ship());
        return fix.second() < NO_SECOND && (last == null || last.bySecond);
    }

    private long remember(Arrival arrival, long timeMs) {
        Fix fix = arrival.fix;
        if (fix.ship() != 0 && fix.second() < NO_SECOND) {
            boolean bySecond = isBySecond(fix, timeMs);
            lastFixes.put(fix.ship(), new Dated(fix, timeMs, bySecond, arrival.atMs - timeMs <= Units.MAX_DELAY_MS));
        }
        return timeMs;
    }
}
