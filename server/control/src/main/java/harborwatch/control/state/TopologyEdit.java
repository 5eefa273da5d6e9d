package harborwatch.control.state;

import harborwatch.control.topology.Member;
import harborwatch.control.topology.Placement;
import harborwatch.control.topology.Standing;
import harborwatch.control.topology.Topology;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap.Run;
import harborwatch.model.CellSet.Range;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What differs between one topology and the next. Its size does not depend on the cluster's. */
public record TopologyEdit(
        List<Member> members,
        List<Map.Entry<Integer, Standing>> standings,
        List<Map.Entry<Integer, Placement>> groups,
        List<Run> cells,
        boolean balancing)
        implements Change {
    static final int TAG = 2;

    /** Nothing but a member is ever taken out of a topology, and a member's standing says so. */
    public static TopologyEdit between(Topology before, Topology after) {
        Set<Run> runsBefore = Set.copyOf(before.cells().assigned());
        return new TopologyEdit(
                changed(before.members(), after.members()).stream()
                        .map(Map.Entry::getValue)
                        .toList(),
                changed(before.standings(), after.standings()),
                changed(before.groups(), after.groups()),
                after.cells().assigned().stream()
                        .filter(run -> !runsBefore.contains(run))
                        .toList(),
                after.balancing());
    }

    Topology applyTo(Topology before) {
        Topology after = before.withBalancing(balancing);
        for (Member member : members) {
            after = after.with(member);
        }
        for (Map.Entry<Integer, Standing> standing : standings) {
            after = after.with(standing.getKey(), standing.getValue());
        }
        for (Map.Entry<Integer, Placement> group : groups) {
            after = after.with(group.getKey(), group.getValue());
        }
        return cells.isEmpty() ? after : after.with(after.cells().assign(cells));
    }

    @Override
    public void write(ByteWriter out) {
        out.putByte(TAG).putList(members, Member::write);
        out.putList(
                standings,
                (standing, _) -> out.putVarint(standing.getKey())
                        .putByte(standing.getValue().ordinal()));
        out.putList(groups, (group, _) -> group.getValue().write(out.putSignedVarint(group.getKey())));
        out.putList(
                cells,
                (run, _) -> out.putLong(run.range().first())
                        .putLong(run.range().end())
                        .putVarint(run.owner()));
        out.putByte(balancing ? 1 : 0);
    }

    static TopologyEdit read(ByteReader in) {
        return new TopologyEdit(
                in.getList(Member::read),
                in.getList(_ -> Map.entry(in.getVarintAsInt(), Standing.values()[in.getByte()])),
                in.getList(_ -> Map.entry((int) in.getSignedVarint(), Placement.read(in))),
                in.getList(_ -> new Run(new Range(in.getLong(), in.getLong()), in.getVarintAsInt())),
                in.getByte() == 1);
    }

    private static <V> List<Map.Entry<Integer, V>> changed(Map<Integer, V> before, Map<Integer, V> after) {
        return after.entrySet().stream()
                .filter(entry -> !entry.getValue().equals(before.get(entry.getKey())))
                .map(entry -> Map.entry(entry.getKey(), entry.getValue()))
                .toList();
    }
}
