package harborwatch.control.state;

import harborwatch.control.topology.Lists;
import harborwatch.control.topology.Topology;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.FormatException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** One step from a {@link ClusterState} to the next. */
public sealed interface Change permits Change.NewTopology, Change.TableEdit, TopologyEdit {
    void write(ByteWriter out);

    static Change read(ByteReader in) {
        int tag = in.getByte();
        return switch (tag) {
            case NewTopology.TAG -> new NewTopology(Topology.read(in));
            case TopologyEdit.TAG -> TopologyEdit.read(in);
            case TableEdit.TAG ->
                new TableEdit(in.getString(), readTable(in), Set.copyOf(Lists.read(in, ByteReader::getString)));
            default -> throw new FormatException("unknown kind of change " + tag);
        };
    }

    static void writeTable(ByteWriter out, Map<String, String> table) {
        Lists.write(
                out,
                table.entrySet(),
                (entry, _) -> out.putString(entry.getKey()).putString(entry.getValue()));
    }

    static Map<String, String> readTable(ByteReader in) {
        var table = new HashMap<String, String>();
        for (int left = in.getCount(); left > 0; left--) {
            table.put(in.getString(), in.getString());
        }
        return table;
    }

    record NewTopology(Topology topology) implements Change {
        static final int TAG = 0;

        @Override
        public void write(ByteWriter out) {
            topology.write(out.putByte(TAG));
        }
    }

    /** Removes, then puts. */
    record TableEdit(String table, Map<String, String> puts, Set<String> removals) implements Change {
        static final int TAG = 1;

        @Override
        public void write(ByteWriter out) {
            writeTable(out.putByte(TAG).putString(table), puts);
            Lists.write(out, removals, (key, _) -> out.putString(key));
        }
    }
}
