package harborwatch.services.names;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.RateLimiter;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.services.Spool;
import harborwatch.stream.cluster.Peers;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.time.InstantSource;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * When each stored name was last repeated to any node. Repeats are too many for the registry, so nodes save and tell them, and ask
 * before a late message replaces a name. Thread-safe.
 */
public final class Repeats {
    private static final String CHANNEL = "name-repeats";
    private static final int VERSION = 1;
    private static final long TIMEOUT_MS = 1_000;

    /** Nearly four parts for each name that is kept, in 12 MB. */
    private static final int MOST = 390_000;

    /** A time that is further ahead is from before a clock was put back. */
    private static final long AHEAD_MS = 60_000;

    private final InstantSource clock;
    private final Long2LongLinkedOpenHashMap timeByHash = new Long2LongLinkedOpenHashMap();
    private volatile Function<ByteBuffer, List<CompletableFuture<ByteBuffer>>> others = _ -> List.of();

    /** The hashes whose times are not yet on the disk. */
    private LongSet news = new LongOpenHashSet();

    private final RateLimiter othersSaves = RateLimiter.create(1);
    private volatile Supplier<CompletableFuture<Void>> saver = CompletableFuture::allOf;

    Repeats(InstantSource clock) {
        this.clock = clock;
    }

    /** It blocks while it loads what an earlier run has left there. */
    public void keepIn(Spool spool) {
        saver = new RepeatsOnDisk(this, spool)::save;
    }

    public void shareWith(Peers peers, Supplier<Collection<Integer>> nodes) {
        peers.respond(CHANNEL, (_, times) -> {
            ByteBuffer later = merge(times);
            // The node that took them has saved them, so this copy need not be whole.
            if (othersSaves.tryAcquire()) {
                var _ = save();
            }
            return CompletableFuture.completedFuture(later);
        });
        others = times -> nodes.get().stream()
                .filter(node -> node != peers.self())
                .map(node -> peers.request(node, CHANNEL, times, TIMEOUT_MS))
                .toList();
    }

    /** Or 0. */
    synchronized long timeOf(String key) {
        return timeOf(hashOf(key));
    }

    synchronized void note(String key, long time) {
        note(hashOf(key), time);
    }

    /** Completes once this node and each other that answers have each other's times for some keys. */
    CompletableFuture<Void> exchange(Collection<String> keys) {
        if (keys.isEmpty()) {
            return CompletableFuture.allOf();
        }
        var out = new ByteWriter().putByte(VERSION);
        keys.forEach(key -> out.putLong(hashOf(key)).putVarint(timeOf(key)));
        return CompletableFuture.allOf(others.apply(out.view()).stream()
                .map(reply -> reply.thenApply(this::merge).handle((_, _) -> true))
                .toArray(CompletableFuture[]::new));
    }

    /** Completes once all that was noted is on this node's disk. */
    CompletableFuture<Void> save() {
        return saver.get();
    }

    /** What has changed since the last call, or else all, as {@link #merge} takes it. */
    synchronized Optional<ByteWriter> takeNews(boolean all) {
        if (news.isEmpty()) {
            return Optional.empty();
        }
        var out = new ByteWriter().putByte(VERSION);
        (all ? timeByHash.keySet() : news).forEach(hash -> out.putLong(hash).putVarint(timeByHash.get(hash)));
        forgetNews();
        return Optional.of(out);
    }

    synchronized void forgetNews() {
        news = new LongOpenHashSet();
    }

    /** Returns the times that are later here. */
    synchronized ByteBuffer merge(ByteBuffer times) {
        var later = new ByteWriter().putByte(VERSION);
        for (var in = new ByteReader(times).expectVersion("repeats of names", VERSION); in.remaining() > 0; ) {
            long hash = in.getLong();
            long time = in.getVarint();
            note(hash, time);
            if (timeOf(hash) > time) {
                later.putLong(hash).putVarint(timeOf(hash));
            }
        }
        return later.view();
    }

    private static long hashOf(String key) {
        return Hashing.farmHashFingerprint64().hashUnencodedChars(key).asLong();
    }

    private long timeOf(long hash) {
        long time = timeByHash.get(hash);
        return time > clock.millis() + AHEAD_MS ? 0 : time;
    }

    private void note(long hash, long time) {
        if (time > timeOf(hash)) {
            timeByHash.putAndMoveToLast(hash, time);
            news.add(hash);
        }
        if (timeByHash.size() > MOST) {
            news.remove(timeByHash.firstLongKey());
            timeByHash.removeFirstLong();
        }
    }
}
