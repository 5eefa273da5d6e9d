package harborwatch.checker.score;

import harborwatch.checker.score.Sample.Shown;
import harborwatch.model.Revisions;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.world.Grid;
import harborwatch.simulator.world.Plane;
import harborwatch.simulator.world.Plane.Point;
import harborwatch.simulator.world.Truth;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Scores the final trails of a span of time against the truth. Each second, every trail is read as a map draws it, in
 * straight lines between its points, and the trails are matched one to one with the objects.
 */
public final class TrailScorer {
    /** Points further from the span than this are not kept. */
    private static final long MARGIN_MS = 45_000;

    /** As in history, the points of a merged track are used only this far from the survivor's own. */
    private static final long GAP_MS = 30_000;

    private final Plane plane;
    private final Grid grid;
    private final long fromMs;
    private final long toMs;
    private final List<Truth> truths = new ArrayList<>();
    /** By track and time. The times of revisions are made odd, since they replace only the other points. */
    private final Map<Long, NavigableMap<Long, Point>> trails = new Long2ObjectLinkedOpenHashMap<>();

    /**
     * How good the trails were.
     *
     * @param rmsErrorM over all objects, where one with no trail in its gate counts as lying at the gate
     * @param covered the share of the objects that have a trail in their gate
     * @param spurious the share of the trails that match no object
     */
    public record TrailScore(double rmsErrorM, double covered, double spurious) {}

    public TrailScorer(Scenario scenario, long fromMs, long toMs) {
        this.fromMs = fromMs;
        this.toMs = toMs;
        plane = Simulation.planeOf(scenario);
        grid = new Grid(scenario.traffic().lengthM());
    }

    public void sample(Truth truth) {
        if (truth.timeMs() >= fromMs && truth.timeMs() <= toMs) {
            truths.add(truth);
        }
    }

    public void published(TrackRows rows, Revisions revisions) {
        for (int row = 0; row < rows.size(); row++) {
            if (rows.isOnScreen(row) && (rows.flags(row) & TrackRows.FLAG_COASTING) == 0) {
                add(rows.id(row), rows.time(row), rows.latE7(row), rows.lonE7(row));
            }
        }
        for (int point = 0; point < revisions.size(); point++) {
            long timeMs = revisions.time(point, rows);
            long id = rows.id(revisions.trackRow(point));
            NavigableMap<Long, Point> trail = trailOf(id);
            trail.subMap(timeMs - Revisions.REACH_MS, timeMs + Revisions.REACH_MS)
                    .keySet()
                    .removeIf(key -> key % 2 == 0);
            trail.put(timeMs | 1, plane.point(revisions.latE6(point) * 10, revisions.lonE6(point) * 10));
        }
        for (int row = 0; row < rows.size(); row++) {
            var merged = rows.status(row) == Status.MERGED ? trails.remove(rows.id(row)) : null;
            if (merged != null) {
                fillGaps(trailOf(rows.mergedInto(row)), merged);
            }
        }
    }

    public TrailScore score() {
        double squaredError = 0;
        long objects = 0;
        long matched = 0;
        long drawn = 0;
        for (Truth truth : truths) {
            List<Shown> shown = drawnAt(truth.timeMs());
            var sample = new Sample(truth, shown, grid);
            drawn += shown.size();
            for (int slot = 0; slot < truth.ids().length; slot++) {
                if (truth.ids()[slot] != Truth.NOBODY) {
                    Shown trail = sample.trackOf(slot);
                    squaredError += trail == null ? sample.gateSquared(slot) : sample.missSquared(trail.at(), slot);
                    matched += trail == null ? 0 : 1;
                    objects++;
                }
            }
        }
        return new TrailScore(
                Math.sqrt(squaredError / objects), (double) matched / objects, 1 - (double) matched / drawn);
    }

    private void add(long id, long timeMs, int latE7, int lonE7) {
        if (timeMs > fromMs - MARGIN_MS && timeMs < toMs + MARGIN_MS) {
            trailOf(id).put(timeMs & ~1, plane.point(latE7, lonE7));
        }
    }

    private NavigableMap<Long, Point> trailOf(long id) {
        return trails.computeIfAbsent(id, _ -> new TreeMap<>());
    }

    private static void fillGaps(NavigableMap<Long, Point> trail, NavigableMap<Long, Point> merged) {
        merged.keySet()
                .removeIf(timeMs ->
                        !trail.subMap(timeMs - GAP_MS, timeMs + GAP_MS).isEmpty());
        trail.putAll(merged);
    }

    private List<Shown> drawnAt(long timeMs) {
        var shown = new ArrayList<Shown>();
        trails.forEach((id, trail) -> {
            var before = trail.floorEntry(timeMs);
            var after = trail.higherEntry(timeMs);
            if (before != null && after != null) {
                double share = (double) (timeMs - before.getKey()) / (after.getKey() - before.getKey());
                Point from = before.getValue();
                Point to = after.getValue();
                var at = new Point(from.x() + share * (to.x() - from.x()), from.y() + share * (to.y() - from.y()));
                shown.add(new Shown(new SeenTrack(id), at));
            }
        });
        return shown;
    }
}
