package harborwatch.stream.gateway;

import harborwatch.model.ObservationIds;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.message.Message.Answered;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLists;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which ids are saved, by asking the shards that own their reports' areas. A shard that does not own all of an area
 * names those that it thinks do, and they are asked too. An owner has all the ids of its cells, so an old map costs only time.
 *
 * <p>A shard gets one question for all the searches since its last. So the more a flood brings, the larger the questions, and not
 * the more. Thread-safe.
 */
final class RepeatFinder {
    /** While a question is open, the next waits for its answer, or for so long. */
    private static final long INTERVAL_MS = 100;
    /** Up to eight million ids, or a 64th of that if their numbers are scattered. */
    private static final int MOST_WORDS = 1 << 17;
    /** Ids that lie in more areas are sought everywhere. */
    private static final int MOST_AREAS = 4_096;

    /** Asking so few costs less than finding out where the reports lie. */
    private static final int FEW_SHARDS = 12;
    /** Most shards own some of a body that lies in more areas. */
    private static final int AREAS_A_SHARD = 4;
    /** A shard that takes longer, and several times as long as most, must not hold up the others' refusals. */
    private static final long SLOW_MS = 1_500;

    private static final int SLOW_OVER_USUAL = 4;
    private static final long SLOWNESS_MEMORY_MS = 30_000;

    private record Question<T>(ObservationIds ids, CompletableFuture<T> answer) {}

    private final Directory directory;
    private final BiFunction<Integer, ObservationIds, CompletableFuture<Answered>> workers;
    private final LongSupplier monotonicMs;
    private final Map<Integer, Questions<Answered>> toShard = new ConcurrentHashMap<>();
    private final Questions<ObservationIds> toAll = new Questions<>(this::askAll);
    private volatile long slowUntilMs = Long.MIN_VALUE;

    RepeatFinder(
            Directory directory,
            BiFunction<Integer, ObservationIds, CompletableFuture<Answered>> workers,
            LongSupplier monotonicMs) {
        this.directory = directory;
        this.workers = workers;
        this.monotonicMs = monotonicMs;
    }

    /** See {@link Router#areasWorthNaming}. */
    int areasWorthNaming() {
        int shards = directory.shardCount();
        // Spare shards answer at little cost.
        boolean areFew = shards <= 2 * FEW_SHARDS && directory.cells().owners().count() <= FEW_SHARDS;
        boolean asksAll = areFew && monotonicMs.getAsLong() >= slowUntilMs;
        for (int shard = 0; asksAll && shard < shards; shard++) {
            asksAll = directory.leader(shard).node() != Directory.Leader.UNKNOWN.node();
        }
        return asksAll ? 0 : AREAS_A_SHARD * shards;
    }

    CompletableFuture<ObservationIds> find(ObservationIds ids) {
        if (ids.areas().isEmpty() || ids.areas().size() > MOST_AREAS) {
            return toAll.ask(ids, IntSet.of()).thenApply(ids::among);
        }
        var areasByShard = new Int2ObjectRBTreeMap<IntSet>();
        directory.cells().forOwners(ids.areas(), (area, shard) -> add(areasByShard, shard, area));
        var search = new Search(ids);
        search.ask(areasByShard);
        return search.result;
    }

    private CompletableFuture<ObservationIds> askAll(ObservationIds ids) {
        List<CompletableFuture<Answered>> answers = IntStream.range(0, Math.max(1, directory.shardCount()))
                .mapToObj(shard -> workers.apply(shard, ids))
                .toList();
        long askedAtMs = monotonicMs.getAsLong();
        var tookMs = LongLists.synchronize(new LongArrayList());
        return CompletableFuture.allOf(answers.stream()
                        .map(answer -> answer.whenComplete((_, _) -> tookMs.add(monotonicMs.getAsLong() - askedAtMs)))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> {
                    long slowestMs = tookMs.getLong(tookMs.size() - 1);
                    if (slowestMs > SLOW_MS + SLOW_OVER_USUAL * tookMs.getLong(tookMs.size() / 3)) {
                        slowUntilMs = askedAtMs + SLOWNESS_MEMORY_MS;
                    }
                })
                .thenApply(_ -> {
                    var found = new ObservationIds();
                    answers.forEach(answer -> found.addAll(answer.join().found()));
                    return found;
                });
    }

    private static boolean add(Int2ObjectMap<IntSet> areasByShard, int shard, int area) {
        return areasByShard.computeIfAbsent(shard, _ -> new IntOpenHashSet(4)).add(area);
    }

    private final class Search {
        final CompletableFuture<ObservationIds> result = new CompletableFuture<>();
        private final ObservationIds ids;
        private final ObservationIds found = new ObservationIds();
        private final Int2ObjectMap<IntSet> asked = new Int2ObjectRBTreeMap<>();
        private int open;

        Search(ObservationIds ids) {
            this.ids = ids;
        }

        void ask(Int2ObjectMap<IntSet> areasByShard) {
            synchronized (this) {
                open += areasByShard.size();
                areasByShard.forEach((shard, areas) -> areas.forEach(area -> add(asked, shard, area)));
            }
            areasByShard.forEach((shard, areas) -> {
                var _ = toShard.computeIfAbsent(shard, _ -> new Questions<>(sought -> workers.apply(shard, sought)))
                        .ask(ids, areas)
                        .thenAccept(answer -> onAnswer(areas, answer))
                        .exceptionally(failure -> {
                            result.completeExceptionally(failure);
                            return null;
                        });
            });
        }

        private void onAnswer(IntSet areas, Answered answer) {
            var further = new Int2ObjectRBTreeMap<IntSet>();
            synchronized (this) {
                found.addAll(ids.among(answer.found()));
                for (int i = 0; i < answer.rows().length; i++) {
                    int area = answer.rows()[i];
                    int owner = Answered.redirectTarget(answer.answers()[i]);
                    if (areas.contains(area) && add(asked, owner, area)) {
                        add(further, owner, area);
                    }
                }
            }
            ask(further);
            if (closeOne()) {
                result.complete(found);
            }
        }

        private synchronized boolean closeOne() {
            return --open == 0;
        }
    }

    /** Gathers the searches for one shard, or for all. */
    private final class Questions<T> {
        private final Function<ObservationIds, CompletableFuture<T>> send;
        private @Nullable Question<T> next;
        private int open;
        private long askedAtMs;

        Questions(Function<ObservationIds, CompletableFuture<T>> send) {
            this.send = send;
        }

        CompletableFuture<T> ask(ObservationIds ids, IntSet areas) {
            Question<T> question;
            synchronized (this) {
                question = next == null ? new Question<>(new ObservationIds(), new CompletableFuture<>()) : next;
                if (question.ids.words() + ids.words() > MOST_WORDS
                        || question.ids.areas().size() > 2 * MOST_AREAS) {
                    return CompletableFuture.failedFuture(
                            new UnavailableException("there are too many ids to look up"));
                }
                question.ids.addAll(ids);
                areas.forEach(question.ids::addArea);
                next = question;
            }
            askIfFree();
            return question.answer;
        }

        private void askIfFree() {
            Question<T> question;
            synchronized (this) {
                question = next;
                if (question == null || (open > 0 && monotonicMs.getAsLong() - askedAtMs < INTERVAL_MS)) {
                    return;
                }
                next = null;
                open++;
                askedAtMs = monotonicMs.getAsLong();
            }
            var _ = send.apply(question.ids).whenComplete((answer, failure) -> {
                synchronized (this) {
                    open--;
                }
                askIfFree();
                var _ = failure == null
                        ? question.answer.complete(answer)
                        : question.answer.completeExceptionally(failure);
            });
        }
    }
}
