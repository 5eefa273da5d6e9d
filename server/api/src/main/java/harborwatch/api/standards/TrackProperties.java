package harborwatch.api.standards;

import harborwatch.model.Condition;
import harborwatch.model.Degrees;
import harborwatch.model.Emergency;
import harborwatch.model.Hull;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Name;
import harborwatch.model.NavStatus;
import harborwatch.model.TimeText;
import harborwatch.model.TrackRows;
import harborwatch.picture.view.TrackList;
import org.jspecify.annotations.Nullable;

/** One track in the units and spelling that the standards use. Null is unknown. */
record TrackProperties(
        String track,
        long version,
        String time,
        double lat,
        double lon,
        @Nullable Double altM,
        @Nullable Double speedMps,
        @Nullable Double courseDeg,
        @Nullable Double errM,
        @Nullable String kind,
        @Nullable String identity,
        @Nullable String name,
        @Nullable String callsign,
        boolean coasting,
        boolean identityConflict,
        boolean unconfirmed,
        @Nullable String emergency,
        @Nullable Integer headingDeg,
        @Nullable String navStatus,
        @Nullable Integer shipType,
        @Nullable Integer lengthM,
        @Nullable Integer beamM) {
    static TrackProperties of(TrackList tracks, int row) {
        TrackRows rows = tracks.rows();
        Name name = tracks.names()[row];
        double east = rows.eastMps(row);
        double north = rows.northMps(row);
        char condition = rows.condition(row);
        Hull hull = name == null ? Hull.UNKNOWN : name.hull();
        return new TrackProperties(
                TrackRows.idText(rows.id(row)),
                rows.version(row),
                TimeText.of(rows.time(row)),
                Degrees.fromE7(rows.latE7(row)),
                Degrees.fromE7(rows.lonE7(row)),
                tenths(rows.altM(row)),
                tenths(Math.hypot(east, north)),
                tenths(Math.rint(Math.toDegrees(Math.atan2(east, north)) * 10 + 3600) % 3600 / 10),
                tenths(rows.errM(row)),
                rows.kind(row) == Kind.UNKNOWN ? null : rows.kind(row).label(),
                Identity.text(rows.identity(row), rows.identityText(row)),
                name == null ? null : name.name(),
                name == null ? null : name.callsign(),
                (rows.flags(row) & TrackRows.FLAG_COASTING) != 0,
                (rows.flags(row) & TrackRows.FLAG_IDENTITY_CONFLICT) != 0,
                rows.isUnconfirmed(row),
                Condition.emergency(condition) == Emergency.NONE
                        ? null
                        : Condition.emergency(condition).label(),
                unless(-1, Condition.headingDeg(condition)),
                Condition.navStatus(condition) == NavStatus.UNKNOWN
                        ? null
                        : Condition.navStatus(condition).label(),
                unless(0, hull.shipType()),
                unless(0, hull.lengthM()),
                unless(0, hull.beamM()));
    }

    private static @Nullable Integer unless(int unknown, int value) {
        return value == unknown ? null : value;
    }

    private static @Nullable Double tenths(double value) {
        return Double.isFinite(value) ? Math.round(value * 10) / 10.0 : null;
    }
}
