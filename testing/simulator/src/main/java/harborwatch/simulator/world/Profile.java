package harborwatch.simulator.world;

import java.util.random.RandomGenerator;

/** A flight's height over time. Half keep their level. The rest climb, level off, descend and level off, each at once. */
public record Profile(double levelM, double swingM, double periodS, double phase) {
    private static final double STEEPEST_MPS = 25;
    private static final double LOW_M = 1_000;

    public static Profile draw(double levelM, RandomGenerator random) {
        double climbMps = random.nextDouble(0.1, 1) * STEEPEST_MPS * Math.clamp(levelM / LOW_M, 0.2, 1);
        double swingM = Math.min(levelM / 2, random.nextDouble(150, 1_500));
        return new Profile(levelM, random.nextBoolean() ? 0 : swingM, 8 * swingM / climbMps, random.nextDouble());
    }

    public double heightAt(long elapsedMs) {
        double turn = swingM == 0 ? 0 : (elapsedMs * 1e-3 / periodS + phase) % 1;
        return levelM + swingM * Math.clamp(8 * Math.abs(turn - 0.5) - 2, -1, 1);
    }
}
