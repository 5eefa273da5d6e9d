package harborwatch.history;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.TrackRows;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** The phases of the tracks of a {@link Minute}, by slot. Most look the same from their first point on, and have none. */
final class MinutePhases {
    /** In place of a time: since the track's first point in the minute. */
    static final long FIRST_POINT = 0;
    /** The earliest time that is one. */
    static final long EVER = 1;

    private final Int2ObjectLinkedOpenHashMap<List<Phase>> bySlot = new Int2ObjectLinkedOpenHashMap<>();

    /** For a track whose first update in the minute is no point. */
    void begin(int slot, Phase first) {
        bySlot.put(slot, new ArrayList<>(List.of(first)));
    }

    /** A row is about to be replaced by one that looks different. */
    void change(TrackRows rows, int slot, Phase next) {
        if (!bySlot.containsKey(slot)) {
            begin(slot, new Phase(Phase.lookOf(rows, slot), FIRST_POINT, rows.version(slot)));
        }
        bySlot.get(slot).add(next);
    }

    List<Phase> of(int slot) {
        return List.copyOf(bySlot.getOrDefault(slot, List.of()));
    }

    /** For a track whose first point is a late report's. Screens had it only from the first of the others. */
    List<Phase> datedFrom(long time, TrackRows rows, int slot) {
        return bySlot
                .getOrDefault(slot, List.of(new Phase(Phase.lookOf(rows, slot), FIRST_POINT, rows.version(slot))))
                .stream()
                .map(phase -> phase.since() == FIRST_POINT ? phase.since(time) : phase)
                .toList();
    }

    void write(ByteWriter out) {
        out.putVarint(bySlot.size());
        bySlot.keySet().forEach((int slot) -> Phase.write(out.putVarint(slot), bySlot.get(slot)));
    }

    /** Those of some slots, each under its place among them. */
    void writeChanges(ByteWriter out, int[] slots) {
        int[] places = IntStream.range(0, slots.length)
                .filter(at -> bySlot.containsKey(slots[at]))
                .toArray();
        out.putVarint(places.length);
        for (int at : places) {
            Phase.write(out.putVarint(at), bySlot.get(slots[at]));
        }
    }

    /** Replaces those of the slots that were written, which never have fewer than before. */
    void read(ByteReader in, IntUnaryOperator slotAt) {
        for (int left = in.getCount(); left > 0; left--) {
            bySlot.put(slotAt.applyAsInt(in.getVarintAsInt()), new ArrayList<>(Phase.read(in)));
        }
    }
}
