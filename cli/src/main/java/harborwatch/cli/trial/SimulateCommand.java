package harborwatch.cli.trial;

import harborwatch.cli.UserError;
import harborwatch.cli.access.ClientOptions;
import harborwatch.client.HarborClient;
import harborwatch.client.Sender;
import harborwatch.simulator.Broadcast;
import harborwatch.simulator.LiveSimulation;
import harborwatch.simulator.scenario.Scenario;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "simulate",
        description = "Sends a simulated coast's observations to a cluster.",
        footer = {"", "Example: harbor-watch simulate --data DIR --objects 2000"})
@SuppressWarnings("NullAway.Init") // picocli sets the spec.
final class SimulateCommand implements Callable<Integer> {
    private static final int REPORT_EVERY_S = 10;

    @Spec
    private CommandSpec spec;

    @Mixin
    private ClientOptions cluster = new ClientOptions();

    @Mixin
    private LoadOptions load = new LoadOptions();

    @Option(names = "--seconds", paramLabel = "N", description = "How long to send. Default: until stopped.")
    private long seconds = Long.MAX_VALUE;

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Scenario> coasts = load.coasts();
        PrintWriter out = spec.commandLine().getOut();
        try (HarborClient client = cluster.reach()) {
            client.get("/v1/whoami");
            Sender sender = client.sender(load.format());
            var broadcast = new Broadcast(coasts, sender, InstantSource.system());
            try (sender;
                    broadcast) {
                Thread.sleep(LiveSimulation.SET_UP_MS);
                for (long second = 1; second <= seconds && !broadcast.failure().isDone(); second++) {
                    Thread.sleep(1_000);
                    if (second % REPORT_EVERY_S == 0) {
                        out.println("after " + second + " s: " + broadcast.answers());
                    }
                }
            }
            if (broadcast.failure().isDone()) {
                throw new UserError(String.valueOf(broadcast.failure().join().getMessage()));
            }
            out.println("in all: " + broadcast.answers());
        }
        return 0;
    }
}
