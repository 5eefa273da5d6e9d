package harborwatch.simulator.sensor;

import harborwatch.model.Observations;

/**
 * What one sensor sends at one time, with the truth that only a judge may see. Nobody changes a packet.
 *
 * @param objects each row's true source, or {@code Truth.NOBODY} for clutter
 * @param errorsM each row's distance from its source; NaN for clutter and wild fixes
 * @param repeat true if the same rows were sent before
 */
public record Packet(long sendMs, Observations rows, int[] objects, float[] errorsM, boolean repeat) {
    public String sensor() {
        return rows.sensor[0];
    }
}
