package harborwatch.node;

import static harborwatch.control.registry.Tables.NODE_KEYS;

import harborwatch.control.ControllerClient;
import harborwatch.control.Request;
import harborwatch.control.registry.Registry;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.StateCopy;
import harborwatch.control.topology.Member;
import harborwatch.control.topology.Standing;
import harborwatch.control.topology.Topology;
import harborwatch.node.config.NodeConfig;
import harborwatch.node.gossip.Gossip;
import harborwatch.node.link.Address;
import harborwatch.node.link.PeerLinks;
import harborwatch.node.tls.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this node linked to the cluster's members, and listed among them as its own settings describe it. An id
 * belongs to the first key that claims it, since {@code add} in an old copy of the cluster's folder gives it out again.
 */
final class Membership {
    private static final Logger log = LoggerFactory.getLogger(Membership.class);

    private final NodeConfig config;
    private final PeerLinks links;
    private final StateCopy copy;
    private final Gossip gossip;
    private final ControllerClient controller;
    private final Provenance provenance;
    private final boolean hadControllerLog;
    private final boolean hadLogs;
    private final String ownKey;
    private CompletableFuture<Void> joining = CompletableFuture.completedFuture(null);

    Membership(
            NodeConfig config,
            PeerLinks links,
            StateCopy copy,
            Gossip gossip,
            ControllerClient controller,
            Provenance provenance,
            Set<Integer> groupsOnDisk) {
        this.provenance = provenance;
        hadControllerLog = groupsOnDisk.contains(Topology.CONTROLLER);
        hadLogs = !groupsOnDisk.isEmpty();
        ownKey = Credentials.keyOf(config.credentials().certificate());
        this.config = config;
        this.links = links;
        this.copy = copy;
        this.gossip = gossip;
        this.controller = controller;
        config.nodes().forEach(member -> links.connect(member.id(), Address.parse(member.peers())));
    }

    /** Tells the links whom the state bars. */
    static void guard(PeerLinks links, ClusterState state) {
        state.topology().nodesThatAre(Standing.REMOVED).forEach(links::shutOut);
        state.table(NODE_KEYS).forEach((node, key) -> links.admitOnly(Integer.parseInt(node), key));
    }

    /** On one thread, and before any replica of this state is started. */
    void step(ClusterState state) {
        try {
            provenance.step(state.version() > 0, links.origins(), gossip::isUp, Timers.monotonicMs());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        links.setOrigin(provenance.origin());
        Topology topology = state.topology();
        for (int node : topology.members().keySet()) {
            member(node).ifPresent(member -> links.connect(node, Address.parse(member.peers())));
        }
        guard(links, state);
        if (state.version() == 0 || isRemoved() || isDisplaced(state) || !isInformed() || !joining.isDone()) {
            return;
        }
        String id = String.valueOf(config.id());
        if (!state.table(NODE_KEYS).containsKey(id)) {
            joining = controller.update(
                    NODE_KEYS, Map.of(id, ownKey), Set.of(), List.of(new Registry.Expected(NODE_KEYS, id, null)));
        } else if (!config.self().equals(topology.members().get(config.id()))) {
            log.info("joining node={} url={}", config.id(), config.self().url());
            joining = controller.submit(new Request.Join(config.self(), config.replaces()));
        }
    }

    /** Whether the state lacks this node's key, or lists it otherwise than its settings do. */
    boolean isJoining(ClusterState state) {
        return !state.table(NODE_KEYS).containsKey(String.valueOf(config.id()))
                || !config.self().equals(state.topology().members().get(config.id()));
    }

    /** Whether this node's id is another's. A member that has not run since 0.6.0 is known only by its address. */
    boolean isDisplaced(ClusterState state) {
        String holder = state.table(NODE_KEYS).get(String.valueOf(config.id()));
        Member listed = state.topology().members().get(config.id());
        return links.isDisplaced()
                || (holder != null && !holder.equals(ownKey))
                || (holder == null
                        && provenance.isFromEarlierRelease()
                        && !hadLogs
                        && listed != null
                        && !listed.peers().equals(config.self().peers()));
    }

    /** A node that was never reached leaves no other trace in the log. */
    void noticeSilence() {
        List<String> unheard = links.nodes().stream()
                .sorted()
                .filter(node -> !gossip.isUp(node))
                .flatMap(node -> member(node).stream())
                .map(Member::peers)
                .toList();
        if (!unheard.isEmpty() && !isInformed()) {
            log.warn("waiting-for-peers unheard={}", String.join(",", unheard));
        }
        if (!provenance.waiting().isEmpty()) {
            log.warn("waiting-for-data why=\"{}\"", provenance.waiting());
        } else if (isInformed() && !copy.get().topology().members().containsKey(config.id())) {
            log.warn("waiting-to-join why=\"the controller has not answered; see harbor-watch status\"");
        }
    }

    boolean isRemoved() {
        return links.isShutOut() || copy.get().topology().is(config.id(), Standing.REMOVED);
    }

    /** Whether this node hears at least half of the members, and none of them knows a newer state. */
    boolean isInformed() {
        var members = copy.get().topology().members().keySet();
        long up = members.stream().filter(gossip::isUp).count();
        return 2 * up >= Math.max(1, members.size()) && !gossip.isBehind();
    }

    /** A node with an empty disk must not found again what the cluster has since moved. */
    boolean mayHost(ClusterState state) {
        if (provenance.origin().isBlank() || isDisplaced(state)) {
            return false;
        }
        boolean heardAny = config.nodes().size() == 1 || links.nodes().stream().anyMatch(gossip::isUp);
        boolean hasLogToOpen = hadControllerLog || provenance.isFounding(links.origins());
        return state.version() > 0
                || (hasLogToOpen && heardAny && isInformed() && copy.get().version() == 0);
    }

    /** The settings come first, so that an operator can always say where a node now is. */
    private Optional<Member> member(int node) {
        Topology topology = copy.get().topology();
        return config.listed(node)
                .or(() -> Optional.ofNullable(topology.members().get(node)))
                .filter(_ -> node == config.id() || !topology.is(node, Standing.REMOVED));
    }
}
