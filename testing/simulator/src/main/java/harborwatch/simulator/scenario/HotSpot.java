package harborwatch.simulator.scenario;

/**
 * A 10 km square under survey by a swarm of cameras, which together report as much as all other sensors.
 *
 * @param speedMps how fast the square moves along the coast, to and fro
 * @param jumpM how far it jumps, to and fro
 */
public record HotSpot(double speedMps, double jumpM, long jumpEveryMs) {
    public static final double SIDE_M = 10_000;
    public static final HotSpot STILL = new HotSpot(0, 0, Long.MAX_VALUE);

    /** The centre's distance along the coast from the harbor mouth. */
    public double centreX(long elapsedMs, double coastLengthM) {
        double reach = Math.max(1, (coastLengthM - SIDE_M) / 2);
        double travelled = (speedMps * elapsedMs / 1000 + reach) % (4 * reach);
        double drift = reach - Math.abs(travelled - 2 * reach);
        return drift + (elapsedMs / jumpEveryMs % 2 == 0 ? -jumpM : jumpM) / 2;
    }
}
