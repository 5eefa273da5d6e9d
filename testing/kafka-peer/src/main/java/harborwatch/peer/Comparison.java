package harborwatch.peer;

import harborwatch.peer.Run.Fault;
import harborwatch.peer.Run.Result;
import harborwatch.peer.kafka.KafkaPeer;
import harborwatch.peer.kafka.Tuning;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Scenarios;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.common.utils.Utils;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "testing/kafka-peer/compare",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Runs Harbor Watch and Kafka Streams in turn, on the same traffic and cores, and prints a table.")
public final class Comparison implements Callable<Integer> {
    /** Fewer, larger transactions, which cost less CPU and take longer. */
    private static final Map<String, String> THRIFTY =
            Map.of("streams.job.partitions", "3", "streams.num.stream.threads", "1");

    /**
     * For runs with no fault. A cold first step can outlast the timeouts that make a failover quick, and the task then
     * starts again and again. See journal/kafka-peer.md.
     */
    private static final Map<String, String> PATIENT = Map.of(
            "streams.producer.transaction.timeout.ms", "60000",
            "streams.producer.max.block.ms", "60000",
            "streams.consumer.session.timeout.ms", "45000",
            "streams.default.api.timeout.ms", "60000",
            "streams.request.timeout.ms", "30000",
            "broker.broker.session.timeout.ms", "9000",
            "broker.replica.lag.time.max.ms", "30000");

    private enum Side {
        HARBOR("Harbor Watch"),
        KAFKA("Kafka Streams, tuned for latency"),
        KAFKA_THRIFTY("Kafka Streams, tuned for CPU");

        final String title;

        Side(String title) {
            this.title = title;
        }
    }

    @Option(names = "--rate", description = "Observations a second.")
    private int rate = 400_000;

    @Option(names = "--objects", description = "On Tessaly's coast.")
    private int objects = 60_000;

    @Option(names = "--seed", description = "Of the first round's traffic.")
    private long seed = 1;

    @Option(names = "--rounds", description = "Odd rounds kill a machine and even ones freeze it; the victim rotates.")
    private int rounds = 2;

    @Option(names = "--warm-up", description = "Seconds before measuring.")
    private int warmUpS = 45;

    @Option(names = "--steady", description = "Seconds measured before the fault.")
    private int steadyS = 20;

    @Option(names = "--fault", description = "Seconds after the fault; 0 for no fault, and long timeouts in the peer.")
    private int faultS = 20;

    @Option(names = "--cores", description = "For the servers, as taskset lists them.")
    private String cores = "0-" + (Runtime.getRuntime().availableProcessors() - 1);

    @Option(names = "--base-port", description = "The first of 1,000 ports.")
    private int basePort = 24_000;

    @Option(names = "--systems", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
    private List<Side> sides = List.of(Side.values());

    @Option(names = "--set", description = "Changes the peer's tuning, such as streams.job.step.ms=50.")
    private Map<String, String> changes = new LinkedHashMap<>();

    public static void main(String[] args) {
        System.exit(new CommandLine(new Comparison())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(args));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path folder = Files.createTempDirectory("kafka-peer-");
        System.err.println("logs and reports go to " + folder);
        var results = new LinkedHashMap<String, List<Result>>();
        for (int round = 1; round <= rounds; round++) {
            Scenario scenario =
                    Scenarios.named("tessaly", objects).withRate(rate).withSeed(seed + round - 1);
            int victim = (int) ((seed + round) % Contender.MACHINES) + 1;
            var run = new Run(scenario, warmUpS, steadyS, faultS, round % 2 == 1 ? Fault.KILL : Fault.STOP, victim);
            for (Side side : sides) {
                System.err.printf("round %d of %d: %s%n", round, rounds, side.title);
                Result result = measure(run, side, folder.resolve(round + "-" + side));
                results.computeIfAbsent(side.title, _ -> new ArrayList<>()).add(result);
            }
        }
        System.out.print(Table.of(results, faultS > 0));
        return 0;
    }

    private Result measure(Run run, Side side, Path data) throws IOException, InterruptedException {
        try (var processes = new Processes(Files.createDirectory(data), cores, basePort)) {
            return run.of(contender(side), processes);
        } finally {
            Utils.delete(data.toFile());
        }
    }

    private Contender contender(Side side) {
        var settings = new LinkedHashMap<String, String>(side == Side.KAFKA_THRIFTY ? THRIFTY : Map.of());
        settings.putAll(faultS == 0 ? PATIENT : Map.of());
        settings.putAll(changes);
        return side == Side.HARBOR ? new HarborWatch(Path.of("./harbor-watch")) : new KafkaPeer(new Tuning(settings));
    }
}
