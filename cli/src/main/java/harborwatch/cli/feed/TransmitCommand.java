package harborwatch.cli.feed;

import harborwatch.cli.UserError;
import harborwatch.feeds.live.Endpoint;
import harborwatch.feeds.live.Outlet;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.simulator.wire.WireSimulation;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "transmit",
        description = "Send a simulated coast as AIS sentences and ASTERIX radar plots, for a feed to receive.",
        showDefaultValues = true,
        footer = {
            "",
            "Example:",
            "  harbor-watch transmit &",
            "  harbor-watch feed --data DIR tcp://127.0.0.1:10110 udp://127.0.0.1:8600"
        })
final class TransmitCommand implements Callable<Integer> {
    private static final long STEP_MS = 20;

    @Option(names = "--ais", paramLabel = "SOCKET", description = "tcp-listen://, tcp:// or udp://HOST:PORT.")
    private String ais = "tcp-listen://127.0.0.1:10110";

    @Option(names = "--radar", paramLabel = "SOCKET", description = "The same, for CAT048 and CAT034.")
    private String radar = "udp://127.0.0.1:8600";

    @Option(names = "--scenario", paramLabel = "NAME", description = "As for simulate.")
    private String scenario = "tessaly";

    @Option(names = "--objects", paramLabel = "N")
    private int objects = 2_000;

    @Option(names = "--seed", paramLabel = "N")
    private long seed = 1;

    @Option(names = "--seconds", paramLabel = "N", description = "How long to send; 0 is until stopped.")
    private int seconds;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Scenario coast = coast();
        try (var ships = new Outlet(Endpoint.parse(ais));
                var radars = new Outlet(Endpoint.parse(radar))) {
            long startMs = System.currentTimeMillis();
            var simulation = new WireSimulation(coast, startMs);
            for (long elapsedMs = STEP_MS; seconds == 0 || elapsedMs <= seconds * 1000L; elapsedMs += STEP_MS) {
                Thread.sleep(Math.max(0, startMs + elapsedMs - System.currentTimeMillis()));
                WireSimulation.Output output = simulation.advanceTo(startMs + elapsedMs);
                for (byte[] sentences : output.ais()) {
                    ships.send(sentences);
                }
                for (byte[] blocks : output.asterix()) {
                    radars.send(blocks);
                }
            }
        }
        return 0;
    }

    private Scenario coast() {
        try {
            return Scenarios.named(scenario, objects).withSeed(seed);
        } catch (IllegalArgumentException e) {
            throw new UserError(String.valueOf(e.getMessage()), e);
        }
    }
}
