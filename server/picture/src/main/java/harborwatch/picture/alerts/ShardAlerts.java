package harborwatch.picture.alerts;

import harborwatch.model.alert.Alert;
import harborwatch.picture.follow.Loop;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.cluster.Peers;
import harborwatch.stream.commit.LogPosition;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** This node's copy of one shard's alerts, which all its readers share: the table first, then every change. */
final class ShardAlerts {
    /** Longer than an election. */
    static final long MISSING_AFTER_MS = 2_500;

    static final long RETRY_MS = 100;

    /** An empty shard commits seldom, unless a barrier rouses it. */
    private static final long ROUSE_AFTER_MS = 1_000;

    /** Short, so that a frozen replica is soon passed over. It doubles with each round in vain, as a large answer needs. */
    private static final long LEAST_TIMEOUT_MS = AlertRelay.HOLD_MS + 400;

    private static final int MOST_DOUBLINGS = 3;
    private static final long NEVER = Long.MAX_VALUE;

    final int shard;
    final Map<Long, Alert> held = new HashMap<>();
    /** Released by this shard, and not yet seen on another. */
    final Map<Long, Alert> leaving = new HashMap<>();

    private final Loop loop;
    private @Nullable Journal journal;
    private int loads;
    private int fruitlessAsks;
    private long askAtMs = Long.MIN_VALUE;
    private long hurryAtMs = Long.MIN_VALUE;
    private long newsAtAwakeMs;
    private long rousedAtAwakeMs;
    private Directory.Leader leader = Directory.Leader.UNKNOWN;

    ShardAlerts(Loop loop, int shard) {
        this.loop = loop;
        this.shard = shard;
        newsAtAwakeMs = loop.awakeMs();
    }

    /** Null until the table has come. */
    @Nullable
    Journal journal() {
        return journal;
    }

    int loads() {
        return loads;
    }

    /** Whether the copy has applied the commit of that sequence. If not, it asks for it without delay. */
    boolean reaches(long sequence) {
        if (journal == null || journal.end().sequence() >= sequence) {
            return journal != null;
        }
        if (sequence != NEVER && loop.nowMs() >= hurryAtMs) {
            hurryAtMs = NEVER;
            fetch(sequence, () -> hurryAtMs = loop.nowMs() + RETRY_MS / 4);
        }
        return false;
    }

    boolean holdsAtLeast(Alert version) {
        Alert own = held.get(version.id());
        return own != null && own.version() >= version.version();
    }

    /** Its log has not grown for a while, as far as this node can tell. */
    boolean isMissing() {
        return loop.awakeMs() - newsAtAwakeMs > MISSING_AFTER_MS;
    }

    void poll() {
        if (loop.awakeMs() - Math.max(newsAtAwakeMs, rousedAtAwakeMs) > ROUSE_AFTER_MS) {
            rousedAtAwakeMs = loop.awakeMs();
            var _ = loop.context().barrier().apply(shard);
        }
        if (loop.nowMs() >= askAtMs) {
            askAtMs = NEVER;
            int before = fruitlessAsks;
            fetch(NEVER, () -> askAtMs = loop.nowMs() + (fruitlessAsks > before ? RETRY_MS : 0));
        }
    }

    /** The worker first, which learns of a commit before the others. Never empty. */
    List<Integer> sources() {
        Directory directory = loop.context().directory();
        int worker = directory.leader(shard).node();
        List<Integer> replicas = directory.replicas(shard);
        return replicas.isEmpty()
                ? List.of(loop.context().peers().self())
                : replicas.stream()
                        .sorted(Comparator.comparing(node -> node != worker))
                        .toList();
    }

    CompletableFuture<Stretch> ask(int node, @Nullable LogPosition after, long enough, int attempt) {
        long timeoutMs = LEAST_TIMEOUT_MS << Math.min(attempt / sources().size(), MOST_DOUBLINGS);
        Peers peers = loop.context().peers();
        ByteBuffer inquiry = new Inquiry(shard, after, enough).encode();
        return (after == null
                        ? peers.request(node, Inquiry.CHANNEL, inquiry, timeoutMs)
                        : peers.requestNews(node, Inquiry.CHANNEL, inquiry, timeoutMs))
                .thenApply(Stretch::decode);
    }

    private void fetch(long enough, Runnable then) {
        Directory.Leader known = loop.context().directory().leader(shard);
        fruitlessAsks = known.equals(leader) ? fruitlessAsks : 0;
        leader = known;
        List<Integer> sources = sources();
        Journal askedFor = journal;
        int attempt = fruitlessAsks;
        LogPosition after = askedFor == null ? null : askedFor.end();
        loop.when(
                ask(sources.get(attempt % sources.size()), after, enough, attempt),
                stretch -> {
                    if (askedFor == journal) {
                        take(stretch);
                    }
                    // An idle worker has no news either, but it is still the best to ask.
                    boolean isStuck = stretch.end().equals(after)
                            && (enough != NEVER || loop.awakeMs() - newsAtAwakeMs > 3 * ROUSE_AFTER_MS / 2);
                    fruitlessAsks = isStuck ? fruitlessAsks : fruitlessAsks % sources.size();
                    passOverIf(isStuck, attempt);
                    then.run();
                },
                _ -> {
                    passOverIf(true, attempt);
                    then.run();
                });
    }

    private void passOverIf(boolean wasFruitless, int attempt) {
        if (wasFruitless && fruitlessAsks == attempt) {
            fruitlessAsks++;
        }
    }

    private void take(Stretch stretch) {
        if (stretch.isGone()) {
            journal = null;
        } else if (journal == null) {
            held.clear();
            leaving.clear();
            stretch.changes().forEach(this::apply);
            journal = new Journal(stretch.end());
            loads++;
        } else {
            long before = journal.end().sequence();
            for (Change change : stretch.changes()) {
                if (change.position().sequence() > before) {
                    apply(change);
                    journal.add(change);
                }
            }
            journal.advanceTo(stretch.end());
            newsAtAwakeMs = journal.end().sequence() > before ? loop.awakeMs() : newsAtAwakeMs;
        }
    }

    private void apply(Change change) {
        change.puts().forEach(alert -> held.put(alert.id(), alert));
        change.deleted().forEach(held::remove);
        for (Long id : change.released()) {
            Alert alert = held.remove(id);
            if (alert != null) {
                leaving.put(id, alert);
            }
        }
    }
}
