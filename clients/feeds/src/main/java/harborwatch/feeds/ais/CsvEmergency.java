package harborwatch.feeds.ais;

import harborwatch.feeds.ais.CsvColumns.Column;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.text.Fields;
import harborwatch.model.Emergency;

/** A table's column of emergencies: a flag, or ADS-B's emergency state as a number or in readsb's words. */
final class CsvEmergency {
    private CsvEmergency() {}

    static Emergency of(CsvColumns header, Fields row, Decoding out) {
        int field = header.field(Column.EMERGENCY);
        if (row.isEmpty(field)) {
            return Emergency.NONE;
        }
        double number = row.number(field);
        String cell = number == Math.rint(number) ? String.valueOf((long) number) : CsvColumns.plain(row.text(field));
        return switch (cell) {
            case "-1", "1", "6", "true", "t", "yes", "y", "general", "downed", "distress" -> Emergency.DISTRESS;
            case "4", "nordo" -> Emergency.SQUAWK_7600;
            case "5", "unlawful" -> Emergency.SQUAWK_7500;
            case "0", "2", "3", "false", "f", "no", "n", "none", "null", "nan", "na", "lifeguard", "minfuel" ->
                Emergency.NONE;
            default -> {
                out.assume("some cells under " + AisCsvDecoder.shown(header.heading(Column.EMERGENCY))
                        + " are not understood, and raise no distress; write 1 or true for an emergency");
                yield Emergency.NONE;
            }
        };
    }
}
