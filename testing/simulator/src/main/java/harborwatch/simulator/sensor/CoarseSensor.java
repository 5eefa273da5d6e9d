package harborwatch.simulator.sensor;

import harborwatch.simulator.scenario.Mishap;
import harborwatch.simulator.world.Craft;
import harborwatch.simulator.world.Truth;
import java.util.List;

/** Reports every tenth object, kilometres off, as a direction finder or an over-the-horizon radar would. */
final class CoarseSensor implements Sensor {
    private static final float ERROR_M = 5_000;
    private static final long PERIOD_MS = 2_000;
    private static final int ONE_IN = 10;

    private final List<Craft> fleet;
    private final Feed.Context context;
    private final Feed feed;
    private long nextScanMs;

    CoarseSensor(List<Craft> fleet, Feed.Context context) {
        this.fleet = fleet;
        this.context = context;
        feed = new Feed("coarse", false, context);
    }

    @Override
    public void observe(long nowMs) {
        if (nowMs < nextScanMs || !context.suffers(Mishap.COARSE_SENSOR, nowMs)) {
            return;
        }
        nextScanMs = nowMs + PERIOD_MS;
        for (int index = 0; index < fleet.size(); index += ONE_IN) {
            Craft craft = fleet.get(index);
            if (craft.isPresent(nowMs)) {
                double x = craft.xAt(nowMs) + ERROR_M * context.random().nextGaussian();
                double y = craft.yAt(nowMs) + ERROR_M * context.random().nextGaussian();
                // No tracker can tell whose plot this is, so the scorer is not told either.
                int row = feed.report(nowMs, x, y, Truth.NOBODY, Double.NaN);
                feed.rows().errM[row] = ERROR_M;
                feed.rows().scan[row] = nowMs / PERIOD_MS;
            }
        }
        feed.send(nowMs);
    }
}
