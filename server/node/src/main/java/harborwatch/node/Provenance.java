package harborwatch.node;

import harborwatch.control.topology.Member;
import harborwatch.control.topology.Topology;
import harborwatch.node.config.NodeConfig;
import harborwatch.node.link.Origin;
import harborwatch.node.link.Origin.Stage;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a node its {@link Origin}, before it starts any log. Node 1 founds the cluster, by drawing an id, and every
 * other node takes that from a peer. An empty disk cannot show that the cluster is new, so each node also leaves a note
 * beside its own file, and a node that has or hears of such a note founds nothing. One thread steps; any may read.
 */
final class Provenance {
    private static final Logger log = LoggerFactory.getLogger(Provenance.class);
    private static final int FOUNDER = 1;

    /** Nodes that the founder's file does not list call within this time, if they run. */
    private static final long LISTEN_MS = 1500;

    private final NodeConfig config;
    private final OriginFile inData;
    private final OriginFile note;
    private final long startedAtMs;
    private boolean isNoted;
    private boolean toldOfNote;
    private volatile Origin origin = Origin.NONE;
    private volatile String waiting = "";

    /** {@code hasData} is whether the data folder holds a state or a log. */
    Provenance(NodeConfig config, boolean hasData, long nowMs) throws IOException {
        this.config = config;
        startedAtMs = nowMs;
        inData = new OriginFile(config.data().resolve("founding"), config.clusterId());
        note = new OriginFile(config.foundedFile(), config.clusterId());
        Optional<Origin> noted = note.read();
        Optional<Origin> stored = inData.read().filter(found -> !found.isBlank());
        if (stored.isPresent()) {
            origin = noted.isPresent() ? new Origin(stored.get().founding(), Stage.FOUNDED) : stored.get();
        } else if (hasData) {
            // Releases up to 0.6.0 drew no id. The cluster's own is the same on all their nodes, and is never drawn.
            become(noted.filter(found -> !found.isBlank()).orElse(new Origin(config.clusterId(), Stage.FOUNDED)));
        } else {
            origin = new Origin("", noted.isPresent() ? Stage.FOUNDED : Stage.UNKNOWN);
        }
        isNoted = noted.equals(Optional.of(origin)) && !origin.isBlank();
    }

    Origin origin() {
        return origin;
    }

    boolean isFromEarlierRelease() {
        return origin.founding().equals(config.clusterId());
    }

    /** Why this node belongs to no founding yet, or empty. */
    String waiting() {
        return waiting;
    }

    /**
     * @param isCommitted whether this node has a state that the controller committed
     * @param heard what other nodes said of themselves when they called or were called
     */
    void step(boolean isCommitted, Map<Integer, Origin> heard, IntPredicate isUp, long nowMs) throws IOException {
        if (origin.isBlank()) {
            seek(heard, isUp, nowMs);
        } else if (isCommitted && !isNoted) {
            if (origin.stage() != Stage.FOUNDED) {
                become(new Origin(origin.founding(), Stage.FOUNDED));
            }
            leaveNote();
        } else if (config.id() == FOUNDER && origin.stage() == Stage.UNKNOWN && mayFound(heard, isUp, nowMs)) {
            // It lost its disk while it founded, and has been given back the id that it drew.
            become(new Origin(origin.founding(), Stage.UNDER_WAY));
        }
    }

    /** Whether this node may begin the controller's log. */
    boolean isFounding(Map<Integer, Origin> heard) {
        Origin founder = config.id() == FOUNDER ? origin : heard.getOrDefault(FOUNDER, Origin.NONE);
        return origin.stage() != Stage.FOUNDED && founder.equals(new Origin(origin.founding(), Stage.UNDER_WAY));
    }

    /** For a node that {@link #isFounding}. Whether each first replica of the controller has said that it has no state yet. */
    boolean isBeforeAnyShard(Map<Integer, Origin> heard) {
        return config.id() <= config.founders()
                && firstReplicas().stream()
                        .allMatch(node -> node == config.id()
                                || (heard.containsKey(node) && heard.get(node).stage() != Stage.FOUNDED));
    }

    private List<Integer> firstReplicas() {
        return Founding.untilDecided(config).placement(Topology.CONTROLLER).replicas();
    }

    private void seek(Map<Integer, Origin> heard, IntPredicate isUp, long nowMs) throws IOException {
        Optional<Origin> known = heard.values().stream()
                .filter(theirs -> !theirs.isBlank())
                .filter(theirs -> theirs.stage() == Stage.FOUNDED || origin.stage() != Stage.FOUNDED)
                .max(Comparator.comparing(Origin::stage));
        List<Integer> silent = silent(isUp);
        if (known.isPresent()) {
            become(new Origin(
                    known.get().founding(), known.get().stage() == Stage.FOUNDED ? Stage.FOUNDED : Stage.UNKNOWN));
        } else if (isKnownToBeFounded(heard)) {
            waiting = "its disk is empty, but the cluster has been founded: start a node that has data,"
                    + " or make a new cluster with harbor-watch init if none has";
        } else if (config.id() != FOUNDER) {
            waiting =
                    "its disk is empty: it must hear from a node that has data, or from node 1 as it founds the cluster";
        } else if (!hearsEnough(silent)) {
            waiting = "its disk is empty: it founds the cluster only if nodes " + silent + " have no data either";
        } else if (mayFound(heard, isUp, nowMs)) {
            become(new Origin(UUID.randomUUID().toString(), Stage.UNDER_WAY));
            log.info("founding id={}", origin.founding());
        }
    }

    private boolean mayFound(Map<Integer, Origin> heard, IntPredicate isUp, long nowMs) {
        return !isKnownToBeFounded(heard) && hearsEnough(silent(isUp)) && nowMs - startedAtMs >= LISTEN_MS;
    }

    private boolean isKnownToBeFounded(Map<Integer, Origin> heard) {
        return Stream.concat(Stream.of(origin), heard.values().stream()).anyMatch(one -> one.stage() == Stage.FOUNDED);
    }

    private List<Integer> silent(IntPredicate isUp) {
        return config.nodes().stream()
                .map(Member::id)
                .filter(node -> node != config.id() && !isUp.test(node))
                .toList();
    }

    /** All of the controller's first replicas, and most of the nodes that there are known to have been. */
    private boolean hearsEnough(List<Integer> silent) {
        return 2 * silent.size() < config.nodes().size()
                && firstReplicas().stream().noneMatch(silent::contains);
    }

    private void become(Origin next) throws IOException {
        inData.write(next);
        origin = next;
        waiting = "";
    }

    /** A node's file may be in a folder that it cannot write to. The other nodes' notes then stand in. */
    private void leaveNote() {
        try {
            note.write(origin);
            isNoted = true;
        } catch (IOException e) {
            if (!toldOfNote) {
                log.error("founding-not-noted file={} reason=\"{}\"", note.path(), e.toString());
                toldOfNote = true;
            }
        }
    }
}
