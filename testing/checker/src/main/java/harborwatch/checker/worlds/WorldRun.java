package harborwatch.checker.worlds;

import harborwatch.checker.offline.TrackerGroup;
import harborwatch.checker.worlds.Verdict.Breach;
import harborwatch.checker.worlds.Verdict.Standing;
import harborwatch.checker.worlds.Verdict.Symptom;
import harborwatch.model.Observations;
import harborwatch.simulator.small.Body;
import harborwatch.simulator.small.Recipe;
import harborwatch.simulator.small.Sighting;
import harborwatch.simulator.small.SmallWorld;
import harborwatch.simulator.world.Plane.Point;
import harborwatch.tracking.existence.DoubleOdds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One small world, played through the tracker and judged. */
public final class WorldRun {
    /** Two scans at their slowest: a decision on a knife's edge may wait for another plot or two. */
    private static final int LONGEST_DIFFERENCE_S = 24;

    private final Recipe recipe;
    private final Variant variant;
    private final SmallWorld world;

    public WorldRun(Recipe recipe, Variant variant) {
        this.recipe = recipe;
        this.variant = variant;
        world = new SmallWorld(recipe, variant.setting(recipe.seed()));
    }

    public SmallWorld world() {
        return world;
    }

    /** By the invariants, and for any variant but the plain one also against that. */
    public Verdict judge() {
        Verdict verdict = play(null);
        if (variant == Variant.PLAIN || verdict.shows(Symptom.CRASH)) {
            return verdict;
        }
        Verdict plain = new WorldRun(recipe, Variant.PLAIN).judge();
        var breaches = new ArrayList<>(verdict.breaches());
        for (Body body : world.scenes().getFirst().bodies()) {
            List<Standing> ours = Objects.requireNonNull(verdict.standings().get(body.name()));
            compare(body, plain.standings().getOrDefault(body.name(), List.of()), ours, breaches);
        }
        return new Verdict(breaches, verdict.standings(), verdict.secondsOfStrays(), verdict.secondsOfSeconds());
    }

    /** Tells of each report as it arrives, and of the picture each second. */
    public void trace(Consumer<String> lines) {
        play(lines);
    }

    /** In the order in which they arrive. */
    public Observations observations() {
        var rows = new Observations();
        world.sightings().forEach(one -> rows.add(world.rows(), one.row()));
        return rows;
    }

    private Verdict play(@Nullable Consumer<String> trace) {
        var judge = new WorldJudge(world);
        var trackers = new TrackerGroup(variant.partitioning(world), DoubleOdds.FITTED);
        List<Sighting> sightings = world.sightings();
        int next = 0;
        for (long nowMs = variant.stepMs(); nowMs <= world.durationMs(); nowMs += variant.stepMs()) {
            for (; next < sightings.size() && sightings.get(next).sentMs() <= nowMs; next++) {
                trackers.route(world.rows(), sightings.get(next).row());
                if (trace != null) {
                    trace.accept(describe(sightings.get(next)));
                }
            }
            try {
                trackers.step(world.startMs() + nowMs, step -> judge.published(step.changes(), step.lineage()));
                if (variant == Variant.TAKEOVER && nowMs == world.durationMs() / 2) {
                    trackers.restartAll(world.startMs() + nowMs);
                }
            } catch (RuntimeException | AssertionError e) {
                return crash(e, nowMs);
            }
            if (nowMs % 1000 == 0) {
                judge.sample(nowMs);
                Observations order =
                        world.isTimeForWrongMerge(nowMs) ? judge.orderWrongMerge(nowMs, trackers::ownerAt) : null;
                if (order != null) {
                    trackers.route(order, 0);
                }
                if (trace != null) {
                    trace.accept(nowMs / 1000 + " s\n  " + String.join("\n  ", judge.picture(nowMs)));
                }
            }
        }
        return judge.verdict();
    }

    private static Verdict crash(Throwable failure, long nowMs) {
        String details = failure + " at "
                + Arrays.stream(failure.getStackTrace()).limit(6).toList();
        return new Verdict(List.of(new Breach(Symptom.CRASH, "the tracker", "any", nowMs, details)), Map.of(), 0, 0);
    }

    private static void compare(Body body, List<Standing> plain, List<Standing> ours, List<Breach> breaches) {
        int run = 0;
        for (int second = 0; second < plain.size(); second++) {
            run = plain.get(second) == ours.get(second) ? 0 : run + 1;
            if (run > LONGEST_DIFFERENCE_S) {
                String details = ours.get(second) + " here, but " + plain.get(second) + " in the plain run";
                breaches.add(Breach.of(Symptom.DIFFERS, body, 1000L * (second + 2 - run), details));
                return;
            }
        }
    }

    private String describe(Sighting sighting) {
        Observations rows = world.rows();
        int row = sighting.row();
        Point at = world.scenes().getFirst().plane().point(rows.latE7[row], rows.lonE7[row]);
        return String.format(
                Locale.ROOT,
                "    > %s, dated %.2f s: %s of %s at (%.0f, %.0f), error %.0f m, speed %.1f, course %.0f",
                rows.sensor[row],
                (rows.time[row] - world.startMs()) / 1000.0,
                sighting.worth(),
                sighting.body() == null ? "no craft" : sighting.body().name(),
                at.x(),
                at.y(),
                rows.errM[row],
                rows.speedMps[row],
                rows.courseDeg[row]);
    }
}
