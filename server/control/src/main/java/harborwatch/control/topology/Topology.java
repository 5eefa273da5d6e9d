package harborwatch.control.topology;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The cluster's nodes, which of them hold each replicated log, and which shard owns each cell. Immutable.
 *
 * @param standings of every node that there has ever been
 * @param groups the placement of each replicated log: {@link #CONTROLLER}, then the shards from 0
 * @param balancing whether the controller moves cells by itself
 */
public record Topology(
        SortedMap<Integer, Member> members,
        SortedMap<Integer, Standing> standings,
        SortedMap<Integer, Placement> groups,
        CellMap cells,
        boolean balancing) {
    /** The group of the controller's own log. Every other group is a shard. */
    public static final int CONTROLLER = -1;

    public static Topology empty(CellMap cells) {
        return new Topology(
                Collections.emptySortedMap(), Collections.emptySortedMap(), Collections.emptySortedMap(), cells, true);
    }

    public int shardCount() {
        return groups.isEmpty() ? 0 : groups.lastKey() + 1;
    }

    public Placement placement(int group) {
        Placement placement = groups.get(group);
        if (placement == null) {
            throw new IllegalArgumentException("there is no shard " + group);
        }
        return placement;
    }

    public Member member(int node) {
        Member member = members.get(node);
        if (member == null) {
            throw new IllegalArgumentException("there is no node " + node);
        }
        return member;
    }

    public boolean is(int node, Standing standing) {
        return standings.get(node) == standing;
    }

    public List<Integer> nodesThatAre(Standing standing) {
        return standings.keySet().stream().filter(node -> is(node, standing)).toList();
    }

    public List<Integer> groupsOn(int node) {
        return groups.keySet().stream()
                .filter(group -> placement(group).includes(node))
                .toList();
    }

    /** Adds a node, or notes a known one's new zone and addresses. */
    public Topology with(Member member) {
        Standing standing = standings.getOrDefault(member.id(), Standing.ACTIVE);
        return new Topology(
                put(members, member.id(), member), put(standings, member.id(), standing), groups, cells, balancing);
    }

    public Topology with(int node, Standing standing) {
        var remaining = new TreeMap<>(members);
        if (standing == Standing.REMOVED) {
            remaining.remove(node);
        }
        return new Topology(
                Collections.unmodifiableSortedMap(remaining), put(standings, node, standing), groups, cells, balancing);
    }

    public Topology with(int group, Placement placement) {
        return new Topology(members, standings, put(groups, group, placement), cells, balancing);
    }

    public Topology with(CellMap newCells) {
        return new Topology(members, standings, groups, newCells, balancing);
    }

    public Topology withoutShards() {
        return new Topology(members, standings, groups.headMap(0), cells, balancing);
    }

    public Topology withBalancing(boolean on) {
        return new Topology(members, standings, groups, cells, on);
    }

    public void write(ByteWriter out) {
        out.putList(members.values(), Member::write);
        out.putList(
                standings.entrySet(),
                (entry, _) ->
                        out.putVarint(entry.getKey()).putByte(entry.getValue().ordinal()));
        out.putList(groups.values(), Placement::write);
        cells.write(out);
        out.putByte(balancing ? 1 : 0);
    }

    public static Topology read(ByteReader in) {
        var members = new TreeMap<Integer, Member>();
        in.getList(Member::read).forEach(member -> members.put(member.id(), member));
        var standings = new TreeMap<Integer, Standing>();
        for (int left = in.getCount(); left > 0; left--) {
            standings.put(in.getVarintAsInt(), Standing.values()[in.getByte()]);
        }
        var groups = new TreeMap<Integer, Placement>();
        in.getList(Placement::read).forEach(placement -> groups.put(CONTROLLER + groups.size(), placement));
        return new Topology(
                Collections.unmodifiableSortedMap(members),
                Collections.unmodifiableSortedMap(standings),
                Collections.unmodifiableSortedMap(groups),
                CellMap.read(in),
                in.getByte() == 1);
    }

    private static <V> SortedMap<Integer, V> put(Map<Integer, V> map, int key, V value) {
        var copy = new TreeMap<>(map);
        copy.put(key, value);
        return Collections.unmodifiableSortedMap(copy);
    }
}
