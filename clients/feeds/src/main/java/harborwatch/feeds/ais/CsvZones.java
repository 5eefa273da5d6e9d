package harborwatch.feeds.ais;

import harborwatch.feeds.ais.CsvColumns.Column;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.text.Fields;
import harborwatch.model.FormatException;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The zone of a table's times: by a column, a heading or the user. Tells of whatever else may bear on their hour. */
final class CsvZones {
    private static final Pattern ZONE = Pattern.compile(
            "(?<![A-Za-z])(?:(?i:UTC|GMT) ?([-+]\\d\\d?(?::?\\d\\d)?)?|[A-Z][a-z]+/[A-Za-z_]+)(?![A-Za-z])");
    /** The words of a remark that only say how a time is written. */
    private static final Pattern SPELLING =
            Pattern.compile("(?i)\\b(iso ?(8601)?|unix|epoch|since|1970|in|utc|gmt|zulu|z|24 ?h"
                    + "|(milli|micro|nano)?sec(ond)?s?|millis|[mun]s|(yy|mm|dd|t?hh|ss|f)+[sz]?|[ymdhs]|date|time)\\b");

    private static final Pattern REMARK = Pattern.compile("[(\\[].*|(?i:local)");
    private static final Pattern MEANING = Pattern.compile("[\\p{L}\\p{N}]");
    private static final String ZONE_COLUMN = "timezone(name|id|offset)?|tz(name|id|offset)?|(utc|gmt)offset";
    private static final String DOUBTFUL_COLUMN =
            ".*(timezone|tz|utcoffset|gmtoffset)|(timezone|tz).*|zone|zd|(time)?offset|ampm|meridiem|dst";

    private final Decoding out;
    private final @Nullable ZoneId usual;
    private final int field;
    private final String heading;

    CsvZones(Decoding out, CsvColumns header) {
        this.out = out;
        ZoneId headed = zoneIn(header.heading(Column.TIME) + " " + header.heading(Column.DATE));
        usual = headed == null ? out.options().zone() : headed;
        // Beside times that are headed as UTC, a zone is only the ship's or the port's.
        field = headed != null ? -1 : header.freeField(ZONE_COLUMN);
        heading = field < 0 ? "" : header.headings().get(field);
        for (Column column : List.of(Column.TIME, Column.DATE)) {
            String text = header.heading(column);
            boolean isSettled = headed == null && (usual != null || field >= 0);
            if (!isSettled
                    && hasUnreadRemark(
                            headed == null ? text : ZONE.matcher(text).replaceAll(""))) {
                out.assume("the heading " + AisCsvDecoder.shown(text)
                        + " is not understood, so times that name no zone are taken as " + usualName()
                        + "; give --zone, or write it as Time (UTC+2)");
            }
        }
        int doubtful = header.freeField(DOUBTFUL_COLUMN);
        if (doubtful >= 0 && doubtful != field) {
            out.assume("the column " + AisCsvDecoder.shown(header.headings().get(doubtful))
                    + " is not read; if it bears on the times, write them with 24 hours and their zone");
        }
    }

    /** Null is UTC. */
    @Nullable
    ZoneId of(Fields row) {
        if (row.isEmpty(field)) {
            return usual;
        }
        try {
            return ZoneId.of(row.text(field));
        } catch (DateTimeException e) {
            out.assume("some zones under " + AisCsvDecoder.shown(heading) + " are not understood, and are taken as "
                    + usualName() + "; write them as +08:00 or Asia/Singapore");
            return usual;
        }
    }

    private String usualName() {
        return usual == null || usual.equals(ZoneOffset.UTC) ? "UTC" : usual.getId();
    }

    private static boolean hasUnreadRemark(String heading) {
        Matcher remark = REMARK.matcher(heading);
        return remark.find()
                && MEANING.matcher(SPELLING.matcher(remark.group()).replaceAll(""))
                        .find();
    }

    /** As in "Time (UTC+2)". */
    private static @Nullable ZoneId zoneIn(String heading) {
        Matcher zone = ZONE.matcher(heading);
        if (!zone.find()) {
            return null;
        }
        if (zone.group().contains("/")) {
            return ZoneId.getAvailableZoneIds().contains(zone.group()) ? ZoneId.of(zone.group()) : null;
        }
        try {
            return zone.group(1) == null
                    ? ZoneOffset.UTC
                    : ZoneOffset.of(zone.group(1).replaceFirst("(?<=[-+])(?=\\d:)", "0"));
        } catch (DateTimeException e) {
            throw new FormatException("the header's time zone " + zone.group() + " does not exist");
        }
    }
}
