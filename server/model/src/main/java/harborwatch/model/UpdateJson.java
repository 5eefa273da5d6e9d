package harborwatch.model;

import com.google.common.base.Strings;
import harborwatch.model.JsonBytes.Words;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Updates as JSON. It runs for every update of every track, so it formats straight into bytes. */
public final class UpdateJson {
    private static final Words TRACK = Words.of("{\"track\":");
    private static final Words VERSION = key("version");
    private static final Words[] STATUS = Arrays.stream(Status.values())
            .map(status -> Words.of(",\"status\":\"" + status.label() + '"'))
            .toArray(Words[]::new);
    private static final Words[] KIND = Arrays.stream(Kind.values())
            .map(kind -> Words.of(kind == Kind.UNKNOWN ? "" : ",\"kind\":\"" + kind.label() + '"'))
            .toArray(Words[]::new);
    private static final Words UNCONFIRMED = Words.of(",\"unconfirmed\":true");
    private static final Words INTO = key("into");
    private static final Words TIME = key("time");
    private static final Words LAT = key("lat");
    private static final Words LON = key("lon");
    private static final Words ALTITUDE = key("alt_m");
    private static final Words SPEED = key("speed_mps");
    private static final Words COURSE = key("course_deg");
    private static final Words ERROR = key("err_m");
    private static final Words IDENTITY = key("identity");
    /** The commonest identity is spelled without making a string of it. */
    private static final Words MMSI = Words.of(",\"identity\":\"mmsi:");

    private static final Words FORMERLY = key("formerly");
    private static final Words NAME = key("name");
    private static final Words CALLSIGN = key("callsign");
    private static final Words SHIP_TYPE = key("ship_type");
    private static final Words LENGTH = key("length_m");
    private static final Words BEAM = key("beam_m");
    private static final Words IMO = key("imo");
    private static final Words DRAUGHT = key("draught_m");
    private static final Words ETA = key("eta");
    private static final Words DESTINATION = key("destination");
    private static final Words HEADING = key("heading_deg");
    private static final Words NAV_STATUS = key("nav_status");
    private static final Words EMERGENCY = key("emergency");
    private static final Words HEARD = key("heard");
    private static final Words SEEN = key("seen");
    private static final Words PARTED = Words.of(",\"parted\":true");
    private static final Words COASTING = Words.of(",\"coasting\":true");
    private static final Words CONFLICT = Words.of(",\"identity_conflict\":true");
    private static final Words CORRECTED = Words.of(",\"identity_corrected\":true");
    private static final Words SHARD = key("shard");
    private static final Words EPOCH = key("epoch");
    private static final Words COMMITTED_EPOCH = key("committed_epoch");
    private static final Words APPLIED = Words.of(",\"applied\":{");
    private static final int DEGREE_DECIMALS = 7;
    private static final int TENTHS_IN_A_CIRCLE = 3600;
    private static final int END = -1;

    private UpdateJson() {}

    /** Writes a line for each row, with {@code applied} if there is a lineage. */
    public static void writeLines(
            JsonBytes out, TrackRows rows, @Nullable Lineage lineage, int shard, long epoch, Names names) {
        writeLines(out, rows, lineage, shard, epoch, epoch, names);
    }

    /** The same for rows that a stream gives under a later epoch than their commit's. */
    public static void writeLines(
            JsonBytes out,
            TrackRows rows,
            @Nullable Lineage lineage,
            int shard,
            long epoch,
            long committedEpoch,
            Names names) {
        EntriesByRow applied = lineage == null ? null : new EntriesByRow(lineage, rows.size());
        for (int row = 0; row < rows.size(); row++) {
            long identity = rows.identity(row);
            openObject(out, rows, row, shard, epoch, identity == Identity.NONE ? null : names.find(identity));
            if (committedEpoch != epoch) {
                out.put(COMMITTED_EPOCH).putNumber(committedEpoch);
            }
            if (applied != null) {
                applied.write(out, row);
            }
            out.put('}').put('\n');
        }
    }

    /** Writes one update without its closing brace, so that the caller can add fields. */
    public static void openObject(JsonBytes out, TrackRows rows, int row, int shard, long epoch, @Nullable Name name) {
        Status status = rows.status(row);
        out.put(TRACK).putId(rows.id(row));
        out.put(VERSION).putNumber(rows.version(row));
        out.put(STATUS[status.ordinal()]);
        if (rows.isUnconfirmed(row)) {
            out.put(UNCONFIRMED);
        }
        if (status == Status.MERGED) {
            out.put(INTO).putId(rows.mergedInto(row));
        }
        writeMotion(out, rows, row);
        out.put(KIND[rows.kind(row).ordinal()]);
        if (Identity.isMmsi(rows.identity(row))) {
            out.put(MMSI).putNineDigits((int) rows.identity(row)).put('"');
        } else {
            writeIfPresent(out, IDENTITY, Identity.text(rows.identity(row), rows.identityText(row)));
        }
        writeIfPresent(out, FORMERLY, rows.formerly(row));
        writeCondition(out, rows.condition(row));
        if (name != null) {
            writeIfPresent(out, NAME, name.name());
            writeIfPresent(out, CALLSIGN, name.callsign());
            writeIfKnown(out, SHIP_TYPE, name.hull().shipType());
            writeIfKnown(out, LENGTH, name.hull().lengthM());
            writeIfKnown(out, BEAM, name.hull().beamM());
            writeVoyage(out, name.voyage());
        }
        if ((rows.flags(row) & TrackRows.FLAG_IDENTITY_CORRECTED) != 0) {
            out.put(CORRECTED);
        }
        if ((rows.flags(row) & TrackRows.FLAG_COASTING) != 0) {
            out.put(COASTING);
        }
        if ((rows.flags(row) & TrackRows.FLAG_IDENTITY_CONFLICT) != 0) {
            out.put(CONFLICT);
        }
        writeIfKnown(out, HEARD, Sources.heardMs(rows, row));
        writeIfKnown(out, SEEN, Sources.seenMs(rows, row));
        if (Sources.haveParted(rows, row)) {
            out.put(PARTED);
        }
        out.put(SHARD).putNumber(shard);
        out.put(EPOCH).putNumber(epoch);
    }

    private static void writeMotion(JsonBytes out, TrackRows rows, int row) {
        out.put(TIME).putNumber(rows.time(row));
        out.put(LAT).putFixed(rows.latE7(row), DEGREE_DECIMALS);
        out.put(LON).putFixed(rows.lonE7(row), DEGREE_DECIMALS);
        writeTenths(out, ALTITUDE, rows.altM(row));
        double east = rows.eastMps(row);
        double north = rows.northMps(row);
        double speed = Math.sqrt(east * east + north * north);
        if (Double.isFinite(speed)) {
            out.put(SPEED).putFixed(Math.round(speed * 100), 2);
            long course = Math.round(Degrees.course(east, north) * 10);
            out.put(COURSE).putFixed(Math.floorMod(course, TENTHS_IN_A_CIRCLE), 1);
        }
        writeTenths(out, ERROR, rows.errM(row));
    }

    private static void writeCondition(JsonBytes out, char condition) {
        if (Condition.headingDeg(condition) >= 0) {
            out.put(HEADING).putNumber(Condition.headingDeg(condition));
        }
        if (Condition.navStatus(condition) != NavStatus.UNKNOWN) {
            out.put(NAV_STATUS).putString(Condition.navStatus(condition).label());
        }
        if (Condition.emergency(condition) != Emergency.NONE) {
            out.put(EMERGENCY).putString(Condition.emergency(condition).label());
        }
    }

    private static void writeTenths(JsonBytes out, Words key, float value) {
        if (Float.isFinite(value)) {
            out.put(key).putFixed(Math.round(value * 10), 1);
        }
    }

    private static void writeIfKnown(JsonBytes out, Words key, long value) {
        if (value != 0) {
            out.put(key).putNumber(value);
        }
    }

    private static void writeIfPresent(JsonBytes out, Words key, @Nullable String text) {
        if (text != null) {
            out.put(key).putString(text);
        }
    }

    private static Words key(String name) {
        return Words.of(",\"" + name + "\":");
    }

    /** A lineage as one linked list for each row. */
    private static final class EntriesByRow {
        private final Lineage lineage;
        private final int[] first;
        private final int[] next;

        EntriesByRow(Lineage lineage, int rows) {
            this.lineage = lineage;
            first = new int[rows];
            next = new int[lineage.size()];
            Arrays.fill(first, END);
            for (int entry = lineage.size() - 1; entry >= 0; entry--) {
                next[entry] = first[lineage.trackRow(entry)];
                first[lineage.trackRow(entry)] = entry;
            }
        }

        /** Takes each sensor's entries out of the row's list as it writes them. */
        void write(JsonBytes out, int row) {
            out.put(APPLIED);
            for (int head = first[row]; head != END; head = next[head]) {
                String sensor = lineage.sensor(head);
                out.putString(sensor).put(':').put('[').putNumber(lineage.seq(head));
                int kept = head;
                for (int entry = next[head]; entry != END; entry = next[entry]) {
                    if (lineage.sensor(entry).equals(sensor)) {
                        out.put(',').putNumber(lineage.seq(entry));
                        next[kept] = next[entry];
                    } else {
                        kept = entry;
                    }
                }
                out.put(']');
                if (next[head] != END) {
                    out.put(',');
                }
            }
            out.put('}');
        }
    }

    private static void writeVoyage(JsonBytes out, Voyage voyage) {
        writeIfKnown(out, IMO, voyage.imo());
        if (voyage.draughtDm() > 0) {
            out.put(DRAUGHT).putFixed(voyage.draughtDm(), 1);
        }
        writeIfPresent(out, ETA, Strings.emptyToNull(voyage.eta()));
        writeIfPresent(out, DESTINATION, Strings.emptyToNull(voyage.destination()));
    }
}
