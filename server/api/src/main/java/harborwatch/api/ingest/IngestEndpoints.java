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
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.DistressLane;
import harborwatch.model.ObservationFormat;
import harborwatch.model.ObservationIds;
import harborwatch.model.Observations;
import harborwatch.model.SpareTime;
import harborwatch.model.Thinning;
import harborwatch.model.Verdict;
import harborwatch.stream.gateway.Outcome;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/observations}: read and check the lines, hand them to their workers, account for each. */
public final class IngestEndpoints implements Endpoints {
    private static final String PATH = "/v1/observations";
    private static final String SAVED_PATH = PATH + "/saved";
    private static final int MOST_BYTES_OF_IDS = 2 << 20;

    /** The memory of a row in a batch that grows by doubling, with its copy on the way to a worker. */
    private static final int BYTES_PER_ROW = 256;

    /** An event loop that is further behind than this has no time to read bodies itself. */
    private static final long PROMPT_LOOP_LAG_MS = 5;

    /** What has lain longer in its socket would be refused by a strained worker. */
    private static final long LONGEST_LAG_FOR_USUAL_MS = 700;

    private static final int FEW_LINES = 200;
    private static final int SMALL_BODY_BYTES = 16 << 10;
    private static final Executor READERS = threads("ingest-");
    private static final Executor REFUSERS = threads("refusals-");
    private static final ThreadLocal<LoopLag> LOOP_LAG =
            ThreadLocal.withInitial(() -> new LoopLag(IngestEndpoints::monotonicMs));

    private final Workers workers;
    private final RepeatFinder repeats;
    private final SensorLedger sensors;
    private final MemoryBudget budget;
    /**
     * For bodies that wait to hear of their repeats. Each collection copies them, and a long one sets off elections. A body that does
     * not fit is dropped, and gets 503 if it turns out to have any.
     */
    private final MemoryBudget skimmed;

    private final IngestMetrics metrics;
    private final ReadingQueue unread = new ReadingQueue(READERS, System::nanoTime, SpareTime::waitedNanos);
    private final LoadingCache<Integer, DistressLane> distressBySender = CacheBuilder.newBuilder()
            .expireAfterAccess(Duration.ofSeconds(2))
            .build(CacheLoader.from(DistressLane::new));
    private final LoadingCache<Integer, UsualRates> usualBySender = CacheBuilder.newBuilder()
            .expireAfterAccess(Duration.ofSeconds(30))
            .build(CacheLoader.from(UsualRates::new));

    /** See {@link harborwatch.stream.gateway.Router#submit}. */
    public interface Workers {
        CompletableFuture<Outcome> submit(int sender, Observations batch, long waitedMs, boolean isResent);
    }

    /** {@code savedAmong} is {@link harborwatch.stream.gateway.Router#savedAmong}. */
    public IngestEndpoints(
            Workers workers,
            Function<ObservationIds, CompletableFuture<ObservationIds>> savedAmong,
            SensorLedger sensors,
            Limits limits,
            PrometheusRegistry registry) {
        this.workers = workers;
        repeats = new RepeatFinder(savedAmong, IngestEndpoints::monotonicMs);
        this.sensors = sensors;
        budget = new MemoryBudget(limits.inFlightBytes(), limits.connections() / 2);
        skimmed = new MemoryBudget(limits.inFlightBytes() / 2, limits.connections());
        metrics = new IngestMetrics(registry, budget);
    }

    @Override
    public void addTo(Routes routes) {
        routes.onPostStatus(PATH, metrics::onStatus);
        routes.postInTurns(
                PATH,
                Access.WRITE,
                Limits.MAX_OBSERVATION_BODY_BYTES,
                Senders::idOf,
                request -> new Post(request).start());
        routes.post(SAVED_PATH, Access.WRITE, MOST_BYTES_OF_IDS, this::tellSaved);
    }

    /** For a client that is about to refuse reports itself. */
    private void tellSaved(RoutingContext request) {
        ObservationIds ids = ObservationIds.read(new ByteReader(Params.body(request)));
        ids.keepSensors(Routes.caller(request)::mayWriteAs);
        Replies.when(
                request,
                repeats.find(ids),
                saved -> Replies.bytes(request, ObservationIds.TYPE, ByteWriter.bytesOf(ids.among(saved)::write)));
    }

    /** One request. Its steps run one after another, on its event loop or on a reader's thread. */
    private final class Post {
        private final RoutingContext request;
        private final Context eventLoop;
        private final int sender;
        private final boolean isResent;
        private final int bodyBytes;
        private final MemoryBudget.Claim memory;
        private final long lagMs;
        /** The time that an upload takes is its sender's, and does not count as waiting. */
        private final long arrivedAtMs;

        private final CompletableFuture<Void> ended = new CompletableFuture<>();
        private @Nullable Body body;

        Post(RoutingContext request) {
            this.request = request;
            eventLoop = request.vertx().getOrCreateContext();
            sender = Senders.idOf(request);
            isResent = request.request().headers().contains(ObservationFormat.RESENT_HEADER);
            String type = request.request().getHeader(HttpHeaders.CONTENT_TYPE);
            byte[] bytes = Params.takeBody(request);
            bodyBytes = bytes.length;
            body = type != null && type.startsWith(ObservationFormat.BINARY_TYPE)
                    ? new BinaryBody(bytes)
                    : new JsonBody(bytes);
            memory = budget.claim(sender, bodyBytes);
            LOOP_LAG.get().onRequest(this::onLoop);
            lagMs = LOOP_LAG.get().ms() + Routes.waitedMs(request);
            arrivedAtMs = monotonicMs() - lagMs;
        }

        void start() {
            request.addEndHandler(_ -> ended.complete(null));
            var turn = new CompletableFuture<Boolean>();
            CompletableFuture<Verdicts> verdicts = turn.thenCompose(
                    // The distress of a sender that has gone is still saved.
                    hasTime -> hasTime && !ended.isDone() ? read() : shed());
            Future.fromCompletionStage(verdicts.thenApply(this::writeReply), eventLoop)
                    .andThen(_ -> memory.release())
                    .onSuccess(json -> reply(verdicts.resultNow(), json))
                    .onFailure(request::fail);
            Runnable read = () -> turn.complete(true);
            if (Routes.isOneOfTooMany(request)) {
                unread.onFlood(sender);
            }
            if (LOOP_LAG.get().refuses(sender, bodyBytes, Routes.waitedMs(request)) || memory.isOverBudget()) {
                turn.complete(false);
            } else if (isResent) {
                unread.addRepeats(sender, read, () -> turn.complete(false));
            } else if (lagMs > PROMPT_LOOP_LAG_MS || !unread.readOnTheSpot(sender, bodyBytes, read)) {
                unread.add(sender, read, () -> turn.complete(false));
            }
        }

        private CompletableFuture<Verdicts> read() {
            Submission lines = takeBody().read();
            return submit(lines).thenApply(verdicts -> {
                usualBySender.getUnchecked(sender).onAnswered(lines.batch(), verdicts.hasOverload(), monotonicMs());
                return verdicts;
            });
        }

        /** Reads only the distress and the sensors' usual rates, at once, and then the repeats. The other lines are refused. */
        private CompletableFuture<Verdicts> shed() {
            // What waits for no work must not keep the next bodies from being read.
            memory.add(-bodyBytes);
            Skim skim = takeBody().skim();
            CompletableFuture<Verdicts> distress = submit(takeDistress(skim));
            if (ended.isDone()) {
                throw new CancellationException("the sender has gone");
            }
            CompletableFuture<Verdicts> first = distress.thenCombine(submit(takeUsual(skim)), Verdicts::plus);
            MemoryBudget.Claim kept = skimmed.claim(sender, bodyBytes);
            if (bodyBytes > SMALL_BODY_BYTES && kept.isOverBudget()) {
                kept.release();
                skim.dropBody();
            }
            return repeats.find(skim.idsLeft())
                    .whenComplete((_, _) -> kept.release())
                    .thenComposeAsync(saved -> submitRepeats(skim, skim.maybeAmong(saved)), this::onLoop)
                    .thenCombine(first, (repeated, urgent) -> {
                        if (!skim.hasTaken()) {
                            throw new ApiException(
                                    429,
                                    "this node is receiving more than it can publish in time; none of these is saved");
                        }
                        return new Verdicts(0, skim.refuseTheRest(), Map.of())
                                .plus(urgent)
                                .plus(repeated);
                    });
        }

        private Body takeBody() {
            Body taken = Objects.requireNonNull(body);
            body = null;
            return taken;
        }

        private Submission takeDistress(Skim skim) {
            Submission distress = skim.read(skim.maybeDistress());
            DistressLane lane = distressBySender.getUnchecked(sender);
            long nowMs = monotonicMs();
            synchronized (lane) {
                distress.keepOnly(row -> lane.passes(distress.batch(), row, nowMs));
            }
            distress.lines().forEach(skim::take);
            return distress;
        }

        private Submission takeUsual(Skim skim) {
            UsualRates rates = usualBySender.getUnchecked(sender);
            long nowMs = monotonicMs();
            rates.onShed(nowMs);
            int[] lines = lagMs > LONGEST_LAG_FOR_USUAL_MS || memory.isFarOverBudget()
                    ? new int[0]
                    : skim.runs((sensor, rows) -> rates.take(sensor, rows, nowMs));
            Arrays.stream(lines).forEach(skim::take);
            return skim.read(lines);
        }

        private CompletableFuture<Verdicts> submitRepeats(Skim skim, int[] lines) {
            Arrays.stream(lines).forEach(skim::take);
            var turn = new CompletableFuture<Void>();
            CompletableFuture<Verdicts> verdicts = turn.thenCompose(_ -> submit(skim.read(lines)));
            Runnable giveUp = () -> turn.completeExceptionally(RepeatFinder.noTime());
            if (lines.length <= FEW_LINES) {
                turn.complete(null);
            } else if (memory.isFarOverBudget() || ended.isDone()) {
                giveUp.run();
            } else {
                unread.addRepeats(sender, () -> turn.complete(null), giveUp);
            }
            return verdicts;
        }

        private CompletableFuture<Verdicts> submit(Submission lines) {
            if (lines.batch().size() > 0) {
                memory.add((long) lines.batch().size() * BYTES_PER_ROW);
                Routes.checkAgain(request);
                screenSensors(lines, Routes.caller(request));
            }
            Observations batch = lines.batch();
            if (batch.size() == 0) {
                return CompletableFuture.completedFuture(account(lines, new Outcome(List.of())));
            }
            CompletableFuture<Outcome> outcome = workers.submit(sender, batch, monotonicMs() - arrivedAtMs, isResent);
            var _ = ended.thenRun(() -> {
                if (!outcome.isDone()
                        && IntStream.range(0, batch.size()).noneMatch(row -> DistressLane.isDistress(batch, row))) {
                    outcome.cancel(false);
                }
            });
            // It completes on the links' thread, and a long list of refusals is kept off the event loops too.
            return outcome.thenCompose(answer -> CompletableFuture.supplyAsync(
                    () -> account(lines, answer), answer.refusals().size() < FEW_LINES ? this::onLoop : REFUSERS));
        }

        private byte[] writeReply(Verdicts verdicts) {
            metrics.onAnswered(verdicts, monotonicMs() - arrivedAtMs);
            return verdicts.toReply();
        }

        private void reply(Verdicts verdicts, byte[] json) {
            if (!verdicts.thinningByShard().isEmpty()
                    && request.request().headers().contains(Thinning.HEADER)
                    && !Replies.isOver(request)) {
                request.response().putHeader(Thinning.HEADER, Thinning.toHeader(verdicts.thinningByShard()));
            }
            Replies.bytes(request, "application/json", json);
        }

        private void onLoop(Runnable task) {
            eventLoop.runOnContext(_ -> task.run());
        }
    }

    private Verdicts account(Submission submission, Outcome outcome) {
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
        return new Verdicts(submission.saved(), submission.refusals(), outcome.thinningByShard());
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
