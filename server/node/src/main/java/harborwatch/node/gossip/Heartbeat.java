package harborwatch.node.gossip;

import harborwatch.control.plan.GroupReport;
import harborwatch.control.topology.Lists;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * What each node tells every other, several times a second.
 *
 * @param claims the groups that the sender was last elected to lead
 */
public record Heartbeat(ClockNews clock, List<Reading> claims, long stateVersion, Condition condition, String release) {
    private static final int VERSION = 1;

    /** A group and its epoch. */
    public record Reading(int of, long value) {
        private void write(ByteWriter out) {
            out.putSignedVarint(of).putSignedVarint(value);
        }

        private static Reading read(ByteReader in) {
            return new Reading((int) in.getSignedVarint(), in.getSignedVarint());
        }
    }

    /**
     * How a node's replicas are doing.
     *
     * @param standingBy it wants no work, because it is starting or stopping
     * @param waiting why some may not vote yet, or empty
     * @param reports of the groups that it leads
     */
    public record Condition(boolean standingBy, String waiting, List<GroupReport> reports) {
        public static final Condition STARTING = new Condition(true, "", List.of());
    }

    ByteBuffer encode() {
        var out = new ByteWriter().putByte(VERSION);
        clock.write(out);
        Lists.write(out, claims, Reading::write);
        out.putVarint(stateVersion).putByte(condition.standingBy() ? 1 : 0).putString(condition.waiting());
        Lists.write(out, condition.reports(), GroupReport::write);
        return out.putString(release).view();
    }

    static Heartbeat decode(ByteBuffer bytes) {
        var in = new ByteReader(bytes).expectVersion("a heartbeat", VERSION);
        return new Heartbeat(
                ClockNews.read(in),
                Lists.read(in, Reading::read),
                in.getVarint(),
                new Condition(in.getByte() == 1, in.getString(), Lists.read(in, GroupReport::read)),
                in.getString());
    }
}
