package harborwatch.simulator.scenario;

/**
 * What watches the coast.
 *
 * @param transponderShare the share of vessels that carry a transponder
 * @param droneCameras whether the drones report the vessels below them
 * @param tempo how much faster than usual the sensors report; at 1 a radar turns once in 2.5 s
 * @param prefix begins their names, so that a cluster does not take them for an earlier run's sensors elsewhere
 */
public record Sensors(
        int radars,
        int receivers,
        double transponderShare,
        boolean droneCameras,
        double tempo,
        Surge surge,
        String prefix) {
    public Sensors(int radars, int receivers, double transponderShare, boolean droneCameras, double tempo) {
        this(radars, receivers, transponderShare, droneCameras, tempo, Surge.NONE, "");
    }

    /** Tessaly's cover, for a coast of any length. */
    public static Sensors along(double lengthM) {
        int radars = Math.max(5, (int) Math.round(lengthM / 5_000));
        return new Sensors(radars, Math.max(3, radars * 3 / 8), 0.5, true, 1);
    }

    Sensors withTempo(double newTempo) {
        return new Sensors(radars, receivers, transponderShare, droneCameras, newTempo, surge, prefix);
    }

    public Sensors with(Surge value) {
        return new Sensors(radars, receivers, transponderShare, droneCameras, tempo, value, prefix);
    }

    public Sensors withPrefix(String value) {
        return new Sensors(radars, receivers, transponderShare, droneCameras, tempo, surge, value);
    }

    public double surgeAt(long elapsedMs) {
        return surge.timesAt(elapsedMs);
    }
}
