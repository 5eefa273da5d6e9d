package harborwatch.alerts.patrol;

import com.google.common.geometry.S2Point;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import harborwatch.alerts.rules.Globe;
import harborwatch.alerts.rules.Rule;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Sources;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TypedIdentity;
import harborwatch.model.alert.Place;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A track's newest update, as the rules see it. It is changed in place, since there is one for each report. */
public final class Pose {
    static final double WIDEST_MARGIN_M = 200;

    private static final double FASTEST_VESSEL_MPS = 60;
    private static final double HIGHEST_VESSEL_M = 100;
    private static final double FASTEST_DRONE_MPS = 130;
    private static final double LEAST_METRES_NORTH_AN_E7 = 0.011;
    private static final double FIRST_SWING_MPS = 4;
    private static final double SWING_KEPT = 0.75;

    long track;
    long timeMs;
    int latE7;
    int lonE7;
    float eastMps;
    float northMps;
    float errM;
    /** How much its velocity has changed from one update to the next of late, as far as noise can explain that. */
    float swingMps;
    /** 0 for a vessel, and NaN if unknown. */
    float altM;
    /** NaN if unknown. */
    float climbMps = Float.NaN;

    /** Null unless it is turning steadily. */
    Helm.@Nullable Turn turn;

    Kind kind = Kind.UNKNOWN;
    long identity;
    /** That identity as lists have it, however a sensor spells it. */
    long listedAs;

    boolean isLive;
    boolean isUnconfirmed;
    /** It has been reported for so long that it is judged though it is unconfirmed. Set only for the rules about pairs. */
    boolean isBelieved;

    /** A supervisor has given it its identity. */
    boolean isCorrected;

    // As in Sources.
    long heardMs;
    long seenMs;
    boolean hasParted;

    /** Its few fixes may be wild ones of a ship that has a track elsewhere. This is of the track, so {@link #set} keeps it. */
    boolean mayBeAStray;

    private @Nullable String identityText;

    Pose(long track) {
        this.track = track;
    }

    public long track() {
        return track;
    }

    public @Nullable String identity() {
        return Identity.text(identity, identityText);
    }

    public boolean mayBeAStray() {
        return mayBeAStray;
    }

    public Place place() {
        return new Place(latE7, lonE7, errM);
    }

    void set(TrackRows rows, int row) {
        takeVelocity(rows, row);
        timeMs = rows.time(row);
        latE7 = rows.latE7(row);
        lonE7 = rows.lonE7(row);
        errM = rows.errM(row);
        isLive = rows.status(row) == Status.LIVE;
        isUnconfirmed = !isLive && rows.isUnconfirmed(row);
        isCorrected = (rows.flags(row) & TrackRows.FLAG_IDENTITY_CORRECTED) != 0;
        heardMs = Sources.heardMs(rows, row);
        seenMs = Sources.seenMs(rows, row);
        hasParted = Sources.haveParted(rows, row);
        if (kind != rows.kind(row) || identity != rows.identity(row)) {
            kind = rows.kind(row);
            name(rows.identity(row), rows.identityText(row));
        }
        altM = kind == Kind.VESSEL ? 0 : rows.altM(row);
    }

    /** All but the id. */
    @CanIgnoreReturnValue
    Pose set(Pose other) {
        timeMs = other.timeMs;
        latE7 = other.latE7;
        lonE7 = other.lonE7;
        eastMps = other.eastMps;
        northMps = other.northMps;
        errM = other.errM;
        swingMps = other.swingMps;
        altM = other.altM;
        climbMps = other.climbMps;
        kind = other.kind;
        identity = other.identity;
        listedAs = other.listedAs;
        identityText = other.identityText;
        isLive = other.isLive;
        isUnconfirmed = other.isUnconfirmed;
        isCorrected = other.isCorrected;
        isBelieved = other.isBelieved;
        turn = other.turn;
        heardMs = other.heardMs;
        seenMs = other.seenMs;
        hasParted = other.hasParted;
        return this;
    }

    Pose copy() {
        return new Pose(track).set(this);
    }

    private void name(long key, @Nullable String text) {
        identity = key;
        identityText = text;
        listedAs = Identity.needsText(key) && text != null ? listedKeyOf(text) : key;
    }

    static long listedKeyOf(String identity) {
        return Identity.keyOf(TypedIdentity.read(identity).orElse(identity));
    }

    private void takeVelocity(TrackRows rows, int row) {
        double east = rows.eastMps(row) - eastMps;
        double north = rows.northMps(row) - northMps;
        // The first update's whole velocity counts as a change, since a swing may have come just before it.
        double changeMps =
                Math.min(Math.sqrt(east * east + north * north), timeMs == 0 ? FIRST_SWING_MPS : Double.MAX_VALUE);
        double passedS = timeMs == 0 ? 0 : Math.abs(rows.time(row) - timeMs) / 1e3;
        double byNoiseMps = 2 * rows.errM(row) / Math.max(2, passedS);
        swingMps = (float) Math.min(byNoiseMps, Math.max(changeMps, swingMps * (passedS == 0 ? 1 : SWING_KEPT)));
        eastMps = rows.eastMps(row);
        northMps = rows.northMps(row);
    }

    S2Point position() {
        return Globe.atE7(latE7, lonE7);
    }

    double speedMps() {
        return Math.sqrt(eastMps * eastMps + northMps * northMps);
    }

    /** How far beyond an edge is clearly beyond it. */
    double marginM() {
        return Math.min(WIDEST_MARGIN_M, 30 + 4 * errM);
    }

    /** How far noise alone seldom takes it. */
    double sureM() {
        return Math.min(marginM(), 10 + 3 * errM);
    }

    boolean isFurtherThan(double metres, int fromLatE7, int fromLonE7) {
        return mostMetresFrom(fromLatE7, fromLonE7) > metres
                && Globe.metres(Globe.atE7(fromLatE7, fromLonE7), position()) > metres;
    }

    /** Whether this track may be the object of another's earlier update. */
    boolean mayHaveBeen(Pose then) {
        double passedS = (timeMs - then.timeMs) / 1e3;
        double nearM = marginM() + then.marginM();
        double reachM = nearM + speedMps() * Math.abs(passedS);
        if (timeMs == 0 || then.isOutOfReachOf(latE7, reachM)) {
            return false;
        }
        if (identity != Identity.NONE && then.identity != Identity.NONE) {
            return identity == then.identity && !isFurtherThan(reachM, then.latE7, then.lonE7);
        }
        S2Point up = position();
        S2Point was = S2Point.sub(Globe.inSpace(up), Globe.level(up, eastMps * passedS, northMps * passedS));
        return then.identity == Identity.NONE && was.getDistance(Globe.inSpace(then.position())) <= nearM;
    }

    boolean isOutOfReachOf(double otherLatE7, double reachM) {
        return LEAST_METRES_NORTH_AN_E7 * Math.abs(otherLatE7 - latE7) > reachM;
    }

    /** Reads from each of its cache lines: see {@link Contacts#fetch}. */
    long fetch() {
        return track + latE7 + (identityText == null ? 0 : 1);
    }

    /** Never less than the distance, and far cheaper. */
    double mostMetresFrom(int otherLatE7, int otherLonE7) {
        double north = (double) latE7 - otherLatE7;
        double east = (double) lonE7 - otherLonE7;
        return 0.0112 * Math.sqrt(north * north + east * east);
    }

    boolean isSubjectTo(Rule rule) {
        boolean isOfKind = rule.kinds().size() == Rule.ALL_KINDS.size()
                || (kind == Kind.UNKNOWN
                        ? rule.kinds().stream().anyMatch(this::couldBe)
                        : rule.kinds().contains(kind));
        return isOfKind && !rule.except().contains(listedAs);
    }

    boolean couldBe(Kind some) {
        if (kind != Kind.UNKNOWN) {
            return kind == some;
        }
        String name = Objects.requireNonNullElse(identity(), "");
        boolean couldFloat = speedMps() <= FASTEST_VESSEL_MPS && !(altM > HIGHEST_VESSEL_M);
        if (name.startsWith("icao:") || name.startsWith("uas:")) {
            return some == (name.startsWith("uas:") ? Kind.DRONE : Kind.AIRCRAFT);
        }
        // Rescue aircraft have an MMSI too.
        return some == Kind.VESSEL
                ? couldFloat
                : !(couldFloat && Identity.isMmsi(identity))
                        && (some == Kind.AIRCRAFT || speedMps() <= FASTEST_DRONE_MPS);
    }

    void writeWhole(ByteWriter out) {
        write(out);
        out.putVarint(heardMs).putVarint(seenMs);
        out.putByte((isUnconfirmed ? 1 : 0) | (isCorrected ? 2 : 0) | (hasParted ? 4 : 0));
    }

    static Pose readWhole(ByteReader in) {
        Pose pose = read(in);
        pose.heardMs = in.getVarint();
        pose.seenMs = in.getVarint();
        int flags = in.getByte();
        pose.isUnconfirmed = (flags & 1) != 0;
        pose.isCorrected = (flags & 2) != 0;
        pose.hasParted = (flags & 4) != 0;
        return pose;
    }

    /** What a {@link NeighbourSummary} adds for releases that read it. */
    void writeRemarks(ByteWriter out) {
        if (isCorrected || isBelieved || turn != null || !Float.isNaN(climbMps)) {
            out.putVarint(track)
                    .putFloat(climbMps)
                    .putByte((isCorrected ? 1 : 0) | (isBelieved ? 2 : 0) | (turn == null ? 0 : 4));
            if (turn != null) {
                out.putFloat(turn.radiansPerS()).putFloat(turn.forS()).putFloat(turn.aheadRadians());
            }
        }
    }

    /** After the id. */
    void readRemarks(ByteReader in) {
        climbMps = in.getFloat();
        int flags = in.getByte();
        isCorrected = (flags & 1) != 0;
        isBelieved = (flags & 2) != 0;
        turn = (flags & 4) == 0 ? null : new Helm.Turn(in.getFloat(), in.getFloat(), in.getFloat());
    }

    /** As much as another shard is told. */
    void write(ByteWriter out) {
        out.putVarint(track).putLong(timeMs).putInt(latE7).putInt(lonE7);
        out.putFloat(eastMps)
                .putFloat(northMps)
                .putFloat(errM)
                .putFloat(swingMps)
                .putFloat(altM);
        out.putByte(kind.code()).putByte(isLive ? 1 : 0).putSignedVarint(identity);
        if (Identity.needsText(identity)) {
            out.putString(Objects.requireNonNullElse(identityText, ""));
        }
    }

    static Pose read(ByteReader in) {
        var pose = new Pose(in.getVarint());
        pose.timeMs = in.getLong();
        pose.latE7 = in.getInt();
        pose.lonE7 = in.getInt();
        pose.eastMps = in.getFloat();
        pose.northMps = in.getFloat();
        pose.errM = in.getFloat();
        pose.swingMps = in.getFloat();
        pose.altM = in.getFloat();
        pose.kind = Kind.of(in.getByte());
        pose.isLive = in.getByte() == 1;
        long identity = in.getSignedVarint();
        pose.name(identity, Identity.needsText(identity) ? in.getString() : null);
        return pose;
    }
}
