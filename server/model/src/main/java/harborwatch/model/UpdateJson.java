package harborwatch.model;

import static harborwatch.model.JsonBytes.put;
import static harborwatch.model.JsonBytes.putFixed;
import static harborwatch.model.JsonBytes.putId;
import static harborwatch.model.JsonBytes.putNineDigits;
import static harborwatch.model.JsonBytes.putNumber;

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
    private static final Words LINE_END = Words.of("}\n");
    /** With every number at its longest. */
    private static final int LONGEST_WITHOUT_TEXTS = 512;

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
        var origin = writeOrigin(new JsonBytes(), shard, epoch);
        byte[] ending =
                (committedEpoch == epoch ? origin : origin.put(COMMITTED_EPOCH).putNumber(committedEpoch)).take();
        for (int row = 0; row < rows.size(); row++) {
            long identity = rows.identity(row);
            writeState(out, rows, row, identity == Identity.NONE ? null : names.find(identity));
            out.put(ending);
            if (applied != null) {
                applied.write(out, row);
            }
            out.put(LINE_END);
        }
    }

    /** Writes one update without its closing brace, so that the caller can add fields. */
    public static void openObject(JsonBytes out, TrackRows rows, int row, int shard, long epoch, @Nullable Name name) {
        writeState(out, rows, row, name);
        writeOrigin(out, shard, epoch);
    }

    private static JsonBytes writeOrigin(JsonBytes out, int shard, long epoch) {
        return out.put(SHARD).putNumber(shard).put(EPOCH).putNumber(epoch);
    }

    private static void writeState(JsonBytes out, TrackRows rows, int row, @Nullable Name name) {
        byte[] bytes = out.room(LONGEST_WITHOUT_TEXTS);
        int at = putMotion(bytes, putHead(bytes, out.size(), rows, row), rows, row);
        at = put(bytes, at, KIND[rows.kind(row).ordinal()]);
        long identity = rows.identity(row);
        if (Identity.isMmsi(identity)) {
            at = putNineDigits(bytes, put(bytes, at, MMSI), (int) identity);
            bytes[at++] = '"';
        }
        out.extendTo(at);
        if (identity != Identity.NONE
                || rows.formerKey(row) != 0
                || rows.condition(row) != Condition.NONE
                || name != null) {
            writeParticulars(out, rows, row, name);
        }
        bytes = out.room(LONGEST_WITHOUT_TEXTS);
        at = putFlags(bytes, out.size(), rows.flags(row));
        at = putIfKnown(bytes, at, HEARD, Sources.heardMs(rows, row));
        at = putIfKnown(bytes, at, SEEN, Sources.seenMs(rows, row));
        out.extendTo(Sources.haveParted(rows, row) ? put(bytes, at, PARTED) : at);
    }

    private static int putHead(byte[] out, int from, TrackRows rows, int row) {
        Status status = rows.status(row);
        int at = putId(out, put(out, from, TRACK), rows.id(row));
        at = putNumber(out, put(out, at, VERSION), rows.version(row));
        at = put(out, at, STATUS[status.ordinal()]);
        at = rows.isUnconfirmed(row) ? put(out, at, UNCONFIRMED) : at;
        return status == Status.MERGED ? putId(out, put(out, at, INTO), rows.mergedInto(row)) : at;
    }

    private static int putMotion(byte[] out, int from, TrackRows rows, int row) {
        double east = rows.eastMps(row);
        double north = rows.northMps(row);
        double speed = Math.sqrt(east * east + north * north);
        long course = Math.round(Degrees.course(east, north) * 10);
        int at = putNumber(out, put(out, from, TIME), rows.time(row));
        at = putFixed(out, put(out, at, LAT), rows.latE7(row), DEGREE_DECIMALS);
        at = putFixed(out, put(out, at, LON), rows.lonE7(row), DEGREE_DECIMALS);
        at = putTenths(out, at, ALTITUDE, rows.altM(row));
        if (Double.isFinite(speed)) {
            at = putFixed(out, put(out, at, SPEED), Math.round(speed * 100), 2);
            at = putFixed(out, put(out, at, COURSE), course + (course >> 63 & TENTHS_IN_A_CIRCLE), 1);
        }
        return putTenths(out, at, ERROR, rows.errM(row));
    }

    private static int putFlags(byte[] out, int from, int flags) {
        int at = (flags & TrackRows.FLAG_IDENTITY_CORRECTED) != 0 ? put(out, from, CORRECTED) : from;
        at = (flags & TrackRows.FLAG_COASTING) != 0 ? put(out, at, COASTING) : at;
        return (flags & TrackRows.FLAG_IDENTITY_CONFLICT) != 0 ? put(out, at, CONFLICT) : at;
    }

    private static int putTenths(byte[] out, int at, Words key, float value) {
        return Float.isFinite(value) ? putFixed(out, put(out, at, key), Math.round(value * 10), 1) : at;
    }

    private static int putIfKnown(byte[] out, int at, Words key, long value) {
        return value == 0 ? at : putNumber(out, put(out, at, key), value);
    }

    private static void writeParticulars(JsonBytes out, TrackRows rows, int row, @Nullable Name name) {
        if (!Identity.isMmsi(rows.identity(row))) {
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
        private final JsonBytes scratch = new JsonBytes();
        // Rows mostly come in runs of one sensor.
        private @Nullable String lastSensor;
        private byte[] opening = {};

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
                if (!sensor.equals(lastSensor)) {
                    lastSensor = sensor;
                    opening = scratch.putString(sensor).put(':').put('[').take();
                }
                out.put(opening).putNumber(lineage.seq(head));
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
