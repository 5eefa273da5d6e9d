package harborwatch.checker.worlds;

import harborwatch.model.Correction;
import harborwatch.model.Correction.Action;
import harborwatch.model.Correction.Target;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.simulator.small.Body;
import harborwatch.simulator.world.Plane;
import harborwatch.simulator.world.Plane.Point;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.IntBinaryOperator;
import org.jspecify.annotations.Nullable;

/** A published track, and the true sources of its last reports. */
final class Symbol {
    private static final int REMEMBERED_REPORTS = 5;

    private final TrackRows last = new TrackRows(1);
    private final List<@Nullable Body> sources = new ArrayList<>();

    void update(TrackRows rows, int row) {
        last.clear();
        last.add(rows, row);
    }

    void addReportOf(@Nullable Body source) {
        sources.addFirst(source);
        if (sources.size() > REMEMBERED_REPORTS) {
            sources.removeLast();
        }
    }

    long id() {
        return last.id(0);
    }

    boolean isOnScreen() {
        return last.isOnScreen(0);
    }

    boolean isLive() {
        return last.status(0) == Status.LIVE;
    }

    /** The commonest source of its last reports, and of equals the latest. Null for clutter and wild fixes. */
    @Nullable
    Body owner() {
        Body best = null;
        int most = 0;
        for (Body source : sources) {
            int count = Collections.frequency(sources, source);
            if (count > most) {
                best = source;
                most = count;
            }
        }
        return best;
    }

    Observations orderToMergeInto(Symbol survivor, long timeMs, IntBinaryOperator ownerAt) {
        return new Correction(Action.MERGE, target(ownerAt), survivor.target(ownerAt), null)
                .toObservation("supervisor", 1, timeMs, last.latE7(0), last.lonE7(0));
    }

    private Target target(IntBinaryOperator ownerAt) {
        return new Target(id(), ownerAt.applyAsInt(last.latE7(0), last.lonE7(0)));
    }

    /** Where a map would draw it, by dead reckoning. */
    Point at(long timeMs, Plane plane) {
        Point from = plane.point(last.latE7(0), last.lonE7(0));
        return plane.travel(from, last.eastMps(0), last.northMps(0), (timeMs - last.time(0)) / 1000.0);
    }

    String describe(long timeMs, Plane plane) {
        Point at = at(timeMs, plane);
        Body owner = owner();
        return String.format(
                Locale.ROOT,
                "track %s %s%s at (%.0f, %.0f), velocity (%.1f, %.1f), %.1f s old, fed by %s",
                TrackRows.idText(id()),
                isLive() ? "live" : isOnScreen() ? "unconfirmed" : "hidden",
                last.identity(0) == Identity.NONE ? "" : " named",
                at.x(),
                at.y(),
                last.eastMps(0),
                last.northMps(0),
                (timeMs - last.time(0)) / 1000.0,
                owner == null ? "no craft" : owner.name());
    }
}
