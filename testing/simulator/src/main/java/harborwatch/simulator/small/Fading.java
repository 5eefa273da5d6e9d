package harborwatch.simulator.small;

import java.util.random.RandomGenerator;

/** An echo that is there for a while and then gone, over and over, as a ship swings at anchor. */
public record Fading(long thereMs, long goneMs, long phaseMs) {
    public static final Fading NEVER = new Fading(1, 0, 0);

    public static Fading draw(RandomGenerator random) {
        return new Fading(random.nextLong(15_000, 60_000), random.nextLong(20_000, 90_000), random.nextLong(150_000));
    }

    public boolean hides(long timeMs) {
        return Math.floorMod(timeMs + phaseMs, thereMs + goneMs) >= thereMs;
    }
}
