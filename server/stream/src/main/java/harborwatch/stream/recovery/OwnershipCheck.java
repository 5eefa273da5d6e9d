package harborwatch.stream.recovery;

import harborwatch.model.CellMap;
import harborwatch.model.CellMap.Run;
import harborwatch.model.CellSet;
import harborwatch.model.CellSet.Range;
import harborwatch.stream.message.Message.ClaimQuery;
import harborwatch.stream.message.Message.Claims;
import harborwatch.stream.shard.ShardContext;
import harborwatch.stream.transfer.SharedCells;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * After an outage, workers check that every cell has one owner, since a rewound log forgets the cells that it gave and got. That
 * falls to each new worker until one has committed that all is well. It collects all shards' maps. Only if two rounds agree, with no cell on its way in either, are they the maps of one moment.
 * Only then does it correct its own, or find all well, since a cell on its way hides one of two claimants. The checking
 * shard with the oldest state yields disputed cells and takes orphans.
 */
public final class OwnershipCheck {
    private static final long FIRST_PAUSE_MS = 40;
    /** Every shard may be asking every other, so a large cluster asks less often. */
    private static final long PAUSE_PER_SHARD_MS = 10;

    private static final int LONGEST_BACKOFF = 30;

    /** By then the cluster's map shows every move that came before the takeover. */
    private static final long GREETS_FOR_MS = 20_000;

    /** A new map for this shard, valid only while its own is still {@code replaces}. */
    public record Correction(CellMap replaces, CellMap corrected) {}

    private final int shard;
    private final ShardContext context;
    private final SortedMap<Integer, Claims> answers = new TreeMap<>();
    private final Set<Integer> greeted = new HashSet<>();
    private long greetsUntilMs = Long.MIN_VALUE;
    private Map<Integer, Long> lastRevisions = Map.of();
    private long stateTime;
    private long round;
    private boolean wouldCorrect;
    private boolean isDisputed;
    private long askAtMs = Long.MIN_VALUE;
    private double backoff = 1;

    /** {@code firstRound} is above any that an earlier worker used. */
    public OwnershipCheck(int shard, long stateTime, long firstRound, ShardContext context) {
        this.shard = shard;
        this.context = context;
        this.stateTime = context.directory().shardCount() > 1 ? stateTime : Claims.NOT_CHECKING;
        round = firstRound;
    }

    static long pauseMs(ShardContext context) {
        return Math.max(FIRST_PAUSE_MS, PAUSE_PER_SHARD_MS * context.directory().shardCount());
    }

    /** The log time that this worker started from, or {@link Claims#NOT_CHECKING} once all is well. */
    public long stateTime() {
        return stateTime;
    }

    /** Whether another shard has claimed its cells, or the last round would change its map if another confirmed it. */
    public boolean mayBeWrong() {
        return isDisputed || wouldCorrect;
    }

    /** It asks ever less often, unless reports wait for the outcome. */
    public void poll(long nowMs, boolean isAwaited) {
        if (stateTime != Claims.NOT_CHECKING && nowMs >= askAtMs) {
            ask(missing(), nowMs, isAwaited);
        }
    }

    /** An earlier worker found all well, and the log has had no outage since. */
    public void inherit(long nowMs) {
        stateTime = Claims.NOT_CHECKING;
        greetsUntilMs = nowMs + GREETS_FOR_MS;
    }

    /** A worker that need not check still asks the shards that share a base cell with it, since that makes them send their ids. */
    public void greet(CellMap own, long nowMs) {
        if (nowMs < greetsUntilMs && nowMs >= askAtMs) {
            IntStream sharers =
                    SharedCells.sharers(shard, own, context.directory().cells());
            ask(sharers.filter(other -> !greeted.contains(other)), nowMs, false);
        }
    }

    private void ask(IntStream shards, long nowMs, boolean isAwaited) {
        askAtMs = nowMs + Math.round(backoff * pauseMs(context));
        backoff = isAwaited ? 1 : Math.min(1.25 * backoff, LONGEST_BACKOFF);
        shards.forEach(other -> context.send(new ClaimQuery(other, shard, round)));
    }

    @Nullable
    public Correction receive(Claims claims, CellMap own) {
        if (claims.round() != round) {
            return null;
        }
        if (stateTime == Claims.NOT_CHECKING) {
            greeted.add(claims.fromShard());
            return null;
        }
        // One answer shows this, and the rest of the round may be slow to come.
        isDisputed |= claims.fromShard() != shard
                && (claimsCellsOf(own, shard, claims.ownership(), claims.fromShard())
                        || claimsCellsOf(claims.ownership(), claims.fromShard(), own, shard));
        answers.put(claims.fromShard(), claims);
        if (answers.size() < context.directory().shardCount()
                || missing().findAny().isPresent()) {
            return null;
        }
        var revisions = new TreeMap<Integer, Long>();
        answers.forEach((other, answer) -> revisions.put(other, answer.revision()));
        boolean isCalm = answers.values().stream().noneMatch(Claims::releasing);
        boolean isOneMoment = isCalm && revisions.equals(lastRevisions);
        var judgement = new Judgement(shard, List.copyOf(answers.values()));
        // The moment lies between the rounds. A cell that was on its way then may arrive before its sender answers
        // again.
        lastRevisions = isCalm ? revisions : Map.of();
        wouldCorrect = !judgement.corrected.equals(judgement.own);
        backoff = wouldCorrect ? Math.min(backoff, 2) : backoff;
        answers.clear();
        round++;
        if (isOneMoment && judgement.isSound) {
            stateTime = Claims.NOT_CHECKING;
        }
        return isOneMoment && wouldCorrect ? new Correction(judgement.own, judgement.corrected) : null;
    }

    /** Whether a cell that was assigned to one shard by its map is another's by that one's. */
    private static boolean claimsCellsOf(CellMap map, int claimant, CellMap otherMap, int other) {
        return map.assigned().stream()
                .filter(run -> run.owner() == claimant)
                .flatMap(run -> otherMap.runsIn(run.range()).stream())
                .anyMatch(run -> run.owner() == other);
    }

    /** A map can name a shard that this node has not heard of yet. */
    private IntStream missing() {
        int named = answers.values().stream()
                .flatMap(answer -> answer.ownership().assigned().stream())
                .mapToInt(Run::owner)
                .max()
                .orElse(0);
        return IntStream.range(0, Math.max(context.directory().shardCount(), named + 1))
                .filter(other -> !answers.containsKey(other));
    }

    private static final class Judgement {
        private static final Comparator<Claims> OLDEST_FIRST =
                Comparator.comparingLong(Claims::stateTime).thenComparingInt(Claims::fromShard);

        private final int shard;
        private final List<Claims> byShard;
        private final CellMap own;
        private CellMap corrected;
        private boolean isSound = true;

        Judgement(int shard, List<Claims> byShard) {
            this.shard = shard;
            this.byShard = byShard;
            own = byShard.get(shard).ownership();
            corrected = own;
            List<Range> assigned = byShard.stream()
                    .flatMap(claims -> claims.ownership().assigned().stream())
                    .map(Run::range)
                    .toList();
            CellSet anywhere = CellSet.of(assigned);
            long[] bounds = assigned.stream()
                    .flatMapToLong(range -> LongStream.of(range.first(), range.end()))
                    .sorted()
                    .distinct()
                    .toArray();
            var founding = new CellMap(own.baseLevel(), own.foundingShards());
            IntStream.range(1, bounds.length)
                    .mapToObj(i -> new Range(bounds[i - 1], bounds[i]))
                    .filter(anywhere::intersects)
                    .flatMap(range -> founding.runsIn(range).stream())
                    .forEach(run -> judge(run.range()));
        }

        /** Each map gives the whole range to one shard. */
        private void judge(Range range) {
            CellSet cells = CellSet.of(List.of(range));
            int[] pointers = byShard.stream()
                    .mapToInt(claims -> claims.ownership().ownerOf(CellSet.leafAt(range.first())))
                    .toArray();
            List<Claims> claimants = byShard.stream()
                    .filter(claims -> pointers[claims.fromShard()] == claims.fromShard())
                    .toList();
            if (claimants.size() == 1 && leadsToAClaimant(pointers)) {
                return;
            }
            isSound = false;
            if (!claimants.isEmpty()) {
                corrected = corrected.assign(
                        cells, Collections.max(claimants, OLDEST_FIRST).fromShard());
            } else if (Collections.min(byShard, OLDEST_FIRST).fromShard() == shard) {
                corrected = corrected.assign(cells, shard);
            }
        }

        private boolean leadsToAClaimant(int[] pointers) {
            int at = shard;
            for (int hops = 0; hops < pointers.length && pointers[at] != at; hops++) {
                at = pointers[at];
            }
            return pointers[at] == at;
        }
    }
}
