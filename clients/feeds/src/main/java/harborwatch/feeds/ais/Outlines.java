package harborwatch.feeds.ais;

import harborwatch.model.Outline;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;

/** Each ship's {@link Outline}, which it sends every six minutes and apart from its positions. */
final class Outlines {
    private static final int MAX_SHIPS = 200_000;

    private final Int2IntLinkedOpenHashMap byMmsi = new Int2IntLinkedOpenHashMap();

    /** Many ships share the MMSI 0, so it has none. */
    void put(int mmsi, int outline) {
        if (mmsi != 0) {
            byMmsi.putAndMoveToLast(mmsi, outline);
        }
        if (byMmsi.size() > MAX_SHIPS) {
            byMmsi.removeFirstInt();
        }
    }

    int of(int mmsi) {
        return byMmsi.getOrDefault(mmsi, Outline.NONE);
    }
}
