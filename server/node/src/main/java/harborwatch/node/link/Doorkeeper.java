package harborwatch.node.link;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Levels;
import harborwatch.stream.cluster.ClusterLevel;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Judges a peer's greeting: both must be able to run at the cluster's level, and it must hold its id and come from this founding. Thread-safe. */
final class Doorkeeper {
    private static final Logger log = LoggerFactory.getLogger(Doorkeeper.class);

    private final int self;
    private final Map<Integer, String> keys = new ConcurrentHashMap<>();
    private final Map<Integer, Origin> origins = new ConcurrentHashMap<>();
    private final Map<Integer, String> mismatches = new ConcurrentHashMap<>();
    private volatile Origin origin = Origin.NONE;
    private volatile ClusterLevel level = new ClusterLevel(Levels.OWN, Levels.OWN.lowest(), _ -> true);

    Doorkeeper(int self) {
        this.self = self;
    }

    Origin origin() {
        return origin;
    }

    void setOrigin(Origin own) {
        origin = own;
    }

    void setLevel(ClusterLevel own) {
        level = own;
    }

    /** It is the same at every level, since it comes before that is known. A later release may add to its end. */
    ByteBuffer greeting() {
        ByteWriter out = origin.write(new ByteWriter());
        level.supported().write(out.putVarint(level.get()));
        return out.putVarint(Frame.STREAMS_OF_PIECES).view();
    }

    /** True if that is news. */
    boolean setKey(int node, String key) {
        return !key.equals(keys.put(node, key));
    }

    Map<Integer, Origin> origins() {
        return Map.copyOf(origins);
    }

    Optional<String> mismatch(int node) {
        return Optional.ofNullable(mismatches.get(node));
    }

    boolean holdsItsId(Connection connection) {
        return keys.getOrDefault(connection.peer(), connection.peerKey()).equals(connection.peerKey());
    }

    boolean admits(Connection connection, Frame hello) {
        int node = connection.peer();
        if (hello.version() != Frame.VERSION) {
            return refuse(
                    node,
                    "it runs %s release than node %d (links of version %d, not %d); 0.9.0 and earlier run with no other release"
                            .formatted(
                                    hello.version() < Frame.VERSION ? "an older" : "a newer",
                                    self,
                                    hello.version(),
                                    Frame.VERSION));
        }
        if (!holdsItsId(connection)) {
            log.warn("link-refused node={} reason=\"another node holds that id\"", node);
            connection.send(Frame.ID_TAKEN);
            return false;
        }
        Origin own = origin;
        var in = new ByteReader(hello.body());
        Origin theirs = Origin.read(in);
        origins.put(node, theirs);
        int common = Math.max(level.get(), in.getVarintAsInt());
        Levels offered = Levels.read(in);
        if (!offered.includes(common) || !level.supported().includes(common)) {
            return refuse(
                    node,
                    "the cluster is at level %d, but its release runs at %s, and node %d's at %s; see \"Upgrade\" in docs/operations.md"
                            .formatted(common, offered, self, level.supported()));
        }
        if (!own.isBlank() && !theirs.isBlank() && !own.founding().equals(theirs.founding())) {
            return refuse(
                    node,
                    ("its data is from founding %s of this cluster, and node %d's from founding %s;"
                                    + " see \"Two foundings\" in docs/operations.md")
                            .formatted(theirs.founding(), self, own.founding()));
        }
        mismatches.remove(node);
        connection.setKnowsPieces(offered.highest() >= Levels.FOURTH);
        // 0.14.0 has two, and does not say so.
        connection.setStreamsOfPieces(in.remaining() > 0 ? in.getVarintAsInt() : 2);
        // A blank node learns the founding from this greeting, and calls again.
        return own.founding().equals(theirs.founding());
    }

    private boolean refuse(int node, String why) {
        if (!why.equals(mismatches.put(node, why))) {
            log.error("link-refused node={} reason=\"{}\"", node, why);
        }
        return false;
    }
}
