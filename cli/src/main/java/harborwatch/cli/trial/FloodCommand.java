package harborwatch.cli.trial;

import harborwatch.checker.flood.Flood;
import harborwatch.checker.flood.PlainSender;
import harborwatch.checker.live.Access;
import harborwatch.checker.live.LiveCluster;
import harborwatch.checker.live.Officers;
import harborwatch.checker.run.Trial;
import harborwatch.cli.access.ClientOptions;
import harborwatch.client.Format;
import harborwatch.simulator.scenario.Scenario;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "flood",
        description = "Offers a running cluster more than it can take, and measures what it saves and shows."
                + " Exits with 1 if it falls behind, loses the picture or refuses distress.",
        footer = {"", "Example: harbor-watch flood --data DIR --objects 6000 --times 16 --plain"})
@SuppressWarnings("NullAway.Init") // picocli sets the spec.
final class FloodCommand implements Callable<Integer> {
    private static final int OFFICERS = 3;
    private static final int MOST_COASTS = 60;

    @Spec
    private CommandSpec spec;

    @Mixin
    private ClientOptions cluster = new ClientOptions();

    @Mixin
    private LoadOptions load = new LoadOptions();

    @Option(
            names = "--times",
            paramLabel = "N",
            description = "The flood over the usual rate. Default: ${DEFAULT-VALUE}.")
    private double times = 10;

    @Option(names = "--more-objects", description = "Flood with further coasts, and not with faster sensors.")
    private boolean moreObjects;

    @Option(names = "--plain", description = "Post and read plain JSON, and never slow down, unlike the Java client.")
    private boolean plain;

    @Option(
            names = "--after",
            paramLabel = "SECONDS",
            description = "When the flood begins. Default: ${DEFAULT-VALUE}.")
    private int afterS = 30;

    @Option(names = "--seconds", paramLabel = "N", description = "How long it lasts. Default: ${DEFAULT-VALUE}.")
    private int seconds = 30;

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Scenario> coasts = load.coasts();
        LoadOptions.require(times >= 1 && times <= 1_000, "--times must be from 1 to 1,000");
        LoadOptions.require(!moreObjects || times * coasts.size() <= MOST_COASTS, "a flood has 60 coasts at most");
        LoadOptions.require(afterS >= 1 && seconds >= 1, "--after and --seconds must be at least 1");
        var access = new Access(cluster.nodes(), cluster.token(), cluster.tls());
        var audience = new LiveCluster.Audience(
                plain ? Format.JSON : load.format(),
                LiveCluster.Scrutiny.STREAM,
                Trial.harborOf(coasts.getFirst()),
                Officers.boxes(coasts, OFFICERS));
        try (var live = new LiveCluster(access, audience);
                var plainSender = plain ? new PlainSender(access) : null) {
            Flood.Result result = new Flood(coasts, afterS, seconds, times, moreObjects)
                    .run(live, plainSender == null ? live : plainSender);
            spec.commandLine().getOut().println(result.text());
            return result.passed() ? 0 : 1;
        }
    }
}
