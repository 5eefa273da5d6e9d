package harborwatch.clustersim;

import static harborwatch.clustersim.Promise.require;

import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import java.util.ArrayList;
import java.util.List;

/** Sends each report three times with one deadline, through any nodes: at once, about at the deadline, and up to seconds later. */
final class HastySensor {
    private static final long SEND_EVERY_MS = 150;

    final List<Observations> expired = new ArrayList<>();
    private final SimulatedCluster cluster;
    private long seq;

    HastySensor(SimulatedCluster cluster, long forMs) {
        this.cluster = cluster;
        for (long atMs = 1_000; atMs < forMs; atMs += SEND_EVERY_MS) {
            cluster.scheduler.after(atMs, this::report);
        }
    }

    void judge() {
        for (Observations report : expired) {
            require(
                    !cluster.record.isSaved(report, 0),
                    Promise.TRUE_ANSWERS,
                    "%d expired, yet is saved",
                    report.seq[0]);
        }
    }

    private void report() {
        Observations report = cluster.sensors.clutter("hasty", seq++);
        int withinMs = cluster.random.nextInt(20, 600);
        long deadline = cluster.scheduler.nowMs() + withinMs;
        for (int delayMs : List.of(0, withinMs, cluster.random.nextInt(3_000))) {
            cluster.scheduler.after(delayMs, () -> attempt(report, deadline));
        }
    }

    private void attempt(Observations report, long deadline) {
        NodeProcess process = cluster.anyHost().process();
        if (process != null) {
            process.run(() -> {
                var _ = process.router
                        .submit(0, report, 0, 0, false, deadline, _ -> {})
                        .thenAccept(outcome -> {
                            if (outcome.refusals().stream().anyMatch(refusal -> refusal.verdict() == Verdict.EXPIRED)) {
                                expired.add(report);
                            }
                        });
            });
        }
    }
}
