package harborwatch.control.plan;

import harborwatch.control.topology.Lists;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.List;

/**
 * Which new copies a node could take.
 *
 * @param failedGroups the logs that it has lately been unable to start or copy
 */
public record Capacity(boolean hasRoom, List<Integer> failedGroups) {
    public static final Capacity AMPLE = new Capacity(true, List.of());

    boolean takes(int group) {
        return hasRoom && !failedGroups.contains(group);
    }

    public void write(ByteWriter out) {
        out.putByte(hasRoom ? 1 : 0);
        Lists.write(out, failedGroups, (group, _) -> out.putSignedVarint(group));
    }

    public static Capacity read(ByteReader in) {
        return new Capacity(in.getByte() == 1, Lists.read(in, _ -> (int) in.getSignedVarint()));
    }
}
