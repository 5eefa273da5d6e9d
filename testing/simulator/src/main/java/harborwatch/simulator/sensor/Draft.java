package harborwatch.simulator.sensor;

import harborwatch.model.Observations;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Labelled reports that are not yet a packet. */
final class Draft {
    final Observations rows = new Observations();

    private final IntArrayList objects = new IntArrayList();
    private final FloatArrayList errorsM = new FloatArrayList();

    /** Labels the row that was last added. */
    void label(int object, float errorM) {
        objects.add(object);
        errorsM.add(errorM);
    }

    void add(Draft source, int row) {
        rows.add(source.rows, row);
        label(source.objects.getInt(row), source.errorsM.getFloat(row));
    }

    /** Moves the reports into a packet. */
    Packet seal(long sendMs) {
        var copy = new Observations(rows.size());
        copy.addAll(rows);
        var packet = new Packet(sendMs, copy, objects.toIntArray(), errorsM.toFloatArray(), false);
        clear();
        return packet;
    }

    void clear() {
        rows.clear();
        objects.clear();
        errorsM.clear();
    }
}
