package harborwatch.feeds.ais;

import harborwatch.feeds.ais.CsvColumns.Column;
import harborwatch.feeds.text.Fields;
import harborwatch.model.FormatException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Refuses a table in which two columns give a craft's place or identity, and disagree. */
final class CsvRivals {
    /** About 100 m, so that a rounded copy agrees. */
    private static final double SAME_PLACE_DEG = 0.001;

    private record Rival(Column column, int field) {}

    private final CsvColumns header;
    private final List<Rival> rivals;

    CsvRivals(CsvColumns header) {
        this.header = header;
        rivals = Stream.of(Column.MMSI, Column.ICAO, Column.LAT, Column.LON)
                .flatMap(column -> Arrays.stream(header.rivals(column)).mapToObj(field -> new Rival(column, field)))
                .toList();
    }

    void check(Fields row, double lat, double lon, Supplier<String> place) {
        for (Rival rival : rivals) {
            boolean disagrees = switch (rival.column) {
                case LAT -> isAnotherAngle(row.number(rival.field), lat, 90);
                case LON -> isAnotherAngle(row.number(rival.field), lon, 180);
                default -> isAnotherIdentity(row, rival.field, header.field(rival.column));
            };
            if (disagrees) {
                throw new FormatException(
                        "the columns %s and %s disagree, and either could be the craft's; remove the one that is not (%s)"
                                .formatted(
                                        AisCsvDecoder.shown(header.heading(rival.column)),
                                        AisCsvDecoder.shown(header.headings().get(rival.field)),
                                        place.get()));
            }
        }
    }

    /** Another column may hold its hemisphere, or its minutes. Zero stands for no fix. */
    private static boolean isAnotherAngle(double cell, double read, int most) {
        return cell != 0
                && Math.abs(cell) <= most
                && Math.abs(read) <= most
                && Math.abs(cell) != Math.floor(Math.abs(read))
                && Math.abs(Math.abs(cell) - Math.abs(read)) > SAME_PLACE_DEG;
    }

    private static boolean isAnotherIdentity(Fields row, int rival, int read) {
        return CsvColumns.isLikeAnIdentity(row.text(rival))
                && !row.text(rival).equalsIgnoreCase(row.text(read))
                && row.number(rival) != row.number(read);
    }
}
