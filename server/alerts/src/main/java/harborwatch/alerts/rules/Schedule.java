package harborwatch.alerts.rules;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** When rules hold: on some days of a period, by a local clock. Hours that pass midnight belong to the day on which they begin. */
public record Schedule(long startsMs, long endsMs, Set<DayOfWeek> days, LocalTime from, LocalTime to, ZoneId clock) {
    public static final Schedule ALWAYS = until(Long.MAX_VALUE);

    public static Schedule until(long endsMs) {
        return new Schedule(
                0, endsMs, Set.of(DayOfWeek.values()), LocalTime.MIDNIGHT, LocalTime.MIDNIGHT, ZoneOffset.UTC);
    }

    public Schedule notBefore(long timeMs) {
        return timeMs <= startsMs ? this : new Schedule(timeMs, endsMs, days, from, to, clock);
    }

    public Schedule before(long timeMs) {
        return timeMs >= endsMs ? this : new Schedule(startsMs, timeMs, days, from, to, clock);
    }

    /** From the first moment at which it holds to the last, both included. */
    public record Spell(long fromMs, long toMs) {}

    /** Null if it never holds between two times, which are less than a day apart. */
    public @Nullable Spell spellWithin(long firstMs, long lastMs) {
        if (equals(ALWAYS)) {
            return new Spell(firstMs, lastMs);
        }
        LongStream daily = LongStream.of(firstMs, lastMs)
                .mapToObj(timeMs -> Instant.ofEpochMilli(timeMs).atZone(clock))
                .flatMap(day -> Stream.of(day.with(from), day.with(to)))
                .mapToLong(bound -> bound.toInstant().toEpochMilli());
        LongSummaryStatistics held = LongStream.concat(daily, LongStream.of(firstMs, lastMs, startsMs, endsMs))
                .flatMap(boundMs -> LongStream.of(boundMs - 1, boundMs))
                .filter(timeMs -> timeMs >= firstMs && timeMs <= lastMs && holdsAt(timeMs))
                .summaryStatistics();
        return held.getCount() == 0 ? null : new Spell(held.getMin(), held.getMax());
    }

    public boolean holdsAt(long timeMs) {
        if (timeMs < startsMs || timeMs >= endsMs) {
            return false;
        }
        if (days.size() == 7 && from.equals(to)) {
            return true;
        }
        ZonedDateTime local = Instant.ofEpochMilli(timeMs).atZone(clock);
        boolean passesMidnight = !to.isAfter(from);
        boolean isBeforeEnd = local.toLocalTime().isBefore(to);
        return local.toLocalTime().isBefore(from)
                ? passesMidnight
                        && isBeforeEnd
                        && days.contains(local.getDayOfWeek().minus(1))
                : (passesMidnight || isBeforeEnd) && days.contains(local.getDayOfWeek());
    }
}
