package harborwatch.node;

import harborwatch.control.ControllerClient;
import harborwatch.control.Request;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.StateCopy;
import harborwatch.control.topology.Member;
import harborwatch.control.topology.Standing;
import harborwatch.control.topology.Topology;
import harborwatch.node.config.NodeConfig;
import harborwatch.node.gossip.Gossip;
import harborwatch.node.link.Address;
import harborwatch.node.link.PeerLinks;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this node linked to the cluster's members, and listed among them as its own settings describe it. */
final class Membership {
    private static final Logger log = LoggerFactory.getLogger(Membership.class);

    private final NodeConfig config;
    private final PeerLinks links;
    private final StateCopy copy;
    private final Gossip gossip;
    private final ControllerClient controller;
    private CompletableFuture<Void> joining = CompletableFuture.completedFuture(null);

    Membership(NodeConfig config, PeerLinks links, StateCopy copy, Gossip gossip, ControllerClient controller) {
        this.config = config;
        this.links = links;
        this.copy = copy;
        this.gossip = gossip;
        this.controller = controller;
        config.nodes().forEach(member -> links.connect(member.id(), Address.parse(member.peers())));
    }

    /** On one thread. */
    void step() {
        Topology topology = copy.get().topology();
        for (int node : topology.members().keySet()) {
            member(node).ifPresent(member -> links.connect(node, Address.parse(member.peers())));
        }
        topology.nodesThatAre(Standing.REMOVED).forEach(links::shutOut);
        boolean listed = config.self().equals(topology.members().get(config.id()));
        if (!listed && !isRemoved() && isInformed() && joining.isDone()) {
            log.info("joining node={} url={}", config.id(), config.self().url());
            joining = controller.submit(new Request.Join(config.self(), config.replaces()));
        }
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
        } else if (!copy.get().topology().members().containsKey(config.id())) {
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
        boolean heardAny = config.nodes().size() == 1 || links.nodes().stream().anyMatch(gossip::isUp);
        return state.version() > 0 || (heardAny && isInformed() && copy.get().version() == 0);
    }

    /** The settings come first, so that an operator can always say where a node now is. */
    private Optional<Member> member(int node) {
        Topology topology = copy.get().topology();
        return config.listed(node)
                .or(() -> Optional.ofNullable(topology.members().get(node)))
                .filter(_ -> node == config.id() || !topology.is(node, Standing.REMOVED));
    }
}
