package harborwatch.simulator.world;

import harborwatch.model.Kind;

/**
 * Where every object really is at one moment, on the {@link Plane}. The arrays run over the fleet's slots.
 *
 * @param ids the object in each slot, or {@link #NOBODY}
 */
public record Truth(long timeMs, int[] ids, float[] x, float[] y, Kind[] kinds, boolean[] inHarbor) {
    /** The label of an empty slot, and of a false plot. */
    public static final int NOBODY = -1;

    public int slotOf(int object) {
        return object % ids.length;
    }

    public boolean isPresent(int object) {
        return object != NOBODY && ids[slotOf(object)] == object;
    }
}
