package harborwatch.feeds.text;

import static harborwatch.feeds.decode.Decoding.NO_TIME;
import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.feeds.decode.DecodeOptions.DateOrder;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Units;
import harborwatch.model.FormatException;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads a date and time as loggers and spreadsheets spell them: numeric in any common order or with a month's name,
 * with AM or PM, with or without a zone; as seconds, or thousandths to billionths of them, since 1970; or as a spreadsheet's day number.
 */
public final class Timestamps {
    private static final int MAX_LENGTH = 64;
    private static final int MAX_NUMBERS = 9;
    private static final long SPREADSHEET_EPOCH_DAY = LocalDate.of(1899, 12, 30).toEpochDay();
    private static final Month[] MONTHS = Month.values();

    private static final Set<String> MORNING = Set.of("πμ", "오전", "上午", "午前", "ص");
    private static final Set<String> AFTERNOON = Set.of("μμ", "오후", "下午", "午後", "م");
    /** Words that only name the number before them, such as "year". */
    private static final Pattern COUNTERS = Pattern.compile("^[年月日時时分秒년월일시분초г]");

    private final Decoding context;
    private final Supplier<String> place;
    private boolean isYearFirst;
    private long lastMs = NO_TIME;
    private @Nullable DateOrder order;
    private @Nullable ZoneId zone;

    // The parts of the text being read. A number's mark is the character before it.
    private final long[] values = new long[MAX_NUMBERS];
    private final int[] widths = new int[MAX_NUMBERS];
    private final int[] marks = new int[MAX_NUMBERS];
    private int numbers;
    private int namedMonth;
    private int halfDay;
    private boolean zoned;

    public Timestamps(Decoding context, Supplier<String> place) {
        this.zone = context.options().zone();
        this.context = context;
        this.place = place;
        this.order = context.options().dateOrder();
    }

    /** Sets the order that the format is known to use, unless the user gave one. */
    public void expect(DateOrder usual) {
        order = order == null ? usual : order;
    }

    public void beginTable() {
        isYearFirst = false;
    }

    /** Sets the zone of times that name none; null is UTC. */
    public void setZone(@Nullable ZoneId stated) {
        zone = stated;
    }

    /**
     * Milliseconds since 1970, or {@link Decoding#NO_TIME}. A time with no zone is in the user's, or else UTC.
     *
     * @throws FormatException if day and month cannot be told apart
     */
    public long parse(byte[] bytes, int from, int to) {
        long time = parseAsUtc(bytes, from, to);
        return time == NO_TIME || zoned ? time : fromUsersZone(time);
    }

    /** Corrects a time that was read as UTC. */
    long fromUsersZone(long time) {
        if (zone == null) {
            return time;
        }
        var local = LocalDateTime.ofEpochSecond(Math.floorDiv(time, 1000), 0, ZoneOffset.UTC);
        long utcMs = time - zone.getRules().getOffset(local).getTotalSeconds() * 1000L;
        ZoneOffsetTransition change = zone.getRules().getTransition(local);
        if (change != null && change.isOverlap()) {
            context.assume(
                    "the clocks go back in these local times, so the repeated hour is told apart by the order of the input");
            long secondMs = time - change.getOffsetAfter().getTotalSeconds() * 1000L;
            utcMs = isInSecondHour(utcMs, secondMs) ? secondMs : utcMs;
        }
        lastMs = utcMs;
        return utcMs;
    }

    private boolean isInSecondHour(long firstMs, long secondMs) {
        long nearMs = context.arrivalMs() == NO_TIME ? lastMs : context.arrivalMs();
        if (context.isLate()) {
            // The arrival says only that the row is no later. In doubt it is the older, which replaces nothing.
            long ageMs = context.arrivalMs() - secondMs;
            if (ageMs < -Units.MAX_LEAD_MS || lastMs == NO_TIME) {
                return ageMs >= -Units.MAX_LEAD_MS && ageMs < Units.HOUR / 2;
            }
            nearMs = lastMs;
        }
        return nearMs != NO_TIME && Math.abs(secondMs - nearMs) < Math.abs(firstMs - nearMs);
    }

    /** Like {@link #parse}, but a time with no zone is always taken as UTC. */
    public long parseAsUtc(byte[] bytes, int from, int to) {
        if (from >= to || to - from > MAX_LENGTH) {
            return NO_TIME;
        }
        if (!tokenize(bytes, from, to) || numbers == 0 || (numbers <= 2 && widths[0] != 8 && widths[0] != 14)) {
            return fromNumber(Ascii.decimal(bytes, from, to));
        }
        try {
            unpackCompactForms();
            bringYearForward();
            return fromCalendar();
        } catch (DateTimeException e) {
            return NO_TIME;
        }
    }

    private long fromNumber(double value) {
        zoned = value >= 1e8;
        if (value >= 1e8 && value < 4e9) {
            return Math.round(value * 1000);
        }
        // Twelve digits are a packed date, such as 240314091510, whose order nothing tells. As a count they end in
        // 2001.
        if (value >= 1e12 && value < 4e12) {
            return Math.round(value);
        }
        if (value >= 1e14 && value < 4e15) {
            return Math.round(value / 1e3);
        }
        if (value >= 1e17 && value < 4e18) {
            return Math.round(value / 1e6);
        }
        // Spreadsheets round their day numbers, so only the nearest second means anything.
        return value >= 30_000 && value < 80_000
                ? Math.round((value + SPREADSHEET_EPOCH_DAY) * 86_400) * 1000
                : NO_TIME;
    }

    private boolean tokenize(byte[] bytes, int from, int to) {
        numbers = 0;
        namedMonth = 0;
        halfDay = -1;
        zoned = false;
        int at = from;
        while (at < to) {
            int start = at;
            if (Ascii.isDigit(bytes[at])) {
                long value = 0;
                while (at < to && Ascii.isDigit(bytes[at])) {
                    value = value * 10 + (bytes[at++] - '0');
                }
                if (numbers == MAX_NUMBERS || at - start > 14) {
                    return false;
                }
                values[numbers] = value;
                widths[numbers] = at - start;
                marks[numbers++] = start > from ? bytes[start - 1] : ' ';
            } else if (bytes[at] < 0) {
                while (at < to && (bytes[at] < 0 || bytes[at] == '.')) {
                    at++;
                }
                // Before the first number it is a label.
                if (!readForeignWord(new String(bytes, start, at - start, UTF_8)) && numbers > 0) {
                    return false;
                }
            } else if (isLetter(bytes[at++])) {
                while (at < to && isLetter(bytes[at])) {
                    at++;
                }
                if (!readWord(bytes, start, at)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** A word that is not known may mean PM, or a zone, so it cannot be passed over. */
    private boolean readForeignWord(String text) {
        String word = COUNTERS.matcher(text.replaceAll("[\\p{Z}\\p{P}\\p{Cf}]", ""))
                .replaceFirst("")
                .toLowerCase(Locale.ROOT);
        halfDay = MORNING.contains(word) ? 0 : AFTERNOON.contains(word) ? 12 : halfDay;
        return word.isEmpty() || MORNING.contains(word) || AFTERNOON.contains(word);
    }

    private boolean readWord(byte[] bytes, int from, int to) {
        if (to - from == 1) {
            zoned |= (bytes[from] | 32) == 'z';
            return (bytes[from] | 32) == 'z' || (bytes[from] | 32) == 't';
        }
        String word = new String(bytes, from, to - from, UTF_8).toUpperCase(Locale.ROOT);
        switch (word) {
            case "UTC", "GMT" -> zoned = true;
            case "AM" -> halfDay = 0;
            case "PM" -> halfDay = 12;
            case "ST", "ND", "RD", "TH", "MON", "TUE", "WED", "THU", "FRI", "SAT", "SUN" -> {}
            default -> {
                for (Month month : MONTHS) {
                    if (word.length() >= 3 && month.name().startsWith(word)) {
                        namedMonth = month.getValue();
                        return true;
                    }
                }
                return word.endsWith("DAY");
            }
        }
        return true;
    }

    /** Turns 20200630T121500 and 20200630121500 into six numbers. */
    private void unpackCompactForms() {
        if (widths[0] == 14) {
            splitOff(0, 1_000_000, 6);
        }
        if (widths[0] == 8) {
            splitOff(0, 100, 2);
            splitOff(0, 100, 2);
            if (numbers > 3 && widths[3] == 6) {
                splitOff(3, 100, 2);
                splitOff(3, 100, 2);
            }
        }
    }

    /** For the form of C's ctime, Mar 14 09:15:10 2024. */
    private void bringYearForward() {
        if (namedMonth != 0 && numbers == 5 && marks[2] == ':' && widths[4] == 4 && marks[4] == ' ') {
            long year = values[4];
            System.arraycopy(values, 1, values, 2, 3);
            System.arraycopy(widths, 1, widths, 2, 3);
            System.arraycopy(marks, 1, marks, 2, 3);
            values[1] = year;
            widths[1] = 4;
        }
    }

    private void splitOff(int index, int divisor, int width) {
        if (numbers == MAX_NUMBERS) {
            throw new DateTimeException("too many numbers");
        }
        int moved = numbers++ - index - 1;
        System.arraycopy(values, index + 1, values, index + 2, moved);
        System.arraycopy(widths, index + 1, widths, index + 2, moved);
        System.arraycopy(marks, index + 1, marks, index + 2, moved);
        values[index + 1] = values[index] % divisor;
        widths[index + 1] = width;
        marks[index + 1] = ':';
        values[index] /= divisor;
        widths[index] -= width;
    }

    private long fromCalendar() {
        int next = namedMonth == 0 ? 3 : 2;
        // A stamp with no year, such as Mar 14 09:15:10, would have its hour taken for one.
        if (numbers < next + 2 || (marks[next] == ':' && marks[next - 1] == ' ' && widths[next - 1] <= 2)) {
            return NO_TIME;
        }
        if (beginsWithTimeOfDay(next)) {
            return NO_TIME;
        }
        long hour = values[next++];
        long minute = values[next++];
        boolean hasSecond = next < numbers && (marks[next] == ':' || marks[next] == marks[next - 1]);
        long second = hasSecond ? values[next++] : 0;
        long millis = 0;
        if (hasSecond && next < numbers && (marks[next] == '.' || marks[next] == ',')) {
            millis = (long) (values[next] * 1000.0 / Math.pow(10, widths[next]));
            next++;
        }
        if (hour > (halfDay < 0 ? 23 : 12) || minute > 59 || second > 60) {
            return NO_TIME;
        }
        hour = halfDay < 0 ? hour : hour % 12 + halfDay;
        long local = hour * Units.HOUR + minute * Units.MINUTE + second * 1000 + millis;
        long offset = next == numbers ? 0 : zoneOffsetMs(next);
        return offset == NO_TIME ? NO_TIME : date().toEpochDay() * Units.DAY + local - offset;
    }

    /** As in 09:15:20+02:00, whose offset would be taken for the time. */
    private boolean beginsWithTimeOfDay(int hour) {
        boolean endsInOffset = numbers == hour + 2 && (marks[hour] == '+' || marks[hour] == '-');
        return widths[0] <= 2 && (marks[1] == ':' || (marks[1] == '.' && widths[hour - 1] == 2 && endsInOffset));
    }

    private long zoneOffsetMs(int first) {
        boolean joined = widths[first] == 4;
        long hours = joined ? values[first] / 100 : values[first];
        long minutes = joined ? values[first] % 100 : first + 1 < numbers ? values[first + 1] : 0;
        if ((marks[first] != '+' && marks[first] != '-') || numbers > first + 2 || hours > 18 || minutes > 59) {
            return NO_TIME;
        }
        zoned = true;
        return (marks[first] == '-' ? -1 : 1) * (hours * Units.HOUR + minutes * Units.MINUTE);
    }

    private LocalDate date() {
        if (namedMonth != 0) {
            return widths[0] == 4 ? date(0, namedMonth, values[1]) : date(1, namedMonth, values[0]);
        }
        if (widths[0] == 4) {
            LocalDate date = date(0, values[1], values[2]);
            isYearFirst = true;
            return date;
        }
        boolean mayBeCut = widths[2] == 2 && marks[1] != '.';
        if (widths[0] > 2 || (mayBeCut && (isYearFirst || (order == null && widths[0] == 1 && marks[1] == '-')))) {
            throw new DateTimeException("the year has lost its first digits");
        }
        boolean mayBeginWithYear = widths[0] == 2 && widths[2] == 2 && values[1] <= 12 && values[2] <= 31;
        if ((mayBeginWithYear || (mayBeCut && marks[1] == '-'))
                && context.options().dateOrder() == null) {
            context.assume(
                    "dates such as 14-03-24 or 14/03/24 are taken to end with the year; if they begin with it, write it whole");
        }
        return isDayFirst() ? date(2, values[1], values[0]) : date(2, values[0], values[1]);
    }

    private LocalDate date(int yearIndex, long month, long day) {
        if ((widths[yearIndex] != 2 && widths[yearIndex] != 4) || month > 12 || day > 31) {
            throw new DateTimeException("not a date");
        }
        long year = widths[yearIndex] == 2 ? 2000 + values[yearIndex] : values[yearIndex];
        return LocalDate.of((int) year, (int) month, (int) day);
    }

    private boolean isDayFirst() {
        if (order == null && (marks[1] == '.' || values[0] > 12)) {
            order = DateOrder.DMY;
        } else if (order == null && values[1] > 12) {
            order = DateOrder.MDY;
        } else if (order == null && values[0] != values[1]) {
            throw new FormatException("cannot tell the day from the month in the date %02d/%02d/%d;"
                            .formatted(values[0], values[1], values[2])
                    + " give --date-order dmy or mdy (" + place.get() + ")");
        }
        return order != DateOrder.MDY;
    }

    private static boolean isLetter(byte character) {
        return (character | 32) >= 'a' && (character | 32) <= 'z';
    }
}
