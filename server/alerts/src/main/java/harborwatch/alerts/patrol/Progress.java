package harborwatch.alerts.patrol;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;

/**
 * How far the rules have got with an update that is too much for one step. The zones go first, in the order of their ids.
 *
 * @param zone the id of the last that has judged it
 * @param entries how many of the watch lists' have
 */
record Progress(String zone, int entries) {
    static final Progress NONE = new Progress("", 0);

    void write(ByteWriter out) {
        out.putString(zone).putVarint(entries);
    }

    static Progress read(ByteReader in) {
        return new Progress(in.getString(), in.getVarintAsInt());
    }
}
