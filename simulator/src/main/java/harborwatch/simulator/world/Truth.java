package harborwatch.simulator.world;

import harborwatch.model.Kind;

/**
 * Where every object really is at one moment, on the {@link Plane}. The arrays run over the places in the fleet;
 * object {@code id} has place {@code id % ids.length}.
 *
 * @param ids the object in each place, or {@link #NOBODY}
 */
public record Truth(long timeMs, int[] ids, float[] x, float[] y, Kind[] kinds, boolean[] inHarbor) {
    /** The label of an empty place, and of a false plot. */
    public static final int NOBODY = -1;
}
