package harborwatch.checker.score;

import harborwatch.model.Identity;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.simulator.world.Plane;
import harborwatch.simulator.world.Plane.Point;
import harborwatch.simulator.world.Truth;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A published track, and the true sources of its last reports. */
final class SeenTrack {
    private static final int REMEMBERED_REPORTS = 10;
    private static final int FIRM_REPORTS = 7;

    final long id;
    Status status = Status.TENTATIVE;
    boolean isOnScreen;
    long version;
    long liveSinceMs;
    /** The object that it matched at the last sample. */
    int object = Truth.NOBODY;

    /** The same, with the unconfirmed tracks matched too, and the last object that it matched so. */
    int objectOnScreen = Truth.NOBODY;

    int lastObjectOnScreen = Truth.NOBODY;

    long identity;
    /** The object whose transponder last fed it. */
    int transponder = Truth.NOBODY;

    @Nullable
    SeenTrack mergedInto;

    private final int[] sources = new int[REMEMBERED_REPORTS];
    private int reports;
    private int wildFixes;
    private long timeMs;
    private int latE7;
    private int lonE7;
    private float eastMps;
    private float northMps;

    /** The commonest source of a track's last reports. */
    record Owner(int object, boolean firm) {}

    SeenTrack(long id) {
        this.id = id;
    }

    void moveTo(TrackRows rows, int row) {
        timeMs = rows.time(row);
        latE7 = rows.latE7(row);
        lonE7 = rows.lonE7(row);
        eastMps = rows.eastMps(row);
        northMps = rows.northMps(row);
        identity = rows.identity(row);
    }

    void addReportOf(int source, boolean isWildFix) {
        wildFixes += isWildFix ? 1 : 0;
        sources[reports++ % REMEMBERED_REPORTS] = source;
    }

    boolean isWild() {
        return reports > 0 && wildFixes == reports;
    }

    /** Where a map would draw it, by dead reckoning. */
    Point positionAt(long atMs, Plane plane) {
        return plane.travel(plane.point(latE7, lonE7), eastMps, northMps, (atMs - timeMs) / 1000.0);
    }

    Owner owner() {
        int known = Math.min(reports, REMEMBERED_REPORTS);
        int best = Truth.NOBODY;
        int most = 0;
        for (int first = 0; first < known - most; first++) {
            int count = 0;
            for (int other = first; other < known; other++) {
                count += sources[other] == sources[first] ? 1 : 0;
            }
            if (count > most && sources[first] != Truth.NOBODY) {
                best = sources[first];
                most = count;
            }
        }
        return new Owner(best, most >= FIRM_REPORTS);
    }

    String describe(double missM, long nowMs) {
        Owner owner = owner();
        return String.format(
                Locale.ROOT,
                "%s %s identity, %.0f m off, dated %d ms ago, live for %d s, %s %d",
                TrackRows.idText(id),
                identity == Identity.NONE ? "without" : "with",
                missM,
                nowMs - timeMs,
                (nowMs - liveSinceMs) / 1000,
                owner.firm() ? "firmly fed by" : "mostly fed by",
                owner.object());
    }

    SeenTrack survivor() {
        SeenTrack track = this;
        while (track.mergedInto != null) {
            track = track.mergedInto;
        }
        return track;
    }
}
