package harborwatch.api.ingest;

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
import harborwatch.stream.gateway.Windows.Patience;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleConsumer;
import java.util.function.DoubleSupplier;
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
    /** Looking up so few ids costs less than their request. */
    private static final int TINY_BODY_BYTES = 2 << 10;

    private static final long REFUSE_WITHIN_MS = 950;
    /** Reading so little costs less than its request, and only its own shards need then be asked for its repeats. */
    private static final int READ_FOR_AREAS_BYTES = 32 << 10;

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
    private final Newcomers newcomers = new Newcomers();
    private final AtomicLong toldWorkersAtMs = new AtomicLong(Long.MIN_VALUE / 2);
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
                int sender,
                Observations batch,
                int atSenderMs,
                long waitedMs,
                boolean isResent,
                long deadline,
                DoubleConsumer onStranded);
    }

    /** What shows bearings to screens. */
    public interface Bearings {
        Bearings NONE = _ -> {};

        void onSaved(Observations bearings);
    }

    /** {@code savedAmong} is {@link harborwatch.stream.gateway.Router#savedAmong}, and {@code crowding} a {@link
     * harborwatch.stream.gateway.Crowding}. */
    public IngestEndpoints(
            Workers workers,
            AlertDesk desk,
            Function<ObservationIds, CompletableFuture<ObservationIds>> savedAmong,
            BooleanSupplier needsAreas,
            DoubleSupplier crowding,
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
        windows = new Windows(limits.firstWindowBytes(), crowding, AwakeTime.ofProcess()::nowMs);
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
        long sender = lane.of(Senders.idOf(request));
        windows.notePatience(sender, patienceOf(request, lane));
        queuesOf(request).add(sender, bytes * weightOf(request), isOver, turn -> {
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

    private static Patience patienceOf(RoutingContext request, Lane lane) {
        return asksForThinning(request) ? Patience.FULL : lane == Lane.REPEATS ? Patience.SOME : Patience.USUAL;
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

        /** The first sensor that it names, once that is known. */
        private @Nullable String source;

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
            windows.notePatience(lane.of(sender), patienceOf(request, lane));
            Turn hadInSocket = turnInSocket();
            CompletableFuture<Turn> turn = hadInSocket == null
                    ? CompletableFuture.completedFuture(null).thenCompose(_ -> awaitTurn(laneToWaitIn(), bodyBytes))
                    : CompletableFuture.completedFuture(hadInSocket);
            CompletableFuture<Verdicts> verdicts = turn.thenCompose(this::onTurn);
            long inSocketMs = hadInSocket == null ? 0 : hadInSocket.waitedMs();
            Future.fromCompletionStage(verdicts, eventLoop)
                    .andThen(_ -> memory.release())
                    .onSuccess(all -> reply(all, inSocketMs))
                    .onFailure(request::fail);
        }

        /** A slow upload asks again, now that it has come. It has lost its place, or found none only because others like it had them. */
        private @Nullable Turn turnInSocket() {
            Turn turn = request.get(TURN);
            if (turn == null) {
                return null;
            }
            Windows.Pass pass = turn.pass();
            boolean isOutdated = pass == null
                    ? windows.nowMs() - request.<Long>get(TURN_AT_MS) > Windows.FLOOD_ENDS_AFTER_MS
                    : pass.hasLapsed();
            return isOutdated ? null : turn;
        }

        /** Only a body that would have to wait is searched for distress. */
        private Lane laneToWaitIn() {
            return queuesOf(request).isOpen(lane.of(sender)) || skim(false).maybeDistress().length == 0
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
            boolean givesWay = lane == Lane.BACKLOG && windows.isFlooding(Lane.LIVE.of(sender));
            if (pass != null && !givesWay && !ended.isDone() && !memory.isOverBudget()) {
                return submitWhole(pass.renew((long) bodyBytes * weightOf(request)));
            }
            turn.release();
            return shed();
        }

        private CompletableFuture<Verdicts> submitWhole(Windows.Pass pass) {
            return submit(pass, () -> takeBody().read(), true);
        }

        /** It goes on if the sender gives up, whose resend may well be refused, and saved only much later. */
        private CompletableFuture<Verdicts> submit(Windows.Pass pass, Supplier<Submission> reading, boolean isWhole) {
            return CompletableFuture.completedFuture(null)
                    .thenApply(_ -> reading.get())
                    .thenCompose(lines -> submit(lines, pass::onStranded).thenApply(verdicts -> {
                        double served = verdicts.servedShare();
                        pass.onAnswer(served);
                        if (isWhole) {
                            usualBySender.getUnchecked(sender).onAnswered(lines.batch(), served < 1, windows.nowMs());
                        }
                        return verdicts;
                    }))
                    .whenComplete((_, failure) -> {
                        if (failure != null) {
                            pass.release();
                        }
                    });
        }

        /** Refuses the body at a glance, unless some of it must pass, or its repeats can be found at little cost. */
        private CompletableFuture<Verdicts> shed() {
            Skim glance = skim(false);
            if (isFromNewcomer(glance.firstSensor()) && hasRoomAsNewcomer()) {
                return submitWhole(windows.take(Lane.NEWCOMERS.of(sender), (long) bodyBytes * weightOf(request)));
            }
            // What waits for no work must not keep the next bodies from being read.
            memory.add(-bodyBytes);
            Set<String> usual = usualSensors(glance);
            boolean mustKnowRepeats = glance.maybeDistress().length > 0
                    || !usual.isEmpty()
                    || isResent(request)
                    || asksForThinning(request);
            if (mustKnowRepeats) {
                return sift(usual, savedAmong);
            }
            if (bodyBytes <= TINY_BODY_BYTES || windows.hasCoresToSpare()) {
                return sift(usual, this::savedAmongIfInTime);
            }
            tellWorkers();
            throw refusal();
        }

        /** The first call notes the sensor, whether or not the body is shed. */
        private boolean isFromNewcomer(@Nullable String firstSensor) {
            if (source != null || firstSensor == null) {
                return false;
            }
            source = firstSensor;
            return newcomers.hear(firstSensor, windows.nowMs());
        }

        /** The Java client says for itself what it resends. */
        private boolean hasRoomAsNewcomer() {
            windows.notePatience(Lane.NEWCOMERS.of(sender), Patience.SOME);
            return !asksForThinning(request)
                    && !ended.isDone()
                    && !memory.isOverBudget()
                    && windows.hasRoom(Lane.NEWCOMERS.of(sender));
        }

        /** Reads the distress and these sensors' lines at once, and then the repeats. The other lines are refused. */
        private CompletableFuture<Verdicts> sift(
                Set<String> usual, Function<ObservationIds, CompletableFuture<ObservationIds>> search) {
            Skim skim = skimForRepeats();
            takeBody();
            CompletableFuture<Verdicts> distress = submitDistress(skim);
            if (ended.isDone()) {
                throw new CancellationException("the sender has gone");
            }
            CompletableFuture<Verdicts> first = distress.thenCombine(submitUsual(skim, usual), Verdicts::plus);
            MemoryBudget.Claim kept = skimmed.claim(sender, bodyBytes);
            if (bodyBytes > SMALL_BODY_BYTES && kept.isOverBudget()) {
                kept.release();
                skim.dropBody();
            }
            return search.apply(skim.idsLeft())
                    .whenComplete((_, _) -> kept.release())
                    .thenComposeAsync(saved -> submitRepeats(skim, skim.maybeAmong(saved)), this::onLoop)
                    .thenCombine(first, (repeated, urgent) -> {
                        if (!skim.hasTaken()) {
                            throw refusal();
                        }
                        return new Verdicts(0, skim.refuseTheRest(), Map.of())
                                .plus(urgent)
                                .plus(repeated);
                    });
        }

        /** A 429 judges no line, so it need not wait for a worker that is slow. */
        private CompletableFuture<ObservationIds> savedAmongIfInTime(ObservationIds ids) {
            return savedAmong
                    .apply(ids)
                    .copy()
                    .orTimeout(REFUSE_WITHIN_MS - (windows.nowMs() - arrivedAtMs), TimeUnit.MILLISECONDS)
                    .exceptionallyAsync(
                            _ -> {
                                throw refusal();
                            },
                            this::onLoop);
        }

        /** Workers know from questions for repeats that reports are being shed. Nobody waits for the answer to this one. */
        private void tellWorkers() {
            long toldAtMs = toldWorkersAtMs.get();
            long nowMs = windows.nowMs();
            if (nowMs - toldAtMs >= Windows.TELL_WORKERS_EVERY_MS && toldWorkersAtMs.compareAndSet(toldAtMs, nowMs)) {
                var _ = savedAmong.apply(skim(needsAreas.getAsBoolean()).idsLeft());
            }
        }

        private ApiException refusal() {
            putOff(1);
            return new ApiException(
                    429, "this node is receiving more than it can publish in time; this attempt saved nothing");
        }

        private void putOff(double refusedShare) {
            int seconds = windows.putOff(
                    lane.of(sender),
                    Math.round(refusedShare * bodyBytes * weightOf(request)),
                    Objects.hashCode(source));
            if (!Replies.isOver(request)) {
                request.response().putHeader(HttpHeaders.RETRY_AFTER, Integer.toString(seconds));
            }
        }

        private Skim skimForRepeats() {
            return skim(needsAreas.getAsBoolean() || bodyBytes <= READ_FOR_AREAS_BYTES);
        }

        private Skim skim(boolean withAreas) {
            if (firstSkim == null || (withAreas && !firstSkim.hasAreas())) {
                firstSkim = Objects.requireNonNull(body).skim(withAreas);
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
            return submit(distress, _ -> {});
        }

        private Set<String> usualSensors(Skim skim) {
            UsualRates rates = usualBySender.getUnchecked(sender);
            long nowMs = windows.nowMs();
            rates.onShed(nowMs);
            boolean hasRoom = !memory.isFarOverBudget() && windows.hasRoom(Lane.USUAL.of(sender));
            var usual = new HashSet<String>();
            skim.linesBySensor().forEach((String sensor, Integer lines) -> {
                if (rates.take(sensor, lines, nowMs) && hasRoom) {
                    usual.add(sensor);
                }
            });
            return usual;
        }

        private CompletableFuture<Verdicts> submitUsual(Skim skim, Set<String> sensors) {
            int[] lines = skim.linesOf(sensors);
            if (lines.length == 0) {
                return CompletableFuture.completedFuture(Verdicts.NONE);
            }
            Arrays.stream(lines).forEach(skim::take);
            long bytes = (long) bodyBytes * weightOf(request) * lines.length / skim.size();
            return submit(windows.take(Lane.USUAL.of(sender), bytes), () -> skim.read(lines), false);
        }

        private CompletableFuture<Verdicts> submitLines(Skim skim, int[] lines) {
            if (lines.length == 0) {
                return CompletableFuture.completedFuture(Verdicts.NONE);
            }
            Arrays.stream(lines).forEach(skim::take);
            return submit(skim.read(lines), _ -> {});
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
                        return submit(turn.pass(), () -> skim.read(lines), false);
                    });
        }

        private CompletableFuture<Verdicts> submit(Submission lines, DoubleConsumer onStranded) {
            if (lines.batch().size() > 0) {
                memory.add((long) lines.batch().size() * BYTES_PER_ROW);
                Routes.checkAgain(request);
                screenSensors(lines, Routes.caller(request));
            }
            Observations batch = lines.batch();
            if (batch.size() == 0) {
                return CompletableFuture.completedFuture(account(lines, new Outcome(List.of())));
            }
            var _ = isFromNewcomer(batch.sensor[0]);
            CompletableFuture<Outcome> outcome = workers.submit(
                    sender, batch, atSenderMs, windows.nowMs() - arrivedAtMs, isResent(request), deadline, onStranded);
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
            if (verdicts.servedShare() < 1) {
                putOff(1 - verdicts.servedShare());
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
