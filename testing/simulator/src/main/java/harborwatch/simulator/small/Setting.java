package harborwatch.simulator.small;

import harborwatch.simulator.scenario.Site;

/**
 * What should make no difference to a world's picture.
 *
 * @param sensorPrefix goes before every sensor's name
 * @param withStrangers whether one more coast, far away, has ships and a radar
 */
public record Setting(Site site, long startMs, String sensorPrefix, boolean withStrangers) {
    private static final long EARLIEST_S = 1_500_000_000;
    private static final long LATEST_S = 2_500_000_000L;

    /** Anywhere up to 80 degrees from the equator, and now and then on the antimeridian. */
    public static Setting draw(long seed) {
        var dice = new Dice(Recipe.of(seed), "setting");
        var site = new Site(dice.nextDouble(-80, 80), dice.chance(0.03) ? 180 : dice.nextDouble(-180, 180), 90);
        return new Setting(site, dice.nextLong(EARLIEST_S, LATEST_S) * 1000, "", false);
    }
}
