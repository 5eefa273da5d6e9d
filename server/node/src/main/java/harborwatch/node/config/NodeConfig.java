package harborwatch.node.config;

import harborwatch.control.plan.Placer;
import harborwatch.control.topology.Member;
import harborwatch.history.archive.ArchiveSettings;
import harborwatch.node.link.Address;
import harborwatch.node.tls.Credentials;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * One node's settings. {@link NodeFile} reads them; the operations manual explains them.
 *
 * @param foundedFile beside the node's own file, so that it outlives the data folder
 * @param nodes this node as it advertises itself, and others as it is to dial them
 * @param founders nodes 1 to this number founded the cluster
 * @param replaces the node that leaves when this one joins, or 0
 * @param servesInMinority whether it trusts its tokens while it hears no majority of the controller
 * @param https the operator's certificate for the client port, in place of the node's own
 */
public record NodeConfig(
        int id,
        Path data,
        Path pidFile,
        Path foundedFile,
        Listen listen,
        List<Member> nodes,
        int founders,
        int replaces,
        boolean servesInMinority,
        Tuning tuning,
        Optional<ArchiveSettings> archive,
        Chart chart,
        String adminTokenSha256,
        Credentials credentials,
        Optional<Https> https) {

    /** The addresses to bind. */
    public record Listen(Address http, Address peers) {}

    /** The operator's choices. */
    public record Tuning(
            int cellLevel,
            Optional<Integer> shardsPerNode,
            int mostCopies,
            int tickMs,
            Duration rebuildAfter,
            Duration historyAge,
            long historyBytes) {
        public Placer.Policy policy(int shardsUnlessSet) {
            return new Placer.Policy(shardsPerNode.orElse(shardsUnlessSet), mostCopies, rebuildAfter.toMillis());
        }
    }

    /** What the officers' map draws under the tracks, and whether it says that they are not real. */
    public record Chart(
            Optional<Path> geojson, Optional<String> tiles, Optional<String> attribution, boolean isExercise) {}

    public record Https(Path certificateFile, Path keyFile) {}

    public NodeConfig withClientPortOn(String host) {
        var addresses = new Listen(new Address(host, listen.http().port()), listen.peers());
        return new NodeConfig(
                id,
                data,
                pidFile,
                foundedFile,
                addresses,
                nodes,
                founders,
                replaces,
                servesInMinority,
                tuning,
                archive,
                chart,
                adminTokenSha256,
                credentials,
                https);
    }

    public Member self() {
        return listed(id).orElseThrow();
    }

    /** How many share this node's cores, itself included. */
    public int nodesOnThisHost() {
        String host = Address.parse(self().peers()).host();
        return (int) nodes.stream()
                .filter(member -> Address.parse(member.peers()).host().equals(host))
                .count();
    }

    /** Whether clients are told to reach this node over TLS. */
    public boolean advertisesTls() {
        return self().url().startsWith("https://");
    }

    public Optional<Member> listed(int node) {
        return nodes.stream().filter(member -> member.id() == node).findAny();
    }

    /** Differs between any two clusters. */
    public String clusterId() {
        return credentials.authority().getSerialNumber().toString(36);
    }
}
