package harborwatch.control.state;

import harborwatch.control.topology.Topology;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.UnknownFormatException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** One step from a {@link ClusterState} to the next. */
public sealed interface Change
        permits Change.NewTopology, Change.TableEdit, Change.Barrier, Change.Resume, Change.Leap, Piece, TopologyEdit {
    void write(ByteWriter out);

    static Change read(ByteReader in) {
        int tag = in.getByte();
        return switch (tag) {
            case NewTopology.TAG -> new NewTopology(Topology.read(in));
            case TopologyEdit.TAG -> TopologyEdit.read(in);
            case TableEdit.TAG ->
                new TableEdit(in.getString(), readTable(in), new HashSet<>(in.getList(ByteReader::getString)));
            case Barrier.TAG -> new Barrier(in.getVarint(), in.getVarint());
            case Resume.TAG -> new Resume(ClusterState.read(new ByteReader(in.getBlob())));
            case Leap.TAG -> new Leap(in.getVarint());
            case Piece.TAG -> Piece.read(in);
            default -> throw new UnknownFormatException("unknown kind of change " + tag);
        };
    }

    static void writeTable(ByteWriter out, Map<String, String> table) {
        out.putList(
                table.entrySet(), (entry, _) -> out.putString(entry.getKey()).putString(entry.getValue()));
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
            out.putList(removals, (key, _) -> out.putString(key));
        }
    }

    /** Changes nothing, not even the version. Its commit proves that the leader who appended it had missed nothing. */
    record Barrier(long term, long number) implements Change {
        static final int TAG = 3;

        @Override
        public void write(ByteWriter out) {
            out.putByte(TAG).putVarint(term).putVarint(number);
        }
    }

    /** Goes on from a whole state, whose version is beyond any that entries lost from the log can have reached. */
    record Resume(ClusterState state) implements Change {
        static final int TAG = 4;

        @Override
        public void write(ByteWriter out) {
            out.putByte(TAG).putBlob(state.toBytes());
        }
    }

    /** The same from the log's own state. From level 3. */
    record Leap(long version) implements Change {
        static final int TAG = 5;

        @Override
        public void write(ByteWriter out) {
            out.putByte(TAG).putVarint(version);
        }
    }
}
