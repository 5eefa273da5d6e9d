package harborwatch.control.plan;

import harborwatch.control.topology.Lists;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.OverloadedAreas;
import java.util.List;
import java.util.Set;

/**
 * What the leader of a replicated log says of it.
 *
 * @param members its voters, which may be changing
 * @param successors the followers that are up to date, and so could lead at once
 * @param load observations a second
 * @param moved it has finished a move, and those members are committed
 * @param hasRoom false while it refuses load, since its own disk or a majority is nearly full
 * @param unreached the newcomers that it has lately given up on
 * @param heldTracks all that take memory, hidden ones and a share for ghosts included
 */
public record GroupReport(
        int group,
        int leader,
        long epoch,
        List<Integer> members,
        List<Integer> successors,
        int tracks,
        int cells,
        int load,
        long lagMs,
        OverloadedAreas overloaded,
        boolean moved,
        boolean hasRoom,
        List<Integer> unreached,
        int heldTracks) {
    /** A worker whose answers take longer than this has nothing to spare, however idle its own thread is. */
    public static final long KEEPING_UP_MS = 800;

    /** Of a log whose worker refuses nothing, and that has finished no move. */
    public GroupReport(
            int group,
            int leader,
            long epoch,
            List<Integer> members,
            List<Integer> successors,
            int tracks,
            int cells,
            int load,
            long lagMs) {
        this(
                group,
                leader,
                epoch,
                members,
                successors,
                tracks,
                cells,
                load,
                lagMs,
                OverloadedAreas.NONE,
                false,
                true,
                List.of(),
                0);
    }

    public GroupReport withMoved(boolean finished) {
        return new GroupReport(
                group,
                leader,
                epoch,
                members,
                successors,
                tracks,
                cells,
                load,
                lagMs,
                overloaded,
                finished,
                hasRoom,
                unreached,
                heldTracks);
    }

    public GroupReport withTrouble(boolean room, List<Integer> nodes) {
        return new GroupReport(
                group,
                leader,
                epoch,
                members,
                successors,
                tracks,
                cells,
                load,
                lagMs,
                overloaded,
                moved,
                room,
                nodes,
                heldTracks);
    }

    public GroupReport laggingBy(long moreMs) {
        return new GroupReport(
                group,
                leader,
                epoch,
                members,
                successors,
                tracks,
                cells,
                load,
                lagMs + moreMs,
                overloaded,
                moved,
                hasRoom,
                unreached,
                heldTracks);
    }

    public GroupReport withoutSuccessors(Set<Integer> nodes) {
        List<Integer> left =
                successors.stream().filter(node -> !nodes.contains(node)).toList();
        return new GroupReport(
                group,
                leader,
                epoch,
                members,
                left,
                tracks,
                cells,
                load,
                lagMs,
                overloaded,
                moved,
                hasRoom,
                unreached,
                heldTracks);
    }

    public void write(ByteWriter out) {
        out.putSignedVarint(group).putVarint(leader).putVarint(epoch);
        Lists.writeInts(out, members);
        Lists.writeInts(out, successors);
        out.putVarint(tracks).putVarint(cells).putVarint(load).putVarint(lagMs);
        overloaded.write(out);
        out.putByte(moved ? 1 : 0).putByte(hasRoom ? 1 : 0);
        Lists.writeInts(out, unreached);
        out.putVarint(heldTracks);
    }

    public static GroupReport read(ByteReader in) {
        return new GroupReport(
                (int) in.getSignedVarint(),
                in.getVarintAsInt(),
                in.getVarint(),
                Lists.readInts(in),
                Lists.readInts(in),
                in.getVarintAsInt(),
                in.getVarintAsInt(),
                in.getVarintAsInt(),
                in.getVarint(),
                OverloadedAreas.read(in),
                in.getByte() == 1,
                in.getByte() == 1,
                Lists.readInts(in),
                in.getVarintAsInt());
    }
}
