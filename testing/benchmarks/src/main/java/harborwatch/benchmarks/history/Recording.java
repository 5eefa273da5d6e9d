package harborwatch.benchmarks.history;

import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.world.Plane;
import harborwatch.simulator.world.Truth;
import harborwatch.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Five minutes of a coast's true motion, played forward and backward for as long as is needed, with fresh noise. */
final class Recording {
    static final long STEP_MS = 2_000;

    private static final int FRAMES = 150;
    /** Far above the ids that workers give out. */
    private static final long FIRST_ID = 1L << 62;

    private static final int NOISE_E7 = 500;

    private record Frame(Truth truth, int[] latE7, int[] lonE7) {}

    private final List<Frame> frames = new ArrayList<>();

    Recording(Scenario scenario) {
        Plane plane = Simulation.planeOf(scenario);
        var world = new World(scenario, plane, 0, new SplittableRandom(scenario.seed()));
        var truths = new ArrayList<Truth>();
        while (truths.size() <= FRAMES) {
            world.advanceOneSecond();
            if (world.timeMs() % STEP_MS == 0) {
                truths.add(world.truth());
            }
        }
        frames.addAll(
                truths.parallelStream().map(truth -> project(truth, plane)).toList());
    }

    /** Every object's update at a multiple of the step. */
    TrackRows updatesAt(long time) {
        long step = time / STEP_MS;
        Frame now = frame(step);
        Truth next = frame(step + 1).truth;
        var noise = new SplittableRandom(step);
        var rows = new TrackRows(now.latE7.length);
        for (int slot = 0; slot < now.latE7.length; slot++) {
            Kind kind = now.truth.kinds()[slot];
            int row = rows.add(FIRST_ID + slot);
            rows.setHead(row, step, Status.LIVE, kind, 0);
            rows.setPosition(
                    row,
                    time + noise.nextInt(500),
                    now.latE7[slot] + noise.nextInt(NOISE_E7),
                    now.lonE7[slot] + noise.nextInt(NOISE_E7),
                    noise.nextFloat(2, 20),
                    kind == Kind.VESSEL ? Float.NaN : noise.nextFloat(990, 1010));
            rows.setVelocity(
                    row,
                    (next.x()[slot] - now.truth.x()[slot]) * 1000 / STEP_MS + noise.nextFloat(-0.3f, 0.3f),
                    (next.y()[slot] - now.truth.y()[slot]) * 1000 / STEP_MS + noise.nextFloat(-0.3f, 0.3f));
            rows.setIdentity(row, kind == Kind.VESSEL ? Identity.mmsi(200_000_000 + slot) : Identity.NONE, null);
        }
        return rows;
    }

    private Frame frame(long step) {
        return frames.get(Math.abs((int) (step % (2 * FRAMES)) - FRAMES));
    }

    private static Frame project(Truth truth, Plane plane) {
        var frame = new Frame(truth, new int[truth.x().length], new int[truth.x().length]);
        for (int slot = 0; slot < truth.x().length; slot++) {
            frame.latE7[slot] = plane.latE7(truth.x()[slot], truth.y()[slot]);
            frame.lonE7[slot] = plane.lonE7(truth.x()[slot], truth.y()[slot]);
        }
        return frame;
    }
}
