package harborwatch.stream.gateway;

import harborwatch.model.ObservationIds;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.message.Message.Answered;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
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
    /** A shard that has not answered must not hold up the others' refusals. */
    private static final long SILENCE_MEMORY_MS = 30_000;

    private record Question(ObservationIds ids, CompletableFuture<Answered> answer) {}

    private final Directory directory;
    private final BiFunction<Integer, ObservationIds, CompletableFuture<Answered>> workers;
    private final LongSupplier monotonicMs;
    private final Map<Integer, Questions> toShard = new ConcurrentHashMap<>();
    private volatile long silentUntilMs = Long.MIN_VALUE;

    RepeatFinder(
            Directory directory,
            BiFunction<Integer, ObservationIds, CompletableFuture<Answered>> workers,
            LongSupplier monotonicMs) {
        this.directory = directory;
        this.workers = workers;
        this.monotonicMs = monotonicMs;
    }

    /** See {@link Router#needsAreas}. */
    boolean needsAreas() {
        int shards = directory.shardCount();
        // Spare shards answer at little cost.
        boolean areFew = shards <= 2 * FEW_SHARDS && directory.cells().owners().count() <= FEW_SHARDS;
        return !areFew
                || monotonicMs.getAsLong() < silentUntilMs
                || IntStream.range(0, shards)
                        .anyMatch(shard -> directory.leader(shard).node() == Directory.Leader.UNKNOWN.node());
    }

    CompletableFuture<ObservationIds> find(ObservationIds ids) {
        var areasByShard = new Int2ObjectRBTreeMap<IntSet>();
        if (ids.areas().isEmpty() || ids.areas().size() > MOST_AREAS) {
            IntStream.range(0, Math.max(1, directory.shardCount()))
                    .forEach(shard -> areasByShard.put(shard, IntSet.of()));
        } else {
            directory.cells().forOwners(ids.areas(), (area, shard) -> add(areasByShard, shard, area));
        }
        var search = new Search(ids);
        search.ask(areasByShard);
        return search.result;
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
                var _ = toShard.computeIfAbsent(shard, Questions::new)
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

    /** Gathers the searches for one shard. */
    private final class Questions {
        private final int shard;
        private @Nullable Question next;
        private int open;
        private long askedAtMs;

        Questions(int shard) {
            this.shard = shard;
        }

        CompletableFuture<Answered> ask(ObservationIds ids, IntSet areas) {
            Question question;
            synchronized (this) {
                question = next == null ? new Question(new ObservationIds(), new CompletableFuture<>()) : next;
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
            Question question;
            synchronized (this) {
                question = next;
                if (question == null || (open > 0 && monotonicMs.getAsLong() - askedAtMs < INTERVAL_MS)) {
                    return;
                }
                next = null;
                open++;
                askedAtMs = monotonicMs.getAsLong();
            }
            var _ = workers.apply(shard, question.ids).whenComplete((answer, failure) -> {
                synchronized (this) {
                    open--;
                    silentUntilMs = failure == null ? silentUntilMs : askedAtMs + SILENCE_MEMORY_MS;
                }
                askIfFree();
                var _ = failure == null
                        ? question.answer.complete(answer)
                        : question.answer.completeExceptionally(failure);
            });
        }
    }
}
