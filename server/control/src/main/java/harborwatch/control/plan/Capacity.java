package harborwatch.control.plan;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.List;

/**
 * Which new copies a node could take.
 *
 * @param failedGroups the logs that it has lately been unable to start or copy
 * @param heapIsFull it could not run the workers of all its copies if they had more tracks
 */
public record Capacity(Space space, List<Integer> failedGroups, boolean heapIsFull) {
    /** The ordinals are sent. */
    public enum Space {
        FULL,
        /** It gets a copy only in place of one that must move, and has nowhere else to go. */
        TIGHT,
        AMPLE
    }

    public static final Capacity AMPLE = new Capacity(Space.AMPLE, List.of());

    public Capacity(Space space, List<Integer> failedGroups) {
        this(space, failedGroups, false);
    }

    boolean takes(int group) {
        return space != Space.FULL && !failedGroups.contains(group);
    }

    public void write(ByteWriter out) {
        out.putByte(space.ordinal());
        out.putList(failedGroups, (group, _) -> out.putSignedVarint(group));
        out.putByte(heapIsFull ? 1 : 0);
    }

    public static Capacity read(ByteReader in) {
        return new Capacity(
                Space.values()[in.getByte()], in.getList(_ -> (int) in.getSignedVarint()), in.getByte() == 1);
    }
}
