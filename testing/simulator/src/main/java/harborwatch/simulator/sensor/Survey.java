package harborwatch.simulator.sensor;

import harborwatch.simulator.scenario.HotSpot;
import harborwatch.simulator.world.World;
import java.util.List;
import java.util.stream.IntStream;

/** The swarm over a hot spot. Its cameras tile the square, and take frames in turn to keep up a set rate. */
final class Survey implements Sensor {
    private static final int TILES_PER_SIDE = 6;
    private static final double TILE_M = HotSpot.SIDE_M / TILES_PER_SIDE;
    private static final long SEND_EVERY_MS = 100;

    private final HotSpot spot;
    private final List<Camera> cameras;
    private final long startMs;
    private final double coastLengthM;
    private final double msPerReport;
    private double clockMs;
    private long nextSendMs;
    private int tile;

    Survey(HotSpot spot, World world, Feed.Context context) {
        this.spot = spot;
        cameras = IntStream.rangeClosed(1, TILES_PER_SIDE * TILES_PER_SIDE)
                .mapToObj(number -> new Camera("survey-" + number, world, context))
                .toList();
        startMs = context.startMs();
        coastLengthM = context.scenario().traffic().lengthM();
        msPerReport = 1_000 / context.scenario().ordinaryRate();
        clockMs = (double) startMs;
    }

    @Override
    public void observe(long nowMs) {
        double centreX = spot.centreX(nowMs - startMs, coastLengthM);
        while (clockMs <= nowMs) {
            int column = tile / TILES_PER_SIDE;
            double x = centreX + (column + 0.5) * TILE_M - HotSpot.SIDE_M / 2;
            double y = (tile % TILES_PER_SIDE + 0.5) * TILE_M - HotSpot.SIDE_M / 2;
            clockMs += msPerReport * Math.max(1, cameras.get(tile).takeFrame((long) clockMs, x, y, TILE_M / 2));
            tile = (tile + 1) % cameras.size();
        }
        if (nowMs >= nextSendMs) {
            cameras.forEach(camera -> camera.send(nowMs));
            nextSendMs = nowMs + SEND_EVERY_MS;
        }
    }
}
