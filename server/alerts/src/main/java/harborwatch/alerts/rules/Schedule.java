package harborwatch.alerts.rules;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Set;

/** When rules hold: on some days of a period, by a local clock. Hours that pass midnight belong to the day on which they begin. */
public record Schedule(long startsMs, long endsMs, Set<DayOfWeek> days, LocalTime from, LocalTime to, ZoneId clock) {
    public static final Schedule ALWAYS = until(Long.MAX_VALUE);

    public static Schedule until(long endsMs) {
        return new Schedule(
                0, endsMs, Set.of(DayOfWeek.values()), LocalTime.MIDNIGHT, LocalTime.MIDNIGHT, ZoneOffset.UTC);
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
