package harborwatch.feeds.asterix;

import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Transponders;
import harborwatch.model.Emergency;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a source says of its own target reports: which are not to be believed, and which signal distress. */
final class Flags {
    private static final Skip FALSE_TARGET =
            Skip.noPosition("a target that its source marks as a reflection or otherwise false");
    private static final Skip NO_CRAFT =
            Skip.noPosition("a target that its source marks as birds, road traffic or an obstacle");
    private static final Skip FAILED_CHECK = Skip.noPosition("a position that failed its ground station's checks");
    private static final Skip EXTRAPOLATED = Skip.noPosition("a position that its source only extrapolated");
    private static final Skip BEYOND_RANGE =
            Skip.noPosition("a plot beyond 256 nautical miles, whose range is cut off");

    /** In I048/030: reflection, sidelobe, split plot, second time around and phantom. */
    private static final long FALSE_PLOTS = codes(1, 2, 3, 4, 10);
    /** Angel, road vehicle, birds, a flock and wind turbine. A fixed or slow plot may be a ship, and stays. */
    private static final long PLOTS_OF_NO_CRAFT = codes(5, 6, 19, 20, 23);

    private static final long WRONG_ALTITUDES = codes(12, 18);
    private static final int FIRST_OBSTACLE = 22;
    // Parts of I062/380 and I062/340.
    private static final int STATUS_PART = 10;
    private static final int EMITTER_PART = 20;
    private static final int MEASURED_SQUAWK_PART = 4;
    private static final int REPORT_TYPE_PART = 5;

    private static final int GARBLED = 0x4000;

    private Flags() {}

    /** Why the record must give no observation, or null. */
    static @Nullable Skip objection(DataRecord record) {
        return switch (record.category()) {
            case CAT010 -> ofSurfaceReport(record);
            case CAT021 -> ofAdsbReport(record);
            case CAT034 -> null;
            case CAT048 -> ofPlot(record);
            case CAT062 -> ofSystemTrack(record);
        };
    }

    /** In a Mode S plot, the mark for a garbled code says only that errors were corrected. */
    static boolean isModeS(DataRecord record) {
        return record.category() == Category.CAT048 && record.hasFlag(20, 0, 0x80);
    }

    /** True if the craft is real, and only this position of it is not to be used. */
    static boolean doubtsOnlyPosition(Skip objection) {
        return objection.equals(EXTRAPOLATED) || objection.equals(FAILED_CHECK) || objection.equals(BEYOND_RANGE);
    }

    static boolean doubtsAltitude(DataRecord plot) {
        return (plot.codes(30) & WRONG_ALTITUDES) != 0;
    }

    static Emergency emergency(DataRecord record) {
        return switch (record.category()) {
            case CAT010 -> worst(ofSquawk(record, 60), 0, record.hasFlag(310, 0, 0x80)); // TRB
            case CAT021 -> {
                int status = record.octet(200, 0);
                boolean alert = (status & 0x20) != 0 || (status & 3) == 1;
                yield worst(ofSquawk(record, 70), status >> 2 & 7, alert);
            }
            case CAT034 -> Emergency.NONE;
            case CAT048 -> {
                Emergency bySquawk = record.has(70)
                        ? ofSquawk(record.unsigned(70, 0, 2) & ~(isModeS(record) ? GARBLED : 0))
                        : Emergency.NONE;
                yield worst(bySquawk, 0, record.hasFlag(20, 1, 0x10));
            }
            case CAT062 -> emergencyOfSystemTrack(record);
        };
    }

    /** The emitter category of an ADS-B report or a system track, or 0. */
    static int emitter(DataRecord record) {
        if (record.category() == Category.CAT021) {
            return record.octet(20, 0);
        }
        int at = record.offsetOfPart(380, EMITTER_PART);
        return at < 0 ? 0 : record.unsigned(380, at, 1);
    }

    /** Besides the tracker's own verdict, a record may hold the last squawk and the status that the aircraft sent. */
    private static Emergency emergencyOfSystemTrack(DataRecord record) {
        int measuredAt = record.has(60) ? -1 : record.offsetOfPart(340, MEASURED_SQUAWK_PART);
        Emergency bySquawk = measuredAt < 0 ? ofSquawk(record, 60) : ofSquawk(record.unsigned(340, measuredAt, 2));
        int statusAt = record.offsetOfPart(380, STATUS_PART);
        Emergency stated = worst(bySquawk, statusAt < 0 ? 0 : record.unsigned(380, statusAt + 1, 1) & 7, false);
        return worst(stated, record.octet(80, 4) >> 3 & 7, record.hasFlag(80, 2, 0x10));
    }

    private static @Nullable Skip ofSurfaceReport(DataRecord record) {
        if (record.hasFlag(20, 1, 0xe0)) { // SIM, TST, RAB
            return Skip.NOT_REAL;
        }
        if (record.hasFlag(170, 2, 0x80)) { // GHO
            return FALSE_TARGET;
        }
        return record.hasFlag(170, 0, 0x30) ? EXTRAPOLATED : null; // CST
    }

    private static @Nullable Skip ofAdsbReport(DataRecord record) {
        if (record.hasFlag(40, 0, 0x02) || record.hasFlag(40, 1, 0x30)) { // RAB; SIM, TST
            return Skip.NOT_REAL;
        }
        if ((record.octet(40, 1) & 0x06) == 0x02 || record.hasFlag(40, 2, 0x7e)) { // CL; LLC, IPC, NOGO, CPR, LDPJ, RCF
            return FAILED_CHECK;
        }
        return emitter(record) >= FIRST_OBSTACLE ? NO_CRAFT : null;
    }

    private static @Nullable Skip ofPlot(DataRecord record) {
        if (record.hasFlag(20, 0, 0x12) || record.hasFlag(20, 1, 0x80)) { // SIM, RAB; TST
            return Skip.NOT_REAL;
        }
        long warnings = record.codes(30);
        if ((warnings & FALSE_PLOTS) != 0 || record.hasFlag(170, 1, 0x40)) { // GHO
            return FALSE_TARGET;
        }
        // What answers the radar's questions is a craft, whatever its echo looks like.
        if ((warnings & PLOTS_OF_NO_CRAFT) != 0 && !record.hasFlag(20, 0, 0xc0)) {
            return NO_CRAFT;
        }
        return record.hasFlag(20, 1, 0x40) ? BEYOND_RANGE : null; // ERR
    }

    private static @Nullable Skip ofSystemTrack(DataRecord record) {
        if (SystemTracks.isOwn(record)) {
            return Skip.OUR_OWN;
        }
        int typeAt = record.offsetOfPart(340, REPORT_TYPE_PART);
        if (record.hasFlag(80, 1, 0x80)
                || (typeAt >= 0 && (record.unsigned(340, typeAt, 1) & 0x1c) != 0)) { // SIM; SIM, RAB, TST
            return Skip.NOT_REAL;
        }
        if (record.hasFlag(80, 4, 0x04)) { // PFT
            return FALSE_TARGET;
        }
        if (emitter(record) >= FIRST_OBSTACLE) {
            return NO_CRAFT;
        }
        return record.hasFlag(80, 3, 0x80) || record.hasFlag(80, 4, 0x02) ? EXTRAPOLATED : null; // CST; FPLT
    }

    private static Emergency ofSquawk(DataRecord record, int item) {
        return record.has(item) ? ofSquawk(record.unsigned(item, 0, 2)) : Emergency.NONE;
    }

    /** A code that is garbled or not validated raises no alarm. */
    private static Emergency ofSquawk(int field) {
        return (field & 0xc000) == 0 ? Emergency.ofSquawk(field & 0xfff) : Emergency.NONE;
    }

    private static Emergency worst(Emergency bySquawk, int status, boolean alert) {
        Emergency stated = Transponders.either(bySquawk, Transponders.emergencyOfStatus(status));
        return Transponders.either(stated, alert ? Emergency.DISTRESS : Emergency.NONE);
    }

    private static long codes(int... codes) {
        return IntStream.of(codes).mapToLong(code -> 1L << code).sum();
    }
}
