package harborwatch.node.link;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;

/**
 * Which founding of the cluster a node's data comes from. Only nodes of one founding are linked.
 *
 * @param founding its id, or empty while the node has no data
 */
public record Origin(String founding, Stage stage) {
    public static final Origin NONE = new Origin("", Stage.UNKNOWN);

    /** What the node knows of the cluster's past. The ordinals are sent and stored. */
    public enum Stage {
        UNKNOWN,
        /** This node has begun the founding, and has yet to see it committed. */
        UNDER_WAY,
        /** The cluster has been founded, whether or not the node still has data. */
        FOUNDED
    }

    public boolean isBlank() {
        return founding.isEmpty();
    }

    public ByteWriter write(ByteWriter out) {
        return out.putString(founding).putByte(stage.ordinal());
    }

    public static Origin read(ByteReader in) {
        return new Origin(in.getString(), Stage.values()[in.getByte()]);
    }
}
