package harborwatch.control.state;

import harborwatch.control.registry.Table;
import harborwatch.control.registry.Tables;
import harborwatch.control.topology.Topology;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.HashMap;
import java.util.Map;

/**
 * All that the controller has decided. Immutable.
 *
 * @param version rises with each change. At 0 the topology is only what this node's settings imply.
 */
public record ClusterState(long version, Topology topology, Map<String, Map<String, String>> tables) {
    private static final int FORMAT_VERSION = 1;

    public static ClusterState initial(Topology topology) {
        return new ClusterState(0, topology, Map.of());
    }

    public Map<String, String> table(String name) {
        return tables.getOrDefault(name, Map.of());
    }

    /** Up to 0.13.0 a cluster could be founded with spare shards. They count as ordinary ones. */
    public int foundingSpares() {
        return Integer.parseInt(table(Tables.LAYOUT).getOrDefault("spares", "0"));
    }

    /** The next state, or this one if the entry does not follow it. */
    public ClusterState after(Entry entry) {
        if (entry.follows() != version) {
            return this;
        }
        return switch (entry.change()) {
            case Change.NewTopology(Topology next) -> new ClusterState(version + 1, next, tables);
            case Change.Barrier _, Piece _ -> this;
            case Change.Leap(long to) -> new Leaps(this).to(to);
            case Change.Resume(ClusterState whole) -> whole;
            case TopologyEdit edit -> new ClusterState(version + 1, edit.applyTo(topology), tables);
            case Change.TableEdit edit -> {
                var next = new HashMap<>(tables);
                next.put(edit.table(), Table.copyOf(table(edit.table())).after(edit.puts(), edit.removals()));
                if (Edits.areChangedBy(edit.table(), this)) {
                    next.put(Tables.EDITS, Edits.after(this, edit));
                }
                yield new ClusterState(version + 1, topology, Map.copyOf(next));
            }
        };
    }

    public byte[] toBytes() {
        var out = new ByteWriter().putByte(FORMAT_VERSION).putVarint(version);
        topology.write(out);
        out.putList(
                tables.entrySet(), (table, _) -> Change.writeTable(out.putString(table.getKey()), table.getValue()));
        return out.toBytes();
    }

    public static ClusterState read(ByteReader in) {
        long version = in.expectVersion("the cluster's state", FORMAT_VERSION).getVarint();
        Topology topology = Topology.read(in);
        var tables = new HashMap<String, Map<String, String>>();
        for (int left = in.getCount(); left > 0; left--) {
            tables.put(in.getString(), Table.copyOf(Change.readTable(in)));
        }
        return new ClusterState(version, topology, Map.copyOf(tables));
    }
}
