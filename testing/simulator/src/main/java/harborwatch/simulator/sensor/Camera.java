package harborwatch.simulator.sensor;

import harborwatch.model.Kind;
import harborwatch.simulator.world.Craft;
import harborwatch.simulator.world.World;
import java.util.random.RandomGenerator;

/** A camera in the air, which reports the vessels in a square below it, a frame at a time. */
final class Camera {
    private static final double DETECTION = 0.9;

    private final World world;
    private final RandomGenerator random;
    private final Feed feed;
    private final double errorM;
    private long frame;

    Camera(String name, World world, Feed.Context context) {
        this.world = world;
        random = context.random();
        feed = new Feed(name, false, context);
        errorM = random.nextDouble(8, 15);
        frame = context.startMs() % 1_000_000_000;
    }

    /** Returns the number of reports. */
    int takeFrame(long timeMs, double centreX, double centreY, double halfSideM) {
        int before = feed.rows().size();
        frame++;
        world.forEachNear(centreX, centreY, halfSideM, craft -> {
            if (craft.kind() == Kind.VESSEL
                    && craft.isPresent(timeMs)
                    && Math.abs(craft.xAt(timeMs) - centreX) < halfSideM
                    && Math.abs(craft.yAt(timeMs) - centreY) < halfSideM
                    && random.nextDouble() < DETECTION) {
                report(craft, timeMs);
            }
        });
        return feed.rows().size() - before;
    }

    void send(long nowMs) {
        feed.send(nowMs);
    }

    private void report(Craft craft, long timeMs) {
        double dx = errorM * random.nextGaussian();
        double dy = errorM * random.nextGaussian();
        double missM = Math.sqrt(dx * dx + dy * dy);
        int row = feed.report(timeMs, craft.xAt(timeMs) + dx, craft.yAt(timeMs) + dy, craft.id(), missM);
        feed.stateError(row, errorM);
        feed.rows().scan[row] = frame;
        feed.rows().kind[row] = Kind.VESSEL.code();
    }
}
