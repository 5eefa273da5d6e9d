package harborwatch.cli.cluster;

import harborwatch.node.config.ClusterFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description =
                "Writes the files of a new cluster on separate machines: one for each node, with its certificate.",
        footer = {"", "Example: harbor-watch init --data coast --hosts north,middle,south --sites a,b,c"})
final class InitCommand implements Callable<Integer> {
    @Option(names = "--data", paramLabel = "DIR", required = true, description = "For the files. Keep it safe.")
    private Path data = Path.of("");

    @Option(
            names = "--hosts",
            paramLabel = "HOST",
            split = ",",
            required = true,
            description = "Each machine's name or address, as the others and the clients reach it.")
    private List<String> hosts = List.of();

    @Option(names = "--same-ports", description = "Give every node the ports of the first, as a StatefulSet needs.")
    private boolean samePorts;

    @Mixin
    private FoundingOptions founding = new FoundingOptions();

    @Override
    public Integer call() throws IOException {
        ClusterFolder folder = founding.create(data, hosts, samePorts, Map.of());
        for (int node : folder.nodes()) {
            System.out.println(howToStart(folder, node, hosts.get(node - 1)));
        }
        System.out.println(
                "Clients need " + folder.authorityCertificate() + " and a token, such as " + folder.adminToken() + ".");
        return 0;
    }

    static String howToStart(ClusterFolder folder, int node, String host) {
        Path file = folder.nodeFile(node);
        return "Copy %s to %s, and there run: harbor-watch node %s".formatted(file, host, file.getFileName());
    }
}
