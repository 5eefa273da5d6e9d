package harborwatch.api.ingest;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import harborwatch.api.access.Access;
import harborwatch.api.access.Grant;
import harborwatch.api.http.ApiException;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Limits;
import harborwatch.api.http.Params;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.api.sensors.SensorLedger;
import harborwatch.model.DistressLane;
import harborwatch.model.ObservationFormat;
import harborwatch.model.Observations;
import harborwatch.model.Thinning;
import harborwatch.model.Verdict;
import harborwatch.stream.gateway.Outcome;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/observations}: read and check the lines, hand them to their workers, account for each. */
public final class IngestEndpoints implements Endpoints {
    private static final String PATH = "/v1/observations";

    /** The memory of a row in a batch that grows by doubling, with its copy on the way to a worker. */
    private static final int BYTES_PER_ROW = 256;

    /** An event loop that is further behind than this has no time to read bodies itself. */
    private static final long PROMPT_LOOP_LAG_MS = 5;

    private static final int MANY_REFUSALS = 200;
    private static final Executor READERS = threads("ingest-");
    private static final Executor REFUSERS = threads("refusals-");
    private static final ThreadLocal<LoopLag> LOOP_LAG =
            ThreadLocal.withInitial(() -> new LoopLag(IngestEndpoints::monotonicMs));

    private final Workers workers;
    private final SensorLedger sensors;
    private final MemoryBudget budget;
    private final IngestMetrics metrics;
    private final ReadingQueue unread = new ReadingQueue(READERS, System::nanoTime);
    private final LoadingCache<Integer, DistressLane> distressBySender = CacheBuilder.newBuilder()
            .expireAfterAccess(Duration.ofSeconds(2))
            .build(CacheLoader.from(DistressLane::new));

    /** See {@link harborwatch.stream.gateway.Router#submit}. */
    public interface Workers {
        CompletableFuture<Outcome> submit(int sender, Observations batch, long waitedMs);
    }

    /** A request's lines, on their way to the workers. */
    private record Submitted(Submission submission, CompletableFuture<Outcome> outcome, long arrivedAtMs) {}

    public IngestEndpoints(Workers workers, SensorLedger sensors, Limits limits, PrometheusRegistry registry) {
        this.workers = workers;
        this.sensors = sensors;
        budget = new MemoryBudget(limits.inFlightBytes(), limits.connections() / 2);
        metrics = new IngestMetrics(registry, budget);
    }

    @Override
    public void addTo(Routes routes) {
        routes.onPostStatus(PATH, metrics::onStatus);
        routes.post(PATH, Access.WRITE, Limits.MAX_OBSERVATION_BODY_BYTES, this::post);
    }

    private void post(RoutingContext request) {
        int sender = Senders.idOf(request);
        Body body = bodyOf(request);
        MemoryBudget.Claim memory = budget.claim(sender, body.length());
        Context eventLoop = request.vertx().getOrCreateContext();
        LOOP_LAG.get().onRequest(task -> eventLoop.runOnContext(_ -> task.run()));
        Future.succeededFuture()
                .compose(_ -> Future.fromCompletionStage(admit(request, sender, body, memory), eventLoop))
                .compose(submitted -> {
                    request.addEndHandler(_ -> submitted.outcome().cancel(false));
                    return Future.fromCompletionStage(submitted.outcome(), eventLoop)
                            .compose(outcome -> reply(request, submitted, outcome, eventLoop));
                })
                .andThen(_ -> memory.release())
                .onSuccess(json -> Replies.bytes(request, "application/json", json))
                .onFailure(request::fail);
    }

    private static Body bodyOf(RoutingContext request) {
        String type = request.request().getHeader(HttpHeaders.CONTENT_TYPE);
        return type != null && type.startsWith(ObservationFormat.BINARY_TYPE)
                ? new BinaryBody(Params.body(request))
                : new JsonBody(Params.body(request));
    }

    /** The time that an upload takes is its sender's, and does not count as waiting. */
    private CompletableFuture<Submitted> admit(
            RoutingContext request, int sender, Body body, MemoryBudget.Claim memory) {
        Grant caller = Routes.caller(request);
        long lagMs = LOOP_LAG.get().ms();
        long arrivedAtMs = monotonicMs() - lagMs;
        var reading = new CompletableFuture<Supplier<Submission>>();
        CompletableFuture<Submitted> submitted = reading.thenApply(lines -> {
            checkStillWaiting(request);
            Submission submission = lines.get();
            memory.add((long) submission.batch().size() * BYTES_PER_ROW);
            Routes.checkAgain(request);
            screenSensors(submission, caller);
            return new Submitted(
                    submission, workers.submit(sender, submission.batch(), monotonicMs() - arrivedAtMs), arrivedAtMs);
        });
        Runnable read = () -> reading.complete(body::read);
        Runnable refuse = () -> {
            try {
                checkStillWaiting(request);
                Submission distress = onlyDistress(sender, body.readDistress());
                Runnable takeAlone = () -> reading.complete(() -> distress);
                if (distress.refusals().isEmpty() || memory.isFarOverBudget()) {
                    takeAlone.run();
                } else {
                    // Only a worker can tell which of its other lines are repeats, so it gets a turn of its own first.
                    unread.addDistress(sender, read, takeAlone);
                }
            } catch (RuntimeException e) {
                reading.completeExceptionally(e);
            }
        };
        if (LOOP_LAG.get().refuses(sender, body.length()) || memory.isOverBudget()) {
            refuse.run();
        } else if (lagMs > PROMPT_LOOP_LAG_MS || !unread.readOnTheSpot(body.length(), read)) {
            unread.add(sender, read, refuse);
        }
        return submitted;
    }

    private static void checkStillWaiting(RoutingContext request) {
        if (request.response().closed()) {
            throw new CancellationException("the sender has gone");
        }
    }

    private Submission onlyDistress(int sender, @Nullable Submission submission) {
        if (submission != null) {
            DistressLane lane = distressBySender.getUnchecked(sender);
            long nowMs = monotonicMs();
            synchronized (lane) {
                submission.keepOnly(row -> lane.passes(submission.batch(), row, nowMs));
            }
        }
        if (submission == null || submission.saved() == 0) {
            throw new ApiException(
                    429, "this node is receiving more than it can publish in time; this attempt saved nothing");
        }
        return submission;
    }

    private Future<byte[]> reply(RoutingContext request, Submitted submitted, Outcome outcome, Context eventLoop) {
        Supplier<byte[]> answer = () -> {
            account(submitted.submission(), outcome);
            metrics.onAnswered(submitted.submission(), monotonicMs() - submitted.arrivedAtMs());
            return submitted.submission().toReply();
        };
        if (!outcome.thinningByShard().isEmpty() && request.request().headers().contains(Thinning.HEADER)) {
            request.response().putHeader(Thinning.HEADER, Thinning.toHeader(outcome.thinningByShard()));
        }
        return outcome.refusals().size() < MANY_REFUSALS
                ? Future.succeededFuture(answer.get())
                : Future.fromCompletionStage(CompletableFuture.supplyAsync(answer, REFUSERS), eventLoop);
    }

    private void account(Submission submission, Outcome outcome) {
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

    private static Executor threads(String name) {
        return Executors.newFixedThreadPool(
                Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4),
                Thread.ofPlatform().name(name, 0).daemon().factory());
    }

    private static long monotonicMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    private static boolean areShedTogether(Outcome.Refusal one, Outcome.Refusal next) {
        return one.verdict() == Verdict.OVERLOAD && next.verdict() == Verdict.OVERLOAD && next.row() == one.row() + 1;
    }
}
