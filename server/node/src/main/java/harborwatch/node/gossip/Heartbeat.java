package harborwatch.node.gossip;

import harborwatch.control.plan.Capacity;
import harborwatch.control.plan.GroupReport;
import harborwatch.control.topology.Lists;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Levels;
import java.util.List;

/**
 * What a node says of itself, several times a second. Others pass it on as it is. A later release may add to its end.
 *
 * @param claims the groups that the node was last elected to lead
 * @param followers how the nodes that follow its logs keep up
 * @param readersLagMs how far it is behind with serving its live readers, or 0 if that is harmless
 */
public record Heartbeat(
        List<Claim> claims,
        long stateVersion,
        Condition condition,
        FollowerPace.Verdicts followers,
        long readersLagMs,
        String release,
        Levels levels) {
    public record Claim(int group, long epoch) {
        private void write(ByteWriter out) {
            out.putSignedVarint(group).putVarint(epoch);
        }

        private static Claim read(ByteReader in) {
            return new Claim((int) in.getSignedVarint(), in.getVarint());
        }
    }

    /**
     * How a node's replicas are doing.
     *
     * @param standingBy it wants no work, because it is starting or stopping
     * @param waiting why some may not vote yet, or what ails them, or empty
     * @param reports of the groups that it leads
     */
    public record Condition(boolean standingBy, String waiting, List<GroupReport> reports, Capacity capacity) {
        public static final Condition STARTING = new Condition(true, "", List.of());

        /** Of a node that could take any copy. */
        public Condition(boolean standingBy, String waiting, List<GroupReport> reports) {
            this(standingBy, waiting, reports, Capacity.AMPLE);
        }

        public Condition waitingFor(String reason) {
            return new Condition(standingBy, reason, reports, capacity);
        }
    }

    /** What others act on, and so must hear of at once. The rest is figures. */
    Object essentials() {
        return List.of(
                claims,
                condition.standingBy(),
                condition.capacity(),
                followers.slow(),
                readersLagMs / 1_000,
                condition.reports().stream()
                        .map(report -> List.of(
                                report.group(), report.epoch(), report.members(), report.moved(), report.hasRoom()))
                        .toList());
    }

    byte[] encode() {
        var out = new ByteWriter();
        out.putList(claims, Claim::write);
        out.putVarint(stateVersion).putByte(condition.standingBy() ? 1 : 0).putString(condition.waiting());
        out.putList(condition.reports(), GroupReport::write);
        condition.capacity().write(out);
        Lists.writeInts(out, followers.slow());
        Lists.writeInts(out, followers.prompt());
        levels.write(out.putVarint(readersLagMs).putString(release));
        return out.toBytes();
    }

    static Heartbeat decode(byte[] bytes) {
        var in = new ByteReader(bytes);
        return new Heartbeat(
                in.getList(Claim::read),
                in.getVarint(),
                new Condition(in.getByte() == 1, in.getString(), in.getList(GroupReport::read), Capacity.read(in)),
                new FollowerPace.Verdicts(Lists.readInts(in), Lists.readInts(in)),
                in.getVarint(),
                in.getString(),
                Levels.read(in));
    }
}
