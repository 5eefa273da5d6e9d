package harborwatch.simulator.sensor;

import harborwatch.simulator.world.Craft;

/** A drone that films the water below it. */
final class Patrol implements Sensor {
    private static final double HALF_VIEW_M = 1_100;

    private final Craft drone;
    private final Camera camera;
    private final Feed.Context context;
    private final double periodMs;
    private double nextFrameMs;

    Patrol(Craft drone, Camera camera, Feed.Context context) {
        this.drone = drone;
        this.camera = camera;
        this.context = context;
        periodMs = 1_000 / context.scenario().sensors().tempo();
        nextFrameMs = context.startMs() + context.random().nextDouble(periodMs);
    }

    @Override
    public void observe(long nowMs) {
        while (nextFrameMs <= nowMs) {
            long timeMs = (long) nextFrameMs;
            if (drone.isPresent(timeMs)) {
                camera.takeFrame(timeMs, drone.xAt(timeMs), drone.yAt(timeMs), HALF_VIEW_M);
            }
            camera.send(nowMs);
            nextFrameMs += periodMs / context.surgeAt(nowMs);
        }
    }
}
