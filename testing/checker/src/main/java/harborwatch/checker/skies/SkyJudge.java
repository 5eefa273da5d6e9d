package harborwatch.checker.skies;

import com.google.common.collect.EvictingQueue;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.simulator.sky.Sky;
import harborwatch.simulator.world.Plane.Point;
import harborwatch.tracking.Step;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Errors of hundreds of metres leave no gate that tells aircraft apart. So a track stands for the aircraft that gave most
 * of its last plots, false ones aside, and is that one's double however far it has since been led off.
 */
final class SkyJudge {
    /** In place of an aircraft, for a track that is not judged. */
    private static final int COAST = -2;

    private static final double SLOWEST_MPS = 70;
    private static final int DUE_PLOTS = 5;
    private static final double DUE_SCANS = 2.5;
    private static final int REMEMBERED_PLOTS = 3;

    /** About what a turn takes an aircraft off its course in two of the slowest scans. */
    private static final double FURTHEST_M = 2_500;

    private static final long PROMISED_MS = 10_000;
    private static final long BRIDGED_MS = 3_000;

    private final long seed;
    private final Sky sky;
    private final TrackTable picture = new TrackTable();
    private final Map<Long, Queue<Integer>> sources = new HashMap<>();
    /** The tracks that the coast's own sensors feed. */
    private final LongSet coastal = new LongOpenHashSet();

    private final List<Career> careers;
    private long strayLiveS;
    private long strayShownS;

    private static final class Career {
        final Spell liveTwice = new Spell();
        final Spell shownTwice = new Spell();
        int plots;
        long dueUntilMs;
        long dueS;
        long shownS;
        long liveS;
        long liveId;
        long newIds;
    }

    private static final class Spell {
        long fromMs;
        long untilMs = -PROMISED_MS;
        long brokeAtMs;

        void extend(long nowMs) {
            fromMs = nowMs - untilMs > BRIDGED_MS ? nowMs : fromMs;
            untilMs = nowMs;
            brokeAtMs = brokeAtMs == 0 && untilMs - fromMs >= PROMISED_MS ? nowMs : brokeAtMs;
        }
    }

    SkyJudge(long seed, Sky sky) {
        this.seed = seed;
        this.sky = sky;
        careers = Stream.generate(Career::new).limit(sky.flights().size()).toList();
    }

    void sent(Sky.Plot plot) {
        if (plot.flight() != Sky.CLUTTER) {
            Career career = careers.get(plot.flight());
            career.plots = plot.sentMs() > career.dueUntilMs + 2 * plot.periodMs() ? 1 : career.plots + 1;
            career.dueUntilMs = Math.max(career.dueUntilMs, plot.sentMs() + (long) (DUE_SCANS * plot.periodMs()));
        }
    }

    void published(Step step) {
        picture.apply(step.changes());
        for (int entry = 0; entry < step.lineage().size(); entry++) {
            int row = step.lineage().trackRow(entry);
            long id = step.changes().id(row);
            if (!Sky.isItsSensor(step.lineage().sensor(entry))) {
                coastal.add(id);
                continue;
            }
            if (Math.hypot(step.changes().eastMps(row), step.changes().northMps(row)) > SLOWEST_MPS) {
                coastal.remove(id);
            }
            int flight = sky.plot((int) step.lineage().seq(entry)).flight();
            if (flight != Sky.CLUTTER) {
                sources.computeIfAbsent(id, _ -> EvictingQueue.create(REMEMBERED_PLOTS))
                        .add(flight);
            }
        }
    }

    /** Call it once a second. */
    void sample(long nowMs) {
        TrackRows rows = picture.rows();
        var byFlight = new HashMap<Integer, List<Integer>>();
        for (int row = 0; row < rows.size(); row++) {
            int flight = rows.isOnScreen(row) ? flightOf(rows.id(row)) : COAST;
            if (flight != COAST) {
                byFlight.computeIfAbsent(flight, _ -> new ArrayList<>()).add(row);
                if (flight == Sky.CLUTTER || !isPlaced(row, flight, nowMs)) {
                    strayShownS++;
                    strayLiveS += isLive(row) ? 1 : 0;
                }
            }
        }
        for (int flight = 0; flight < careers.size(); flight++) {
            follow(flight, byFlight.getOrDefault(flight, List.of()), nowMs);
        }
    }

    private void follow(int flight, List<Integer> own, long nowMs) {
        Career career = careers.get(flight);
        if (own.size() > 1) {
            career.shownTwice.extend(nowMs);
        }
        if (own.stream().filter(this::isLive).count() > 1) {
            career.liveTwice.extend(nowMs);
        }
        if (career.plots < DUE_PLOTS
                || nowMs > career.dueUntilMs
                || !sky.flights().get(flight).isAloft(nowMs)) {
            return;
        }
        List<Integer> placed =
                own.stream().filter(row -> isPlaced(row, flight, nowMs)).toList();
        List<Long> liveIds =
                placed.stream().filter(this::isLive).map(picture.rows()::id).toList();
        career.dueS++;
        career.shownS += placed.isEmpty() ? 0 : 1;
        career.liveS += liveIds.isEmpty() ? 0 : 1;
        if (!liveIds.isEmpty() && !liveIds.contains(career.liveId)) {
            career.newIds += career.liveId == 0 ? 0 : 1;
            career.liveId = liveIds.getFirst();
        }
    }

    /** Of as many, the newest. A ship's track can list the plots that fall on it, and is no aircraft for that. */
    private int flightOf(long id) {
        Queue<Integer> last = sources.get(id);
        if (coastal.contains(id)) {
            return COAST;
        }
        return last == null
                ? Sky.CLUTTER
                : Collections.max(
                        List.copyOf(last).reversed(), Comparator.comparingInt(one -> Collections.frequency(last, one)));
    }

    private boolean isLive(int row) {
        return picture.rows().status(row) == Status.LIVE;
    }

    private boolean isPlaced(int row, int flight, long nowMs) {
        TrackRows rows = picture.rows();
        Point at = sky.plane()
                .travel(
                        sky.plane().point(rows.latE7(row), rows.lonE7(row)),
                        rows.eastMps(row),
                        rows.northMps(row),
                        (Sky.START_MS + nowMs - rows.time(row)) / 1000.0);
        Point truth = sky.flights().get(flight).at(nowMs);
        return Math.hypot(at.x() - truth.x(), at.y() - truth.y()) < FURTHEST_M;
    }

    SkyScore score() {
        return IntStream.range(0, careers.size())
                .filter(flight -> careers.get(flight).dueS > 0)
                .mapToObj(this::scoreOf)
                .reduce(new SkyScore(0, 0, 0, 0, strayLiveS, strayShownS, 0, List.of(), List.of()), SkyScore::plus);
    }

    private SkyScore scoreOf(int flight) {
        Career career = careers.get(flight);
        return new SkyScore(
                1,
                career.dueS,
                career.shownS,
                career.liveS,
                0,
                0,
                career.newIds,
                describe(flight, career.liveTwice),
                describe(flight, career.shownTwice));
    }

    private List<String> describe(int flight, Spell spell) {
        return spell.brokeAtMs == 0
                ? List.of()
                : List.of("sky " + seed + " flight " + flight + " at " + spell.brokeAtMs / 1000 + " s");
    }
}
