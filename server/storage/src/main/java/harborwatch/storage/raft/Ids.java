package harborwatch.storage.raft;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;

/** Our numbers for nodes and logs, as Ratis names them. A member is only a number: addresses can change. */
public final class Ids {
    private Ids() {}

    /** Also the name of the log's folder. Ratis reserves the id that is all zeros. */
    public static UUID uuid(int group) {
        return new UUID(1, Integer.toUnsignedLong(group));
    }

    static RaftGroupId group(int group) {
        return RaftGroupId.valueOf(uuid(group));
    }

    static RaftPeerId peer(int node) {
        return RaftPeerId.valueOf(Integer.toString(node));
    }

    static int node(RaftPeerId peer) {
        return Integer.parseInt(peer.toString());
    }

    static List<RaftPeer> peers(Collection<Integer> nodes) {
        return nodes.stream()
                .map(node -> RaftPeer.newBuilder().setId(peer(node)).build())
                .toList();
    }

    static Set<Integer> nodes(Collection<RaftPeer> peers) {
        return new TreeSet<>(peers.stream().map(peer -> node(peer.getId())).toList());
    }

    /** A membership entry's voters: one set, or the new and the old. */
    public static List<Set<Integer>> voters(LogEntryProto entry) {
        return Stream.of(
                        entry.getConfigurationEntry().getPeersList(),
                        entry.getConfigurationEntry().getOldPeersList())
                .filter(peers -> !peers.isEmpty())
                .<Set<Integer>>map(
                        peers -> new TreeSet<>(peers.stream().map(Ids::node).toList()))
                .toList();
    }

    private static int node(RaftPeerProto peer) {
        return node(RaftPeerId.valueOf(peer.getId()));
    }
}
