package harborwatch.simulator.sensor;

/**
 * What a radar's owner knows about it.
 *
 * @param northMs one moment at which its beam, turning clockwise, points to true north
 */
public record RadarSite(String sensor, int latE7, int lonE7, double periodMs, double northMs) {}
