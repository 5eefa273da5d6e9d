package harborwatch.checker.worlds;

import harborwatch.model.Kind;
import harborwatch.model.Lineage;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.simulator.small.Body;
import harborwatch.simulator.small.Recipe;
import harborwatch.simulator.small.Scene;
import harborwatch.simulator.small.Sighting;
import harborwatch.simulator.small.Sighting.Velocity;
import harborwatch.simulator.small.Sighting.Worth;
import harborwatch.simulator.small.SmallWorld;
import harborwatch.simulator.world.Plane;
import harborwatch.simulator.world.Plane.Point;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A tracker that is told whose each report is and which stated velocities are true, but nothing of where a craft is. It
 * draws a line through the last few reports of one source. A fair judge passes it.
 */
final class Oracle {
    private static final int FITTED_PLOTS = 5;
    private static final int FITTED_FIXES = 3;

    private final SmallWorld world;
    private final Map<Body, Map<String, Source>> sources = new LinkedHashMap<>();

    /** Spoils a step's rows. */
    interface Fault {
        void plant(TrackRows rows, Lineage lineage, long nowMs);
    }

    private record Source(Series series, TreeMap<Long, Sighting> byTime) {}

    Oracle(long seed) {
        world = new SmallWorld(Recipe.of(seed), Variant.PLAIN.setting(seed));
    }

    Verdict play(Fault fault) {
        var judge = new WorldJudge(world);
        int next = 0;
        for (long nowMs = 1_000; nowMs <= world.durationMs(); nowMs += 1_000) {
            List<Sighting> all = world.sightings();
            for (; next < all.size() && all.get(next).sentMs() + Series.GRACE_MS <= nowMs; next++) {
                take(all.get(next));
            }
            var rows = new TrackRows();
            var lineage = new Lineage();
            long id = 0;
            for (Scene scene : world.scenes()) {
                for (Body body : scene.bodies()) {
                    publish(++id, body, scene.plane(), nowMs, rows, lineage);
                }
            }
            fault.plant(rows, lineage, nowMs);
            judge.published(rows, lineage);
            judge.sample(nowMs);
        }
        return judge.verdict();
    }

    private void take(Sighting sighting) {
        Body body = sighting.body();
        if (body != null && sighting.worth() != Worth.NOTHING) {
            Source source = sources.computeIfAbsent(body, _ -> new LinkedHashMap<>())
                    .computeIfAbsent(sighting.quality().source(), _ -> new Source(new Series(body), new TreeMap<>()));
            source.series.add(sighting);
            source.byTime.putIfAbsent(sighting.seenMs(), sighting);
        }
    }

    private void publish(long id, Body body, Plane plane, long nowMs, TrackRows rows, Lineage lineage) {
        sources.getOrDefault(body, Map.of()).values().stream()
                .filter(source -> source.series.isSteady(nowMs))
                .min(Comparator.comparingDouble(source -> source.series.reachM(nowMs)))
                .ifPresent(source -> {
                    List<Sighting> recent = source.byTime.descendingMap().values().stream()
                            .limit(source.series.resolves() ? FITTED_PLOTS : FITTED_FIXES)
                            .toList();
                    int row = rows.add(id);
                    rows.setHead(row, nowMs, Status.LIVE, Kind.UNKNOWN, 0);
                    place(recent, plane, rows, row);
                    int newest = recent.getFirst().row();
                    lineage.add(row, world.rows().sensor[newest], world.rows().seq[newest]);
                });
    }

    private void place(List<Sighting> newestFirst, Plane plane, TrackRows rows, int row) {
        Observations reports = world.rows();
        int last = newestFirst.getFirst().row();
        rows.setPosition(row, reports.time[last], reports.latE7[last], reports.lonE7[last], 0, Float.NaN);
        if (newestFirst.getFirst().quality().velocity() == Velocity.TRUE) {
            setVelocity(rows, row, reports.speedMps[last], reports.courseDeg[last]);
            return;
        }
        var points = new ArrayList<Point>();
        newestFirst.forEach(one -> points.add(plane.point(reports.latE7[one.row()], reports.lonE7[one.row()])));
        double spanS = Math.max(
                        1,
                        reports.time[last] - reports.time[newestFirst.getLast().row()])
                / 1000.0;
        Point at = points.getFirst();
        double vx = (at.x() - points.getLast().x()) / spanS;
        double vy = (at.y() - points.getLast().y()) / spanS;
        setVelocity(rows, row, Math.hypot(vx, vy), plane.bearingDeg(at.x(), at.y(), vx, vy));
    }

    private static void setVelocity(TrackRows rows, int row, double speedMps, double courseDeg) {
        double course = Math.toRadians(courseDeg);
        rows.setVelocity(row, (float) (speedMps * Math.sin(course)), (float) (speedMps * Math.cos(course)));
    }
}
