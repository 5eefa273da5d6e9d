package harborwatch.api.ingest;

import harborwatch.api.access.Access;
import harborwatch.api.access.Grant;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Limits;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.api.sensors.SensorLedger;
import harborwatch.model.ClosedAreas;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import harborwatch.stream.gateway.Outcome;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.Future;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** {@code POST /v1/observations}: read and check the lines, hand them to their workers, account for each. */
public final class IngestEndpoints implements Endpoints {
    private static final String PATH = "/v1/observations";

    private final Workers workers;
    private final IntPredicate hasCredit;
    private final IntFunction<Map<Integer, ClosedAreas>> closedAreas;
    private final SensorLedger sensors;
    private final MemoryBudget budget;
    private final IngestMetrics metrics;

    /** See {@link harborwatch.stream.gateway.Router#submit}. */
    public interface Workers {
        CompletableFuture<Outcome> submit(int sender, Observations batch);
    }

    public IngestEndpoints(
            Workers workers,
            IntPredicate hasCredit,
            IntFunction<Map<Integer, ClosedAreas>> closedAreas,
            SensorLedger sensors,
            Limits limits,
            PrometheusRegistry registry) {
        this.workers = workers;
        this.hasCredit = hasCredit;
        this.closedAreas = closedAreas;
        this.sensors = sensors;
        budget = new MemoryBudget(limits.inFlightBytes());
        metrics = new IngestMetrics(registry, budget);
    }

    @Override
    public void addTo(Routes routes) {
        routes.onPostStatus(PATH, metrics::onStatus);
        routes.upload(PATH, Access.WRITE, this::post);
    }

    private void post(RoutingContext request) {
        int sender = Senders.idOf(request);
        MemoryBudget.Claim memory = budget.claim();
        Future.fromCompletionStage(Upload.receive(request, memory, () -> hasCredit.test(sender)))
                .compose(submission -> save(request, sender, submission))
                .andThen(_ -> tellClosedAreas(request, sender))
                .compose(submission -> Replies.send(request, "application/json", submission.toReply()))
                .andThen(sent -> memory.release())
                .onFailure(request::fail);
    }

    private void tellClosedAreas(RoutingContext request, int sender) {
        if (request.request().headers().contains(ClosedAreas.HEADER)) {
            Map<Integer, ClosedAreas> closed = closedAreas.apply(sender);
            if (!closed.isEmpty()) {
                request.response().putHeader(ClosedAreas.HEADER, ClosedAreas.toHeader(closed));
            }
        }
    }

    private Future<Submission> save(RoutingContext request, int sender, Submission submission) {
        long start = System.nanoTime();
        screenSensors(submission, Routes.caller(request));
        return Future.fromCompletionStage(
                        workers.submit(sender, submission.batch()),
                        request.vertx().getOrCreateContext())
                .map(outcome -> account(submission, outcome, System.nanoTime() - start));
    }

    private Submission account(Submission submission, Outcome outcome, long tookNanos) {
        long[] times = submission.batch().time;
        List<Outcome.Refusal> refusals = outcome.refusals();
        int end = 0;
        for (int start = 0; start < refusals.size(); start = end) {
            Outcome.Refusal first = refusals.get(start);
            do {
                end++;
            } while (end < refusals.size() && areShedTogether(refusals.get(end - 1), refusals.get(end)));
            String detail = Refusal.explain(first.verdict(), times[first.row()], first.logTime());
            submission.refuse(first.row(), first.row() + end - start, first.verdict(), detail);
        }
        submission
                .refusals()
                .forEach(refusal ->
                        sensors.onRefused(refusal.sensor(), refusal.lines(), refusal.reason(), refusal.detail()));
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
                submission.refuse(start, end, Verdict.FORBIDDEN, "this token may not write as " + sensor);
            } else {
                sensors.hear(batch, start, end);
                if (sensors.isMuted(sensor)) {
                    submission.refuse(start, end, Verdict.MUTED, "an admin has muted this sensor");
                }
            }
        }
        submission.dropRefused();
    }

    private static boolean areShedTogether(Outcome.Refusal one, Outcome.Refusal next) {
        return one.verdict() == Verdict.OVERLOAD && next.verdict() == Verdict.OVERLOAD && next.row() == one.row() + 1;
    }
}
