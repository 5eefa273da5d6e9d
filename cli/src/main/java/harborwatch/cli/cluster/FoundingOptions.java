package harborwatch.cli.cluster;

import harborwatch.cli.UserError;
import harborwatch.node.config.ClusterFolder;
import harborwatch.node.config.ClusterFolder.Host;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that can make a new cluster. */
final class FoundingOptions {
    private static final int DEFAULT_BASE_PORT = 8400;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "Node K serves HTTP on port P+K, and all ports lie in P..P+999. Default: " + DEFAULT_BASE_PORT
                    + ".")
    private @Nullable Integer basePort;

    @Option(
            names = {"--sites", "--zones"},
            paramLabel = "SITE",
            split = ",",
            description = "Sites, given to the nodes in turn. Copies are spread over them.")
    private List<String> zones = List.of(Host.DEFAULT_ZONE);

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "A setting for every node's file, such as history_hours=48 or map.geojson=coast.json.")
    private Map<String, String> settings = new LinkedHashMap<>();

    ClusterFolder create(Path path, List<String> hosts, Map<String, String> defaults) throws IOException {
        return create(path, hosts, false, defaults);
    }

    ClusterFolder create(Path path, List<String> hosts, boolean samePorts, Map<String, String> defaults)
            throws IOException {
        var all = new LinkedHashMap<>(defaults);
        all.putAll(settings);
        return ClusterFolder.create(
                path,
                IntStream.range(0, hosts.size())
                        .mapToObj(index -> host(hosts.get(index), index + 1))
                        .toList(),
                Objects.requireNonNullElse(basePort, DEFAULT_BASE_PORT),
                samePorts,
                all);
    }

    /** Some settings are fixed at founding, so those of a cluster that exists are left to the operator to change. */
    void requireSettingsOf(ClusterFolder folder) throws IOException {
        for (Map.Entry<String, String> setting : settings.entrySet()) {
            if (!folder.hasSetting(setting.getKey(), setting.getValue())) {
                throw new UserError("--set is for a new cluster; to change %s, edit each node's file in %s"
                        .formatted(setting.getKey(), folder.path()));
            }
        }
    }

    Host host(String name, int node) {
        return new Host(name, zones.get((node - 1) % zones.size()));
    }

    Optional<Integer> basePort() {
        return Optional.ofNullable(basePort);
    }
}
