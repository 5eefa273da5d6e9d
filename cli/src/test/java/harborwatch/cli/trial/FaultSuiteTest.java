package harborwatch.cli.trial;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.checker.fault.Cores;
import harborwatch.checker.fault.FaultCase;
import harborwatch.checker.fault.FaultSuite;
import harborwatch.checker.fault.Installer;
import harborwatch.checker.fault.Layout;
import harborwatch.checker.fault.Plan;
import harborwatch.checker.live.LiveCluster.Audience;
import harborwatch.checker.live.LiveCluster.Scrutiny;
import harborwatch.checker.promise.Breach;
import harborwatch.checker.promise.ReadBack;
import harborwatch.checker.run.Report;
import harborwatch.checker.run.Trial;
import harborwatch.cli.cluster.FreePorts;
import harborwatch.cli.cluster.SlowCore;
import harborwatch.client.Format;
import harborwatch.model.Verdict;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.testing.KnownBug;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Small forms of the fault cases that need no root, on real processes. */
class FaultSuiteTest {
    /** Here the product's lateness cannot be told from the machine's. */
    private static final Set<Breach> EXCUSED = Set.of(Breach.TOO_SLOW, Breach.TOO_MANY_REFUSED);

    @ParameterizedTest
    @CsvSource({"KILL, JSON", "KILL_ALL, BINARY", "PAUSE_1S, BINARY", "OLD_DISK_PEER_DOWN, BINARY", "REBOOT_ALL, BINARY"
    })
    void aFaultCostsTimeButNoRightAnswer(FaultCase faultCase, Format format, @TempDir Path folder) throws Exception {
        playSmall(new FaultsCommand(), faultCase, format, folder);
    }

    @Test
    @KnownBug("c7-slow-after-power-cut")
    void serviceReturnsWithinThreeSecondsOfAPowerCut(@TempDir Path folder) throws Exception {
        try (var machines = new OneCoreAfterRestart()) {
            long stallMs = play(machines, FaultCase.REBOOT_ALL, Format.BINARY, folder, new StringBuilder())
                    .stallMs();

            assertThat(stallMs).isLessThan(3_000);
        }
    }

    @Test
    @KnownBug("ci-cannot-see-lateness")
    void aRunThatWasLateOrRefusedReportsDoesNotPass() {
        assertThat(EXCUSED).isEmpty();
    }

    static void playSmall(FaultsCommand command, FaultCase faultCase, Format format, Path folder) throws Exception {
        var diary = new StringBuilder();
        Report report = play(command, faultCase, format, folder, diary).report();

        assertThat(report.findings().breaches()).as(diary::toString).isSubsetOf(EXCUSED);
        assertThat(report.readBack()).as(diary::toString).isGreaterThan(1_000);
        assertThat(report.tally().count(Verdict.SAVED)).as(diary::toString).isGreaterThan(1_000);
    }

    private static FaultSuite.Outcome play(
            Installer command, FaultCase faultCase, Format format, Path folder, StringBuilder diary) throws Exception {
        Scenario coast = Scenarios.named("tessaly", 300);
        var audience = new Audience(format, Scrutiny.FULL, Trial.harborOf(coast), List.of());
        var plan = new Plan(List.of(coast), audience, false, ReadBack.USUAL_LIMIT, 3, 2, 0, 0, FreePorts.base());
        return new FaultSuite(plan, command, line -> diary.append(line).append('\n')).run(faultCase, folder);
    }

    /** A start is as slow as the machine is small. With many fast cores for each node it can take under 3 s. */
    private static final class OneCoreAfterRestart implements Installer, AutoCloseable {
        private static final long SORT_MS = 250;

        private final FaultsCommand usual = new FaultsCommand();
        private final List<Path> started = new ArrayList<>();
        private final List<SlowCore> cores =
                Cores.allowed().stream().limit(3).map(SlowCore::new).toList();

        OneCoreAfterRestart() throws IOException {}

        @Override
        public List<String> nodeCommand(Path nodeFile) throws IOException {
            var command = new ArrayList<>(usual.nodeCommand(nodeFile));
            if (started.contains(nodeFile)) {
                SlowCore core = cores.get(started.indexOf(nodeFile) % cores.size());
                core.slowTo(SORT_MS);
                command.addAll(0, core.wrapper());
            }
            started.add(nodeFile);
            return command;
        }

        @Override
        public List<URI> install(Path folder, List<String> hosts, Layout layout, int basePort) throws IOException {
            return usual.install(folder, hosts, layout, basePort);
        }

        @Override
        public Path volatileFolder(Path nodeFile) throws IOException {
            return usual.volatileFolder(nodeFile);
        }

        @Override
        public List<String> earlierNodeCommand(Path nodeFile) {
            return usual.earlierNodeCommand(nodeFile);
        }

        @Override
        public void close() {
            cores.forEach(SlowCore::close);
        }
    }
}
