package harborwatch.api.ingest;

import harborwatch.api.access.Access;
import harborwatch.api.access.Grant;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Limits;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.api.sensors.SensorLedger;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import harborwatch.stream.gateway.Outcome;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.Future;
import io.vertx.ext.web.RoutingContext;
import java.util.concurrent.CompletableFuture;

/** {@code POST /v1/observations}: read and check the lines, hand them to their workers, account for each. */
public final class IngestEndpoints implements Endpoints {
    private final Workers workers;
    private final SensorLedger sensors;
    private final MemoryBudget budget;
    private final IngestMetrics metrics;

    /** See {@link harborwatch.stream.gateway.Router#submit}. */
    public interface Workers {
        CompletableFuture<Outcome> submit(int sender, Observations batch);
    }

    public IngestEndpoints(Workers workers, SensorLedger sensors, Limits limits, PrometheusRegistry registry) {
        this.workers = workers;
        this.sensors = sensors;
        budget = new MemoryBudget(limits.inFlightBytes());
        metrics = new IngestMetrics(registry, budget);
    }

    @Override
    public void addTo(Routes routes) {
        routes.upload("/v1/observations", Access.WRITE, this::post);
    }

    private void post(RoutingContext request) {
        MemoryBudget.Claim memory = budget.claim();
        request.addHeadersEndHandler(sent -> metrics.onStatus(request.response().getStatusCode()));
        Future.fromCompletionStage(Upload.receive(request, memory))
                .compose(submission -> save(request, submission))
                .compose(submission -> Replies.send(request, "application/json", submission.toReply()))
                .andThen(sent -> memory.release())
                .onFailure(request::fail);
    }

    private Future<Submission> save(RoutingContext request, Submission submission) {
        long start = System.nanoTime();
        screenSensors(submission, Routes.caller(request));
        return Future.fromCompletionStage(
                        workers.submit(Senders.idOf(request), submission.batch()),
                        request.vertx().getOrCreateContext())
                .map(outcome -> account(submission, outcome, System.nanoTime() - start));
    }

    private Submission account(Submission submission, Outcome outcome, long tookNanos) {
        long[] times = submission.batch().time;
        for (Outcome.Refusal refusal : outcome.refusals()) {
            String detail = Refusal.explain(refusal.verdict(), times[refusal.row()], refusal.logTime());
            submission.refuse(refusal.row(), refusal.verdict(), detail);
        }
        long shed = outcome.refusals().stream()
                .filter(refusal -> refusal.verdict() == Verdict.OVERLOAD)
                .count();
        LoopGuard.onAnswer(
                tookNanos, (double) shed / Math.max(1, submission.batch().size()));
        submission
                .refusals()
                .forEach(refusal -> sensors.onRefused(refusal.sensor(), refusal.reason(), refusal.detail()));
        metrics.onAnswered(submission, tookNanos);
        return submission;
    }

    private void screenSensors(Submission submission, Grant caller) {
        Observations batch = submission.batch();
        int end = 0;
        for (int start = 0; start < batch.size(); start = end) {
            String sensor = batch.sensor[start];
            while (end < batch.size() && batch.sensor[end].equals(sensor)) {
                end++;
            }
            if (!caller.mayWriteAs(sensor)) {
                refuseAll(submission, start, end, Verdict.FORBIDDEN, "this token may not write as " + sensor);
            } else if (!sensors.hear(batch, start, end)) {
                refuseAll(
                        submission,
                        start,
                        end,
                        Verdict.OVERLOAD,
                        "this node knows its limit of " + sensors.limit() + " sensors");
            }
        }
        submission.dropRefused();
    }

    private static void refuseAll(Submission submission, int from, int to, Verdict reason, String detail) {
        for (int row = from; row < to; row++) {
            submission.refuse(row, reason, detail);
        }
    }
}
