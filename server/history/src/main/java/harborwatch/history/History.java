package harborwatch.history;

import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import harborwatch.history.observations.CopiedObservations;
import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.Bbox;
import harborwatch.model.SearchText;
import harborwatch.model.SpareTime;
import harborwatch.model.TypedIdentity;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.cluster.Peers;
import harborwatch.stream.log.KeyValueStore;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in history: it records that of its replicas, answers other nodes from it, and gathers trails and
 * playback from the whole cluster. Thread-safe. A search fails unless every shard answers.
 */
public final class History implements AutoCloseable {
    private static final int READER_THREADS = 2;
    private static final int WAITING_READS = 4_096;
    private static final int NAMES_LOOKED_UP = 10;
    private static final int SCANS_AT_ONCE = 8;
    private static final long SCAN_PATIENCE_MS = 1_500;

    private static final Duration FOR_EVER = Duration.ofDays(36_500);
    private static final long RECENT_MS = 10 * Minute.LENGTH_MS;

    private final Peers peers;
    private final Directory directory;
    private final IntFunction<CompletableFuture<Long>> barrier;
    final Retention retention;
    private final Map<Integer, ShardHistory> hosted = new ConcurrentHashMap<>();
    private final Budget budget;
    private final Optional<Archiver> archiver;

    private volatile IntToLongFunction ranAt = _ -> Long.MAX_VALUE;
    private volatile CopiedObservations kept = CopiedObservations.NONE;

    private final Semaphore scans = new Semaphore(SCANS_AT_ONCE);
    private final Semaphore archiveSearches = new Semaphore(SCANS_AT_ONCE);
    private final PageLengths playbacks = new PageLengths();
    // Apart, so that a long playback never holds up an officer's click on a track.
    private final ExecutorService trackReaders;
    private final ExecutorService areaReaders;
    private final ExecutorService searches;

    /** {@code barrier} is {@link harborwatch.stream.gateway.Router#barrier}. */
    public History(
            Peers peers,
            Directory directory,
            IntFunction<CompletableFuture<Long>> barrier,
            Retention retention,
            Optional<Archiver> archiver) {
        this(
                peers,
                directory,
                barrier,
                retention,
                archiver,
                readers("history-tracks-"),
                SpareTime.pool("history-areas-"),
                Executors.newVirtualThreadPerTaskExecutor());
    }

    /** A simulation passes executors that run each task at once. */
    public History(
            Peers peers,
            Directory directory,
            IntFunction<CompletableFuture<Long>> barrier,
            Retention retention,
            Optional<Archiver> archiver,
            ExecutorService trackReaders,
            ExecutorService areaReaders,
            ExecutorService searches) {
        this.trackReaders = trackReaders;
        this.areaReaders = areaReaders;
        this.searches = searches;
        this.peers = peers;
        this.directory = directory;
        this.barrier = barrier;
        this.retention = retention;
        this.archiver = archiver;
        budget = new Budget(retention, hosted.values());

        peers.respond(Shards.CHANNEL, (node, request) -> answer(Shards.Request.decode(request)));
    }

    /** {@code background} runs, in order, what would hold up the replica's thread. */
    public ShardHistory open(int shard, KeyValueStore store, Executor background) {
        var history = new ShardHistory(
                shard,
                store,
                this::cutsFor,
                (own, beganAt) -> withWipe(shard, own, beganAt),
                directory.level(),
                background);
        hosted.put(shard, history);
        return history;
    }

    public void remove(int shard) {
        hosted.remove(shard);
    }

    public Optional<Archiver> archiver() {
        return archiver;
    }

    /** Blocks on the archive's store, and must not run twice at once. False if more is due at once. */
    public boolean tendArchive(Archiver.Sources sources, long nowMs) {
        return archiver.map(it -> it.work(List.copyOf(hosted.values()), directory.shardCount(), sources, nowMs))
                .orElse(true);
    }

    /**
     * Call it before any read.
     *
     * @param ranAt by shard, one of the {@link #workersTimes} that the cluster has noted, or {@link Long#MAX_VALUE}
     */
    public void consult(IntToLongFunction ranAt, CopiedObservations kept) {
        this.ranAt = ranAt;
        this.kept = kept;
    }

    /** For each shard that this node leads, a time at which its log has run. */
    public Map<Integer, Long> workersTimes() {
        return hosted.values().stream()
                .filter(history -> history.isWorker() && history.beganAt() != Long.MAX_VALUE)
                .collect(Collectors.toMap(history -> history.shard, ShardHistory::logTime));
    }

    /** As {@link Gaps#outages}, of this node's replicas. */
    public List<Period> outages() {
        boolean mayBeArchived = archiver.filter(it -> !it.hasLooked()).isPresent();
        return hosted.values().stream()
                .map(ShardHistory::gaps)
                .flatMap(gaps -> (mayBeArchived ? gaps.withoutWipe() : gaps).outages().stream())
                .toList();
    }

    /** A log that began after its shard had run has lost all before that. An archive that has some of it names the rest itself. */
    private Gaps withWipe(int shard, Gaps own, long beganAt) {
        if (archiver.filter(it -> it.hasBefore(shard, beganAt)).isPresent()) {
            return own.withoutWipe();
        }
        return ranAt.applyAsLong(shard) < beganAt ? own.and(Gaps.wipeUntil(beganAt)) : own;
    }

    /** What the observations and final minutes of this node's replicas take, before the store's compression. */
    public long bytes() {
        return budget.bytes();
    }

    /**
     * How far back all of this node's replicas reach.
     *
     * @param observationsLastMs how long observations will be kept if the load stays as it is; null in its first minutes
     */
    public record Reach(
            long observationsFrom,
            long trailsFrom,
            @Nullable Long observationsLastMs) {}

    public Reach reach(long now) {
        long observationsFrom = now;
        long trailsFrom = now;
        double observationRate = 0;
        double trailRate = 0;
        long droppedBefore = 0;
        for (ShardHistory history : hosted.values()) {
            observationsFrom = Math.min(observationsFrom, history.observations.keptFrom(now));
            droppedBefore = Math.max(droppedBefore, history.observations.completeFrom());
            trailsFrom =
                    Math.min(trailsFrom, Math.min(history.stored.oldestMinute(), Minute.of(now)) * Minute.LENGTH_MS);
            observationRate += history.observations.bytesPerMs(now - RECENT_MS, now);
            trailRate += history.stored.bytesPerMs(now - RECENT_MS);
        }
        observationsFrom = Math.max(observationsFrom, Math.min(droppedBefore, now));
        // Trails are measured once a whole minute of them is stored.
        boolean isEarly = observationRate > 0 && now - observationsFrom < 3 * Minute.LENGTH_MS;
        return new Reach(
                observationsFrom,
                trailsFrom,
                isEarly ? null : retention.observationsLastMs(observationRate, trailRate));
    }

    /** A track's observations include those of the tracks merged into it. */
    public CompletableFuture<ObservationPage> observations(ObservationQuery query) {
        return search(shards -> ObservationSearch.find(query, shards, kept));
    }

    /** Empty if the track was never live, or is past retention. The span is its last hour unless given. */
    public CompletableFuture<Optional<Trail>> trail(long id, OptionalLong from, OptionalLong to) {
        return search(shards -> new TrailSearch(shards, id).find(from, to));
    }

    /**
     * As {@link #trail}, but empty too if clients may have seen a later version. Releases before 0.5.0 stored nothing more of a
     * track that was hidden as it reached another shard, and only the picture can tell it from one that is still live.
     *
     * @param inPicture gives the track's version there, if it has one
     */
    public CompletableFuture<Optional<Trail>> currentTrail(
            long id, OptionalLong from, OptionalLong to, Supplier<CompletableFuture<OptionalLong>> inPicture) {
        return trail(id, from, to).thenCompose(first -> {
            if (first.isEmpty() || !first.get().track().isOpenFromBefore050()) {
                return CompletableFuture.completedFuture(first);
            }
            // The track may have had an update, or ended, in the meantime.
            return inPicture
                    .get()
                    .thenCompose(version -> trail(id, from, to)
                            .thenApply(second ->
                                    second.filter(trail -> !trail.track().isOpenFromBefore050()
                                            || trail.track().version() >= version.orElse(Long.MAX_VALUE))));
        });
    }

    /** The newest updates of the last tracks that had one of some identities, the latest first, and of a track by its id. */
    CompletableFuture<List<Chunk>> tracksOf(List<String> identities, OptionalLong id, int limit) {
        return search(shards -> tracksOf(identities, id, limit, shards));
    }

    private static List<Chunk> tracksOf(List<String> identities, OptionalLong id, int limit, Past shards) {
        var newest = new NewestUpdates(shards);
        var found = new ArrayList<>(newest.ofIdentities(identities, limit));
        id.ifPresent(wanted -> newest.of(wanted).ifPresent(found::addFirst));
        return found;
    }

    /** {@code named} says how well the names of some identities match the text, the best first. */
    public record Search(String text, SequencedMap<String, SearchText.Match> named, int limit) {
        /** Those that are looked up in every quarter of an hour that is kept. */
        public List<String> identities() {
            return Stream.concat(
                            new SearchText(text)
                                    .asIdentities().stream().flatMap(one -> TypedIdentity.spellings(one).stream()),
                            named.keySet().stream().limit(NAMES_LOOKED_UP))
                    .distinct()
                    .toList();
        }
    }

    /** Tracks that left the screens before {@code searchedFrom} were found only by a whole id or identity. */
    public record Matches(List<Chunk> tracks, long searchedFrom, boolean lacksArchive) {
        public Matches(List<Chunk> tracks, long searchedFrom) {
            this(tracks, searchedFrom, false);
        }
    }

    /** Whole identities and ids are in an index. Any other match takes a scan, which gives way when the node is busy. */
    public CompletableFuture<Matches> tracksOf(Search search) {
        var unscanned = new Matches(List.of(), Long.MAX_VALUE);
        CompletableFuture<Matches> scanned = !scans.tryAcquire()
                ? CompletableFuture.completedFuture(unscanned)
                : departed(search.text, search.named, search.limit)
                        .whenComplete((_, _) -> scans.release())
                        .exceptionally(_ -> unscanned)
                        .completeOnTimeout(unscanned, SCAN_PATIENCE_MS, TimeUnit.MILLISECONDS);
        return wholeMatches(search)
                .thenCombine(
                        scanned,
                        (whole, others) -> new Matches(
                                Stream.concat(whole.tracks.stream(), others.tracks.stream())
                                        .toList(),
                                others.searchedFrom,
                                whole.lacksArchive));
    }

    /** An archive that is slow or down must not hide what the replicas have. */
    private CompletableFuture<Matches> wholeMatches(Search search) {
        Function<Past, List<Chunk>> find =
                past -> tracksOf(search.identities(), new SearchText(search.text).asTrackId(), search.limit, past);
        CompletableFuture<Matches> recent =
                askReplicas(shards -> new Matches(find.apply(shards), 0, archiver.isPresent()));
        if (archiver.isEmpty() || !archiveSearches.tryAcquire()) {
            return recent;
        }
        return search(past -> new Matches(find.apply(past), 0))
                .whenComplete((_, _) -> archiveSearches.release())
                .copy()
                .orTimeout(SCAN_PATIENCE_MS, TimeUnit.MILLISECONDS)
                .exceptionallyCompose(_ -> recent);
    }

    /**
     * The newest updates of the tracks that have left the screens and match a text, as {@link SearchText} judges it.
     *
     * @param named how well the names of some identities match it
     */
    CompletableFuture<Matches> departed(String text, Map<String, SearchText.Match> named, int limit) {
        return search(shards -> new NewestUpdates(shards).matching(new Question.Departed(text, named, limit)));
    }

    /** Both times are included. If there are identities, only points that have one of them are given. */
    public CompletableFuture<Playback> playback(Bbox box, List<String> identities, long from, long to, long stepMs) {
        return search(shards -> playbacks.find(box, identities, new Period(from, to), stepMs, shards));
    }

    @Override
    public void close() {
        List.of(searches, trackReaders, areaReaders).forEach(ExecutorService::shutdownNow);
    }

    private Budget.Cuts cutsFor(Timeline timeline) {
        Budget.Cut usual = budget.cutFor(timeline);
        // Other files that fill the disk must not cost what would be kept with no archive.
        return archiver.map(it -> new Budget(new Retention(FOR_EVER, it.mostBytes.getAsLong()), hosted.values()))
                .map(disk -> new Budget.Cuts(disk.cutFor(timeline).within(usual), Optional.of(usual)))
                .orElseGet(() -> new Budget.Cuts(usual, Optional.empty()));
    }

    private <T> CompletableFuture<T> search(Function<Past, T> search) {
        return askReplicas(
                shards -> search.apply(archiver.map(it -> it.behind(shards)).orElse(shards)));
    }

    <T> CompletableFuture<T> askReplicas(Function<Shards, T> search) {
        return CompletableFuture.supplyAsync(() -> search.apply(new Shards(peers, directory, barrier)), searches);
    }

    private CompletableFuture<ByteBuffer> answer(Shards.Request request) {
        return SpareTime.beginWithin(
                Shards.AREA_TIMEOUT_MS, request.question().isLong() ? areaReaders : trackReaders, () -> read(request));
    }

    private ByteBuffer read(Shards.Request request) {
        ShardHistory history = hosted.get(request.shard());
        if (history == null) {
            throw new IllegalStateException("shard " + request.shard() + " is not on this node");
        }
        // What was dropped during a read must not be in its answer, since the archive's will have it too.
        while (true) {
            ShardHistory.View view = history.viewFrom(request.sequence());
            long droppedBefore = history.stored.droppedBefore(view.logTime());
            ByteBuffer answer = new ShardReader(history, view).answer(request.question());
            if (droppedBefore == history.stored.droppedBefore(view.logTime())) {
                return answer;
            }
        }
    }

    private static ExecutorService readers(String name) {
        return new ThreadPoolExecutor(
                READER_THREADS,
                READER_THREADS,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(WAITING_READS),
                Thread.ofPlatform().name(name, 1).daemon().factory());
    }
}
