package harborwatch.cli.trial;

import harborwatch.checker.fault.FaultCase;
import harborwatch.checker.fault.FaultSuite;
import harborwatch.checker.fault.FaultSuite.Outcome;
import harborwatch.checker.fault.Installer;
import harborwatch.checker.fault.Layout;
import harborwatch.checker.fault.Plan;
import harborwatch.cli.UserError;
import harborwatch.cli.cluster.NodeProcess;
import harborwatch.node.config.ClusterFolder;
import harborwatch.node.config.ClusterFolder.Host;
import harborwatch.node.config.NodeConfig;
import harborwatch.node.config.NodeFile;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.storage.LogServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "faults",
        description = "Starts clusters of real processes, hurts them under load, and checks their promises.",
        footer = {"", "Faults of links and disks, 'starved' and 'random' need root. Wrong clocks need faketime."})
@SuppressWarnings("NullAway.Init") // picocli sets the spec.
final class FaultsCommand implements Callable<Integer>, Installer {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "CASE", description = "Any of: ${COMPLETION-CANDIDATES}. Default: all but the last five.")
    private List<FaultCase> cases = Arrays.stream(FaultCase.values())
            .filter(one -> one.compareTo(FaultCase.WHOLE_BRIEF) < 0)
            .toList();

    @Mixin
    private LoadOptions load = new LoadOptions();

    @Mixin
    private WatchOptions watch = new WatchOptions();

    @Option(
            names = "--hold",
            paramLabel = "SECONDS",
            description = "How long a fault lasts, and the load after it. Default: ${DEFAULT-VALUE}.")
    private int holdS = 15;

    @Option(names = "--minutes", paramLabel = "N", description = "How long 'random' runs. Default: ${DEFAULT-VALUE}.")
    private int minutes = 60;

    @Option(
            names = "--flood",
            paramLabel = "N",
            description = "Observations a second that 'overload' adds. Default: ${DEFAULT-VALUE}.")
    private int floodRate = 600_000;

    @Option(names = "--base-port", paramLabel = "P", description = "Ports lie in P..P+999. Default: ${DEFAULT-VALUE}.")
    private int basePort = 14_000;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for each node's file.")
    private Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--work",
            paramLabel = "DIR",
            description = "Where the clusters and their logs go. Default: ${DEFAULT-VALUE}.")
    private Path work = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(
            names = "--earlier",
            paramLabel = "FILE",
            description = "The launcher of the release before this one, for the upgrades.")
    @Nullable
    Path earlier;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LoadOptions.require(
                holdS > 0 && minutes > 0 && floodRate > 0, "--hold, --minutes and --flood must be at least 1");
        List<Scenario> coasts = load.coasts();
        var plan = new Plan(
                coasts,
                watch.audience(coasts, load.format()),
                watch.scored(),
                watch.readBack(),
                watch.warmUpS(),
                holdS,
                minutes * 60,
                floodRate,
                basePort);
        PrintWriter out = spec.commandLine().getOut();
        var suite = new FaultSuite(plan, this, out::println);
        var outcomes = new ArrayList<Outcome>();
        for (FaultCase faultCase : cases) {
            Path folder = Files.createTempDirectory(Files.createDirectories(work), faultCase + "-");
            outcomes.add(suite.run(faultCase, folder.toAbsolutePath()));
        }
        out.println(Outcome.HEADING);
        outcomes.forEach(outcome -> out.println(outcome.summary()));
        return outcomes.stream().allMatch(outcome -> outcome.report().passed()) ? 0 : 1;
    }

    @Override
    public List<URI> install(Path folder, List<String> hosts, Layout layout, int port) throws IOException {
        List<Host> machines = IntStream.rangeClosed(1, hosts.size())
                .mapToObj(node -> new Host(
                        hosts.get(node - 1), layout.sites() == 1 ? Host.DEFAULT_ZONE : "site-" + layout.siteOf(node)))
                .toList();
        // Nodes with addresses of their own would each count all of this machine's cores.
        var all = new LinkedHashMap<>(Map.of("shards_per_node", "2"));
        all.putAll(layout.settings());
        all.putAll(settings);
        return ClusterFolder.create(folder, machines, port, all).urls();
    }

    @Override
    public Path volatileFolder(Path nodeFile) throws IOException {
        NodeConfig node = NodeFile.read(nodeFile);
        return LogServer.markFolder(node.clusterId(), node.id());
    }

    @Override
    public List<String> nodeCommand(Path nodeFile) throws IOException {
        return NodeProcess.command(nodeFile);
    }

    @Override
    public List<String> earlierNodeCommand(Path nodeFile) {
        if (earlier == null) {
            throw new UserError("an upgrade needs --earlier");
        }
        return List.of(earlier.toAbsolutePath().toString(), "node", nodeFile.toString());
    }
}
