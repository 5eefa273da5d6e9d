package harborwatch.clustersim;

import static harborwatch.clustersim.Promise.require;

import harborwatch.clustersim.CommitRecord.ObservationId;
import harborwatch.model.Cells;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.stream.gateway.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends the simulator's reports to random nodes, resends as the interface says to, and judges each answer. */
final class SensorClients {
    private static final long SEND_EVERY_MS = 100;
    private static final long PROMISED_MS = 3_000;
    private static final long PATIENCE_MS = 5_000;
    /** The longest that the Java client waits for a node that says nothing at all. */
    private static final long SILENCE_MS = 1_000;

    private static final long CLOCK_ERROR_MS = 1_000;

    /** Where reports have fallen. */
    final List<Long> leaves = new ArrayList<>();

    /** Whether the load can be more than the cluster takes. */
    boolean mayOverload;

    /** Whether batches that a frozen node holds are sent again early, as the Java client does. */
    boolean leavesFrozenNodes;

    double needlessResendShare = 0.3;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final Set<ObservationId> acknowledged = new HashSet<>();
    private final Map<ObservationId, Integer> attemptsNotRefused = new HashMap<>();
    private final Map<ObservationId, Long> firstSentAtMs = new HashMap<>();
    private final List<AssertionError> failures = new ArrayList<>();
    private Predicate<Host> mustAnswer = _ -> false;
    private final Set<ObservationId> neverAgain = new HashSet<>();
    private boolean sending = true;
    private @Nullable NodeProcess silent;
    private final List<Observations> batches = new ArrayList<>();
    private final Set<Attempt> open = new HashSet<>();

    SensorClients(SimulatedCluster cluster, Scenario scenario) {
        this.cluster = cluster;
        simulation = new Simulation(scenario, cluster.scheduler.nowMs());
        cluster.scheduler.every(SEND_EVERY_MS, this::sendNewReports);
    }

    /** Batches that are sent to these nodes from now on must be answered in time. */
    void expectAnswersFrom(Predicate<Host> hosts) {
        mustAnswer = hosts;
    }

    /** When each report was first sent. */
    Map<ObservationId, Long> sentAtMs() {
        return Collections.unmodifiableMap(firstSentAtMs);
    }

    void stop() {
        sending = false;
    }

    /** After data was lost, earlier acknowledgements no longer count. Returns the earlier reports that it will send again. */
    Set<ObservationId> startAgain(boolean resendsAll) {
        sending = true;
        acknowledged.clear();
        neverAgain.addAll(firstSentAtMs.keySet());
        if (resendsAll) {
            batches.forEach(this::send);
        }
        var resent = new HashSet<ObservationId>();
        for (Attempt attempt : open) {
            attempt.savedBefore.clear();
            for (int row = 0; row < attempt.batch.size(); row++) {
                resent.add(attempt.id(row));
            }
        }
        return resent;
    }

    /** To be called once the cluster is healthy and has gone quiet. */
    void checkAccounts() {
        require(open.isEmpty(), Promise.RECOVERS, "%d batches never got an answer", open.size());
        for (ObservationId id : acknowledged) {
            require(
                    cluster.record.applied.contains(id) || cluster.record.mayBeLost.contains(id),
                    Promise.EXACTLY_ONCE,
                    "%s was saved but never applied",
                    id);
        }
        for (ObservationId id : cluster.record.applied) {
            require(
                    attemptsNotRefused.getOrDefault(id, 0) > 0,
                    Promise.TRUE_ANSWERS,
                    "%s was refused, yet applied",
                    id);
        }
    }

    private void sendNewReports() {
        if (!failures.isEmpty()) {
            throw failures.getFirst();
        }
        var batch = new Observations();
        if (sending) {
            simulation.advanceTo(
                    cluster.scheduler.nowMs(),
                    packet -> {
                        cluster.scorer.sent(packet);
                        Observations rows = packet.rows();
                        for (int row = 0; row < rows.size(); row++) {
                            if (!neverAgain.contains(new ObservationId(rows.sensor[row], rows.seq[row]))) {
                                batch.add(rows, row);
                            }
                        }
                    },
                    cluster.scorer::sample);
        }
        if (batch.size() > 0) {
            leaves.add(Cells.leafAt(batch.latE7[0], batch.lonE7[0]));
            addStraggler(batch);
            batches.add(batch);
            send(batch);
        }
    }

    /** Near the limits of time, one attempt saves a report that another refuses. It is clutter, well off any object. */
    private void addStraggler(Observations batch) {
        long aheadMs = leaves.size() % 2 == 0 ? -29_700 : cluster.random.nextInt(5_000, 9_000);
        int northE7 = (cluster.random.nextBoolean() ? 1 : -1) * cluster.random.nextInt(90_000, 270_000);
        batch.add(
                "straggler",
                leaves.size(),
                cluster.scheduler.nowMs() + aheadMs,
                batch.latE7[0] + northE7,
                batch.lonE7[0]);
    }

    /** A report for another client to send, where the last straggler was. */
    Observations clutter(String sensor, long seq) {
        var report = new Observations();
        if (!batches.isEmpty()) {
            Observations last = batches.getLast();
            report.add(
                    sensor, seq, cluster.scheduler.nowMs(), last.latE7[last.size() - 1], last.lonE7[last.size() - 1]);
            attemptsNotRefused.put(new ObservationId(sensor, seq), 1);
        }
        return report;
    }

    void send(Observations batch) {
        var attempt = new Attempt(batch);
        open.add(attempt);
        Host host = pickHost();
        if (mustAnswer.test(host)) {
            cluster.scheduler.after(
                    PROMISED_MS, () -> require(attempt.over, Promise.STAYS_LIVE, "node %d gave no answer", host.node));
        }
        NodeProcess process = host.process();
        if (process != null) {
            process.run(() -> {
                var _ = process.router.submit(process.node, batch).whenComplete((outcome, failure) -> {
                    if (failure == null) {
                        attempt.onAnswer(outcome);
                    }
                });
            });
        }
        cluster.scheduler.after(process == null ? 50 : PATIENCE_MS, attempt::resendIfUnanswered);
        if (leavesFrozenNodes && process != null) {
            cluster.scheduler.after(SILENCE_MS, () -> {
                if (process.isPaused()) {
                    silent = process;
                    attempt.resendIfUnanswered();
                }
            });
        }
    }

    private Host pickHost() {
        Host host = cluster.anyHost();
        return silent != null && silent.isPaused() && silent.node == host.node ? pickHost() : host;
    }

    private final class Attempt {
        private final Observations batch;
        private final Set<ObservationId> savedBefore = new HashSet<>();
        private final long sentAtMs = cluster.scheduler.nowMs();
        private boolean over;

        Attempt(Observations batch) {
            this.batch = batch;
            for (int row = 0; row < batch.size(); row++) {
                attemptsNotRefused.merge(id(row), 1, Integer::sum);
                firstSentAtMs.putIfAbsent(id(row), sentAtMs);
                if (acknowledged.contains(id(row))) {
                    savedBefore.add(id(row));
                }
            }
        }

        void resendIfUnanswered() {
            if (!over) {
                over = true;
                open.remove(this);
                send(batch);
            }
        }

        void onAnswer(Outcome outcome) {
            try {
                judge(outcome);
            } catch (AssertionError broken) {
                // The future would swallow it.
                failures.add(broken);
            }
            if (!over) {
                over = true;
                open.remove(this);
                if (sending && cluster.random.nextDouble() < needlessResendShare) {
                    cluster.scheduler.after(cluster.random.nextInt(1_500), () -> send(batch));
                }
            }
        }

        private void judge(Outcome outcome) {
            var refused = new HashSet<Integer>();
            for (Outcome.Refusal refusal : outcome.refusals()) {
                ObservationId id = id(refusal.row());
                long ageMs = cluster.scheduler.nowMs() - batch.time[refusal.row()];
                refused.add(refusal.row());
                attemptsNotRefused.merge(id, -1, Integer::sum);
                boolean isByClock = refusal.verdict() == Verdict.LATE || refusal.verdict() == Verdict.FUTURE;
                if (isByClock && cluster.clocks.mayHaveMisledSince(sentAtMs)) {
                    continue;
                }
                boolean isTrue = switch (refusal.verdict()) {
                    case LATE -> ageMs > Verdict.LATE_AFTER_MS - CLOCK_ERROR_MS;
                    case FUTURE -> batch.time[refusal.row()] - sentAtMs > Verdict.FUTURE_AFTER_MS - CLOCK_ERROR_MS;
                    case OVERLOAD -> mayOverload;
                    // Every report is valid, and has no deadline.
                    case SAVED, INVALID, REUSED, FORBIDDEN, MUTED, FULL, EXPIRED -> false;
                };
                require(isTrue, Promise.TRUE_ANSWERS, "%s was %s at an age of %d ms", id, refusal.verdict(), ageMs);
                require(
                        !savedBefore.contains(id) || ageMs > Verdict.REPEAT_WINDOW_MS - CLOCK_ERROR_MS,
                        Promise.TRUE_ANSWERS,
                        "a repeat of %s was refused as %s",
                        id,
                        refusal.verdict());
            }
            for (int row = 0; row < batch.size(); row++) {
                if (!refused.contains(row)) {
                    require(cluster.record.isSaved(batch, row), Promise.DURABLE, "%s was not yet committed", id(row));
                    acknowledged.add(id(row));
                    long firstAgeMs = firstSentAtMs.getOrDefault(id(row), sentAtMs) - batch.time[row];
                    long aheadMs = batch.time[row] - cluster.scheduler.nowMs();
                    require(
                            firstAgeMs < Verdict.LATE_AFTER_MS + CLOCK_ERROR_MS
                                    && aheadMs < Verdict.FUTURE_AFTER_MS + CLOCK_ERROR_MS,
                            Promise.TRUE_ANSWERS,
                            "%s was saved out of its time",
                            id(row));
                }
            }
        }

        private ObservationId id(int row) {
            return new ObservationId(batch.sensor[row], batch.seq[row]);
        }
    }
}
