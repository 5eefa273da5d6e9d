package harborwatch.checker.skies;

import harborwatch.checker.offline.Partitioning;
import harborwatch.checker.offline.TrackerGroup;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.sky.Sky;
import harborwatch.tracking.existence.DoubleOdds;
import java.util.ArrayDeque;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/** How skies are played: by how many trackers, whether new ones take over halfway, and of what sort they are. */
public record SkyRun(int trackers, boolean hasTakeover, Sky.Sort sort) {
    private static final int CELL_LEVEL = 9;
    private static final long STEP_MS = 100;

    public SkyScore play(long firstSeed, int skies, int threads) {
        return LongStream.range(firstSeed, firstSeed + skies)
                .boxed()
                .gather(Gatherers.mapConcurrent(threads, this::play))
                .reduce(SkyScore.NONE, SkyScore::plus);
    }

    public SkyScore play(long seed) {
        var sky = new Sky(seed, sort);
        Simulation coast = sort == Sky.Sort.COAST ? new Simulation(sky.coast(), Sky.START_MS) : null;
        var judge = new SkyJudge(seed, sky);
        var group = new TrackerGroup(new Partitioning(trackers, CELL_LEVEL), DoubleOdds.FITTED);
        var unsent = new ArrayDeque<>(sky.inOrderOfArrival());
        for (long nowMs = STEP_MS; nowMs <= Sky.DURATION_MS; nowMs += STEP_MS) {
            while (!unsent.isEmpty() && unsent.element().sentMs() <= nowMs) {
                judge.sent(unsent.element());
                group.route(sky.rows(), unsent.remove().row());
            }
            if (coast != null) {
                coast.advanceTo(Sky.START_MS + nowMs, group::admit, _ -> {});
            }
            group.step(Sky.START_MS + nowMs, judge::published);
            if (hasTakeover && nowMs == Sky.DURATION_MS / 2) {
                group.restartAll(Sky.START_MS + nowMs);
            }
            if (nowMs % 1000 == 0) {
                judge.sample(nowMs);
            }
        }
        return judge.score();
    }
}
