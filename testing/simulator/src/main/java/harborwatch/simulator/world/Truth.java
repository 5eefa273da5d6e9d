package harborwatch.simulator.world;

import harborwatch.model.Kind;

/**
 * Where every object really is at one moment, on the {@link Plane}. The arrays run over the fleet's slots.
 *
 * @param ids the object in each slot, or {@link #NOBODY}
 * @param lengthsM zero in a scenario whose objects are points
 * @param headingsRad clockwise from the y axis
 */
public record Truth(
        long timeMs,
        int[] ids,
        float[] x,
        float[] y,
        float[] lengthsM,
        float[] headingsRad,
        Kind[] kinds,
        boolean[] inHarbor) {
    /** The label of an empty slot, and of a false plot. */
    public static final int NOBODY = -1;

    public int slotOf(int object) {
        return object % ids.length;
    }

    /** The square of the distance to the nearest point of an object's keel. */
    public double missSquared(double atX, double atY, int slot) {
        double dx = atX - x[slot];
        double dy = atY - y[slot];
        double halfM = lengthsM[slot] / 2;
        double aheadM = halfM == 0 ? 0 : dx * Math.sin(headingsRad[slot]) + dy * Math.cos(headingsRad[slot]);
        double aboardM = Math.clamp(aheadM, -halfM, halfM);
        return Math.max(0, dx * dx + dy * dy - aboardM * (2 * aheadM - aboardM));
    }

    public boolean isPresent(int object) {
        return object != NOBODY && ids[slotOf(object)] == object;
    }
}
