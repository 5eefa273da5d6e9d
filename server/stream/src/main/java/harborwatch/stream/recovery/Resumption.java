package harborwatch.stream.recovery;

import harborwatch.model.TrackRows;
import harborwatch.stream.commit.Doubt;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.message.Message.Recall;
import harborwatch.stream.message.Message.RecallQuery;
import harborwatch.stream.shard.Repair;
import harborwatch.stream.shard.ShardContext;
import harborwatch.stream.shard.ShardState;
import harborwatch.stream.shard.ShardTerritory;
import harborwatch.stream.transfer.TransferSender;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How a shard starts after an outage. Its log may have been rewound meanwhile, and it cannot always tell. So every counter skips
 * more than a lost stretch of log could have used, and it asks the other shards what they recall. Neither does any harm if nothing
 * was lost. With no sign of a loss it goes on without those that are silent. With one it waits for all, and makes a {@link Repair}.
 */
public final class Resumption {
    /** For other shards, which may be down. */
    public static final long LONGEST_WAIT_MS = 2_000;

    /** Longer than an election, and shorter than any restart on other disks. */
    public static final long SHORTEST_OUTAGE_MS = 3_000;

    private static final Logger log = LoggerFactory.getLogger(Resumption.class);

    /** An empty log counts from 2026, which keeps track ids short. */
    private static final long ORIGIN_MS = 1_767_225_600_000L;

    private static final long LONGEST_VERSION_SKIP = 1 << 28;
    private static final long LONGEST_PAUSE_MS = 500;
    private static final long WARN_EVERY_MS = 10_000;

    private final int shard;
    private final ShardState state;
    private final ShardContext context;
    private final long startedAtMs;
    private final long versionSkip;
    private final BitSet unanswered = new BitSet();
    private final Long2LongMap newestElsewhere = new Long2LongOpenHashMap();
    private final List<IdSet> idsElsewhere = new ArrayList<>();
    private final Doubt start;
    private final boolean followsNewEra;
    private ShardCounters inFlight = ShardCounters.ZERO;
    private ShardCounters confirmed = ShardCounters.ZERO;
    private ShardCounters relayed = ShardCounters.ZERO;
    private boolean isSuspected;
    private boolean isProven;
    private boolean isSecondRound;
    private long askAtMs = Long.MIN_VALUE;
    private long warnAtMs;

    public Resumption(
            int shard,
            ShardState state,
            ShardContext context,
            long clusterTime,
            @Nullable Doubt doubt,
            boolean followsNewEra) {
        this.followsNewEra = followsNewEra;
        this.shard = shard;
        this.state = state;
        this.context = context;
        start = doubt == null ? new Doubt(state.position.sequence(), state.logTime, false, null) : doubt;
        newestElsewhere.defaultReturnValue(-1);
        isSuspected = doubt != null;
        isProven = start.isProven();
        versionSkip = Math.clamp(clusterTime - start.logTime(), SHORTEST_OUTAGE_MS, LONGEST_VERSION_SKIP);
        startedAtMs = context.monotonicMs();
        warnAtMs = startedAtMs + 2 * LONGEST_WAIT_MS;
        beginRound();
    }

    /** How many sequence numbers to skip: one a millisecond, which no worker sustains. 0 if there was no outage. */
    public static long skipAfter(long logTime, long nowMs) {
        long outageMs = nowMs - Math.max(logTime, ORIGIN_MS);
        return outageMs < SHORTEST_OUTAGE_MS ? 0 : outageMs;
    }

    public void receive(Recall recall) {
        int other = recall.fromShard();
        if (recall.isSecondRound() != isSecondRound || !unanswered.get(other)) {
            return;
        }
        unanswered.clear(other);
        isProven |= recall.provesLoss();
        isSuspected |= isProven;
        for (int track = 0; track < recall.tracks().length; track++) {
            newestElsewhere.mergeLong(recall.tracks()[track], recall.versions()[track], Math::max);
        }
        confirmed = confirmed.raise(other, recall.confirmed());
        relayed = relayed.raise(recall.relayed());
        if (isSecondRound) {
            idsElsewhere.add(recall.savedIds());
        } else {
            // What was sent after an earlier worker had asked is new.
            ShardCounters known = start.inFlight();
            inFlight = inFlight.raise(other, known == null ? recall.sent() : Math.min(recall.sent(), known.get(other)));
        }
    }

    /** Asks the other shards, and returns true once they have answered or had their time. */
    public boolean poll(long nowMs) {
        if (isSuspected && !isSecondRound && unanswered.isEmpty()) {
            // A track that changed shard between two answers is in neither.
            isSecondRound = true;
            askAtMs = nowMs;
            beginRound();
        }
        if (nowMs >= askAtMs) {
            long pauseMs = Math.min((nowMs - startedAtMs) / 4, LONGEST_PAUSE_MS);
            askAtMs = nowMs + Math.max(OwnershipCheck.pauseMs(context), pauseMs);
            unanswered.stream().forEach(this::ask);
        }
        if (unanswered.isEmpty() || (nowMs - startedAtMs > LONGEST_WAIT_MS && !mustWait())) {
            return true;
        }
        if (nowMs >= warnAtMs) {
            warnAtMs = nowMs + WARN_EVERY_MS;
            log.warn("awaits-shards shard={} silent={}", shard, unanswered);
        }
        return false;
    }

    /** Null while there is no sign of a loss. */
    @Nullable
    public Doubt doubt() {
        boolean hasAsked = isSecondRound && unanswered.isEmpty();
        return isSuspected
                ? new Doubt(start.sequence(), start.logTime(), isProven, hasAsked ? inFlight : start.inFlight())
                : null;
    }

    /** Null if there was no sign of a loss. */
    @Nullable
    public Repair repair() {
        if (!isSuspected) {
            return null;
        }
        state.recentlyFinished().forEach((long id) -> newestElsewhere.put(id, Long.MAX_VALUE));
        return new Repair(inFlight, confirmed, relayed, newestElsewhere, versionSkip, isProven);
    }

    public List<Rewrite> rewrites() {
        TrackRows tracks = state.tracks();
        var givenUp = new LongOpenHashSet();
        IntStream.range(0, tracks.size())
                .filter(row -> newestElsewhere.get(tracks.id(row)) >= tracks.version(row))
                .forEach(row -> givenUp.add(tracks.id(row)));
        // A repair raises the versions itself.
        var rewrites = new ArrayList<>(Rewrite.of(tracks, givenUp, isSuspected ? 0 : versionSkip, status -> status));
        rewrites.replaceAll(rewrite -> isSuspected ? rewrite.renumbering() : rewrite);
        idsElsewhere.forEach(ids -> rewrites.addAll(Rewrite.of(ids)));
        return rewrites;
    }

    /** Old disks look sound after a reboot. And it may have forgotten giving a cell to the shard that the controller names for it. */
    private boolean mustWait() {
        return isSuspected
                || followsNewEra
                || ShardTerritory.contested(
                                shard, state.ownership, context.directory().cells())
                        .stream()
                        .anyMatch(run -> unanswered.get(run.owner()));
    }

    private void beginRound() {
        unanswered.set(0, context.directory().shardCount());
        unanswered.clear(shard);
    }

    private void ask(int other) {
        long sent = Math.max(state.outbox.lastNumber(other), TransferSender.lowestNumberIn(start.sequence() + 1) - 1);
        context.send(new RecallQuery(other, shard, isSecondRound, start.sequence(), sent, state.received.get(other)));
    }
}
