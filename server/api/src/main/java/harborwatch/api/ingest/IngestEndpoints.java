package harborwatch.api.ingest;

import com.google.common.base.Throwables;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.primitives.Longs;
import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Limits;
import harborwatch.api.http.Params;
import harborwatch.api.http.QueryParameters;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.model.AwakeTime;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.DistressLane;
import harborwatch.model.ObservationFormat;
import harborwatch.model.ObservationIds;
import harborwatch.model.Observations;
import harborwatch.model.Thinning;
import harborwatch.model.UnknownKeys;
import harborwatch.model.UntrackedReport;
import harborwatch.model.Verdict;
import harborwatch.services.ApiException;
import harborwatch.services.access.Grant;
import harborwatch.services.sensors.SensorLedger;
import harborwatch.stream.gateway.AlertDesk;
import harborwatch.stream.gateway.Outcome;
import harborwatch.stream.gateway.SenderQueues;
import harborwatch.stream.gateway.SenderQueues.Turn;
import harborwatch.stream.gateway.Windows;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/observations}: read and check the lines, hand them to their workers, account for each. */
public final class IngestEndpoints implements Endpoints {
    private static final String PATH = "/v1/observations";
    private static final String SAVED_PATH = PATH + "/saved";
    private static final int MOST_BYTES_OF_IDS = 2 << 20;

    /** The memory of a row in a batch that grows by doubling, with its copy on the way to a worker. */
    private static final int BYTES_PER_ROW = 256;

    private static final int JSON_OVER_BINARY = 3;
    private static final int FEW_LINES = 200;
    private static final int SMALL_BODY_BYTES = 16 << 10;
    private static final String TURN = "turn";
    private static final String TURN_AT_MS = "turnAtMs";

    private final Workers workers;
    private final AlertDesk desk;
    private final InstantSource clock;
    private final Function<ObservationIds, CompletableFuture<ObservationIds>> savedAmong;
    private final BooleanSupplier needsAreas;
    private final SensorLedger sensors;
    private final Bearings bearings;
    private final MemoryBudget budget;
    /**
     * For bodies that wait to hear of their repeats. Each collection copies them, and a long one sets off elections. A body that does
     * not fit is dropped, and gets 503 if it turns out to have any.
     */
    private final MemoryBudget skimmed;

    private final IngestMetrics metrics;
    private final Windows windows;
    private final Map<Thread, SenderQueues> queuesByLoop = new ConcurrentHashMap<>();
    private final LoadingCache<Integer, DistressLane> distressBySender = CacheBuilder.newBuilder()
            .expireAfterAccess(Duration.ofSeconds(2))
            .build(CacheLoader.from(DistressLane::new));
    private final LoadingCache<Integer, UsualRates> usualBySender = CacheBuilder.newBuilder()
            .expireAfterAccess(Duration.ofSeconds(30))
            .build(CacheLoader.from(UsualRates::new));

    /** See {@link harborwatch.stream.gateway.Router#submit}. */
    public interface Workers {
        CompletableFuture<Outcome> submit(
                int sender, Observations batch, int atSenderMs, long waitedMs, boolean isResent, long deadline);
    }

    /** What shows bearings to screens. */
    public interface Bearings {
        Bearings NONE = _ -> {};

        void onSaved(Observations bearings);
    }

    /** {@code savedAmong} is {@link harborwatch.stream.gateway.Router#savedAmong}. */
    public IngestEndpoints(
            Workers workers,
            AlertDesk desk,
            Function<ObservationIds, CompletableFuture<ObservationIds>> savedAmong,
            BooleanSupplier needsAreas,
            SensorLedger sensors,
            Bearings bearings,
            Limits limits,
            InstantSource clock,
            PrometheusRegistry registry) {
        this.workers = workers;
        this.desk = desk;
        this.clock = clock;
        this.savedAmong = savedAmong;
        this.needsAreas = needsAreas;
        windows = new Windows(limits.firstWindowBytes(), AwakeTime.ofProcess()::nowMs);
        this.sensors = sensors;
        this.bearings = bearings;
        budget = new MemoryBudget(limits.inFlightBytes(), limits.connections() / 2);
        skimmed = new MemoryBudget(limits.inFlightBytes(), limits.connections());
        metrics = new IngestMetrics(registry, budget);
    }

    @Override
    public void addTo(Routes routes) {
        routes.onPostStatus(PATH, metrics::onStatus);
        routes.postInTurns(
                PATH,
                Access.WRITE,
                Limits.MAX_OBSERVATION_BODY_BYTES,
                this::awaitUpload,
                request -> new Post(request).start());
        routes.post(SAVED_PATH, Access.WRITE, MOST_BYTES_OF_IDS, this::tellSaved);
    }

    private void awaitUpload(RoutingContext request, long bytes, BooleanSupplier isOver, Runnable receive) {
        Lane lane = laneOf(request, Params.takeBeginning(request));
        queuesOf(request).add(lane.of(Senders.idOf(request)), bytes * weightOf(request), isOver, turn -> {
            request.put(TURN, turn).put(TURN_AT_MS, windows.nowMs());
            request.addEndHandler(_ -> turn.release());
            if (turn.pass() != null) {
                turn.pass().awaitUpload();
            }
            receive.run();
        });
    }

    private SenderQueues queuesOf(RoutingContext request) {
        return queuesByLoop.computeIfAbsent(
                Thread.currentThread(), _ -> new SenderQueues(windows, Routes.loopOf(request)));
    }

    /** Windows stand for the workers' work, and a row takes a third of the bytes in binary. */
    private static int weightOf(RoutingContext request) {
        return isBinary(request) ? JSON_OVER_BINARY : 1;
    }

    private static boolean isBinary(RoutingContext request) {
        String type = request.request().getHeader(HttpHeaders.CONTENT_TYPE);
        return type != null && type.startsWith(ObservationFormat.BINARY_TYPE);
    }

    private Lane laneOf(RoutingContext request, byte[] beginning) {
        return isResent(request) ? Lane.REPEATS : Lane.byAge(beginning, clock.millis());
    }

    private static boolean isResent(RoutingContext request) {
        return request.request().headers().contains(ObservationFormat.RESENT_HEADER);
    }

    private static boolean asksForThinning(RoutingContext request) {
        return request.request().headers().contains(Thinning.HEADER);
    }

    private static long millisecondsIn(RoutingContext request, String header, long ifAbsent) {
        String text = request.request().getHeader(header);
        if (text == null) {
            return ifAbsent;
        }
        Long ms = Longs.tryParse(text);
        if (ms == null) {
            throw new ApiException(400, header + " must be a whole number of milliseconds");
        }
        return ms;
    }

    /** For a client that is about to refuse reports itself. */
    private void tellSaved(RoutingContext request) {
        QueryParameters.refuseUnknown(request);
        ObservationIds ids = ObservationIds.read(new ByteReader(Params.body(request)));
        ids.keepSensors(Routes.caller(request)::mayWriteAs);
        Replies.when(
                request,
                savedAmong.apply(ids),
                saved -> Replies.bytes(request, ObservationIds.TYPE, ByteWriter.bytesOf(ids.among(saved)::write)));
    }

    /** One request. Its steps run one after another, on its event loop. */
    private final class Post {
        private final RoutingContext request;
        private final Context eventLoop;
        private final int sender;
        private final Lane lane;
        private final long deadline;
        private final int atSenderMs;
        private final int bodyBytes;
        private final UnknownKeys unknown;
        private final MemoryBudget.Claim memory;
        private final CompletableFuture<Void> ended = new CompletableFuture<>();
        private final long receivedAtNanos = System.nanoTime();
        /** The time that an upload takes is its sender's, and does not count as waiting. */
        private long arrivedAtMs;

        /** Whether it is shed, and its sender has others shed too. */
        private boolean isInFlood;
        /** Whether its sender had just given up on others when its turn came. */
        private boolean followsTimeouts;

        private @Nullable Body body;
        private @Nullable Skim firstSkim;

        Post(RoutingContext request) {
            this.request = request;
            eventLoop = request.vertx().getOrCreateContext();
            sender = Senders.idOf(request);
            deadline = millisecondsIn(request, ObservationFormat.DEADLINE_HEADER, ObservationFormat.NO_DEADLINE);
            atSenderMs = Math.clamp(millisecondsIn(request, ObservationFormat.WAITED_HEADER, 0), 0, Integer.MAX_VALUE);
            unknown = Params.unknownKeys(request);
            byte[] bytes = Params.takeBody(request);
            bodyBytes = bytes.length;
            lane = laneOf(request, bytes);
            body = isBinary(request) ? new BinaryBody(bytes) : new JsonBody(bytes, unknown);
            memory = budget.claim(Long.hashCode(lane.of(sender)), bodyBytes);
        }

        void start() {
            request.addEndHandler(_ -> ended.complete(null));
            Turn hadInSocket = turnInSocket();
            CompletableFuture<Turn> turn = hadInSocket == null
                    ? CompletableFuture.completedFuture(null).thenCompose(_ -> awaitTurn(laneToWaitIn(), bodyBytes))
                    : CompletableFuture.completedFuture(hadInSocket);
            CompletableFuture<Verdicts> verdicts = turn.thenCompose(this::onTurn);
            long inSocketMs = hadInSocket == null ? 0 : hadInSocket.waitedMs();
            var _ = ended.thenRun(() -> {
                if (!verdicts.isDone()) {
                    windows.onGivenUp(Lane.LIVE.of(sender), lane.of(sender));
                }
            });
            Future.fromCompletionStage(verdicts, eventLoop)
                    .andThen(_ -> memory.release())
                    .onSuccess(all -> reply(all, inSocketMs))
                    .onFailure(this::fail);
        }

        /** What comes again in a flood then waits with the backlog, and not with live reports. */
        private void fail(Throwable failure) {
            if (isInFlood
                    && Throwables.getRootCause(failure) instanceof ApiException refusal
                    && refusal.status() == 429
                    && !Replies.isOver(request)) {
                request.response().putHeader(HttpHeaders.RETRY_AFTER, Integer.toString(Lane.OLD_AFTER_S));
            }
            request.fail(failure);
        }

        /** Slow uploads can fill a window with no load on the workers. So one that found no room asks again, now that it has come. */
        private @Nullable Turn turnInSocket() {
            Turn turn = request.get(TURN);
            boolean isOutdated = turn != null
                    && turn.pass() == null
                    && windows.nowMs() - request.<Long>get(TURN_AT_MS) > Windows.DEADLINE_MS;
            return isOutdated ? null : turn;
        }

        /** Only a body that would have to wait is searched for distress. */
        private Lane laneToWaitIn() {
            return queuesOf(request).isOpen(lane.of(sender)) || skim().maybeDistress().length == 0
                    ? lane
                    : Lane.DISTRESS;
        }

        /** It comes even if the sender has gone, whose distress is still saved. */
        private CompletableFuture<Turn> awaitTurn(Lane waitsIn, long bytes) {
            var turn = new CompletableFuture<Turn>();
            queuesOf(request).add(waitsIn.of(sender), bytes * weightOf(request), () -> false, turn::complete);
            return turn;
        }

        private CompletableFuture<Verdicts> onTurn(Turn turn) {
            arrivedAtMs = windows.nowMs() - turn.waitedMs();
            Windows.Pass pass = turn.pass();
            followsTimeouts = windows.isResending(Lane.LIVE.of(sender));
            boolean mayBeOverdue = followsTimeouts && lane != Lane.LIVE && !isResent(request);
            boolean givesWay = mayBeOverdue || (lane == Lane.BACKLOG && windows.isFlooding(Lane.LIVE.of(sender)));
            if (pass != null && !givesWay && !ended.isDone() && !memory.isOverBudget()) {
                return submit(
                        pass.renew((long) bodyBytes * weightOf(request)),
                        () -> takeBody().read());
            }
            turn.release();
            isInFlood = givesWay || windows.isFlooding(lane.of(sender));
            return shed(turn.waitedMs() <= Windows.DEADLINE_MS && !mayBeOverdue);
        }

        private CompletableFuture<Verdicts> submit(Windows.Pass pass, Supplier<Submission> reading) {
            return CompletableFuture.completedFuture(null)
                    .thenApply(_ -> reading.get())
                    .thenCompose(lines -> submit(lines).thenApply(verdicts -> {
                        double served = verdicts.servedShare();
                        pass.onAnswer(served);
                        usualBySender.getUnchecked(sender).onAnswered(lines.batch(), served < 1, windows.nowMs());
                        return verdicts;
                    }))
                    .whenComplete((_, failure) -> {
                        if (failure != null) {
                            pass.release();
                        }
                    });
        }

        /** Reads only the distress and the sensors' usual rates, at once, and then the repeats. The other lines are refused. */
        private CompletableFuture<Verdicts> shed(boolean isTimely) {
            // What waits for no work must not keep the next bodies from being read.
            memory.add(-bodyBytes);
            Skim skim = skim();
            takeBody();
            CompletableFuture<Verdicts> distress = submitDistress(skim);
            if (ended.isDone()) {
                throw new CancellationException("the sender has gone");
            }
            CompletableFuture<Verdicts> first =
                    distress.thenCombine(submitLines(skim, isTimely ? usualLines(skim) : new int[0]), Verdicts::plus);
            MemoryBudget.Claim kept = skimmed.claim(sender, bodyBytes);
            if (bodyBytes > SMALL_BODY_BYTES && kept.isOverBudget()) {
                kept.release();
                skim.dropBody();
            }
            return savedAmong
                    .apply(skim.idsLeft())
                    .whenComplete((_, _) -> kept.release())
                    .thenComposeAsync(saved -> submitRepeats(skim, skim.maybeAmong(saved)), this::onLoop)
                    .thenCombine(first, (repeated, urgent) -> {
                        if (!skim.hasTaken() && mayComeAgain()) {
                            throw new ApiException(
                                    429,
                                    "this node is receiving more than it can publish in time; none of these is saved");
                        }
                        return new Verdicts(0, skim.refuseTheRest(), Map.of())
                                .plus(urgent)
                                .plus(repeated);
                    });
        }

        /**
         * A 429 asks for the body again, which takes the time that the shortage leaves, and saves it late if it was in doubt. The
         * Java client decides that for itself, and is spared a long reply.
         */
        private boolean mayComeAgain() {
            return isResent(request)
                    || asksForThinning(request)
                    || (!followsTimeouts && windows.mayComeAgain(lane.of(sender), bodyBytes));
        }

        private Skim skim() {
            if (firstSkim == null) {
                firstSkim = Objects.requireNonNull(body).skim(needsAreas.getAsBoolean());
            }
            return firstSkim;
        }

        /** So that it can be collected while the answer is awaited. */
        private Body takeBody() {
            Body taken = Objects.requireNonNull(body);
            body = null;
            firstSkim = null;
            return taken;
        }

        private CompletableFuture<Verdicts> submitDistress(Skim skim) {
            int[] lines = skim.maybeDistress();
            if (lines.length == 0) {
                return CompletableFuture.completedFuture(Verdicts.NONE);
            }
            Submission distress = skim.read(lines);
            DistressLane allowance = distressBySender.getUnchecked(sender);
            long nowMs = windows.nowMs();
            synchronized (allowance) {
                distress.keepOnly(row -> allowance.passes(distress.batch(), row, nowMs));
            }
            distress.lines().forEach(skim::take);
            return submit(distress);
        }

        private int[] usualLines(Skim skim) {
            UsualRates rates = usualBySender.getUnchecked(sender);
            long nowMs = windows.nowMs();
            rates.onShed(nowMs);
            return memory.isFarOverBudget() ? new int[0] : skim.runs((sensor, rows) -> rates.take(sensor, rows, nowMs));
        }

        private CompletableFuture<Verdicts> submitLines(Skim skim, int[] lines) {
            if (lines.length == 0) {
                return CompletableFuture.completedFuture(Verdicts.NONE);
            }
            Arrays.stream(lines).forEach(skim::take);
            return submit(skim.read(lines));
        }

        private CompletableFuture<Verdicts> submitRepeats(Skim skim, int[] lines) {
            if (lines.length <= FEW_LINES) {
                return submitLines(skim, lines);
            }
            Arrays.stream(lines).forEach(skim::take);
            return awaitTurn(Lane.REPEATS, (long) bodyBytes * lines.length / skim.size())
                    .thenCompose(turn -> {
                        if (turn.pass() == null || memory.isFarOverBudget() || ended.isDone()) {
                            turn.release();
                            throw Skim.noTime();
                        }
                        return submit(turn.pass(), () -> skim.read(lines));
                    });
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
            CompletableFuture<Outcome> outcome = workers.submit(
                    sender, batch, atSenderMs, windows.nowMs() - arrivedAtMs, isResent(request), deadline);
            var _ = ended.thenRun(() -> {
                if (!outcome.isDone()
                        && IntStream.range(0, batch.size()).noneMatch(row -> DistressLane.isDistress(batch, row))) {
                    outcome.cancel(false);
                }
            });
            return outcome.thenComposeAsync(
                    answer -> {
                        Verdicts verdicts = account(lines, answer);
                        CallsInReports calls = futureCalls(batch, answer);
                        return calls.isEmpty()
                                ? CompletableFuture.completedFuture(verdicts)
                                : calls.handTo(desk).thenApplyAsync(_ -> verdicts, this::onLoop);
                    },
                    this::onLoop);
        }

        /** A fast clock must not silence distress. Its cancellation is not heard, since its true time is unknown. */
        private CallsInReports futureCalls(Observations batch, Outcome outcome) {
            IntStream signalling = outcome.refusals().stream()
                    .filter(refusal -> refusal.verdict() == Verdict.FUTURE)
                    .mapToInt(Outcome.Refusal::row)
                    .filter(row -> DistressLane.isDistress(batch, row) && !UntrackedReport.is(batch, row))
                    .limit(DistressLane.MOST_A_SECOND);
            return CallsInReports.of(batch, signalling, Routes.caller(request), clock.millis());
        }

        private void reply(Verdicts verdicts, long inSocketMs) {
            metrics.onAnswered(
                    verdicts, inSocketMs + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - receivedAtNanos));
            if (!verdicts.thinningByShard().isEmpty() && asksForThinning(request) && !Replies.isOver(request)) {
                request.response().putHeader(Thinning.HEADER, Thinning.toHeader(verdicts.thinningByShard()));
            }
            Replies.bytes(request, "application/json", verdicts.toReply(unknown));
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
        if (UntrackedReport.isAnyIn(submission.batch())) {
            bearings.onSaved(submission.savedBearings());
        }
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

    private static boolean areShedTogether(Outcome.Refusal one, Outcome.Refusal next) {
        return (one.verdict() == Verdict.OVERLOAD || one.verdict() == Verdict.EXPIRED)
                && next.verdict() == one.verdict()
                && next.row() == one.row() + 1;
    }
}
