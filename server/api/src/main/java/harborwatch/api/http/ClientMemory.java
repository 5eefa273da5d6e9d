package harborwatch.api.http;

import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The one budget for all that clients make a node hold: heads, bodies, copies of the picture, replies and streams. When it
 * is spent, claims whose client has stalled give way first, and then those of the token that holds most. Thread-safe.
 */
final class ClientMemory {
    /** All who have shown no token count as one, since addresses are easy to come by. */
    static final String NO_TOKEN = "";

    private static final long STALLED_AFTER_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long ABANDONED_AFTER_NANOS = TimeUnit.SECONDS.toNanos(60);
    /** What is under way may go this far past the limit, so that new requests are refused before it is cut. */
    private static final double OVERDRAFT = 1.25;

    /** What several claims hold counts once, against the first. */
    private static final class Shared {
        final long bytes;
        final String payer;
        int claims;

        Shared(long bytes, String payer) {
            this.bytes = bytes;
            this.payer = payer;
        }
    }

    private final long limitBytes;
    private final LongSupplier nanoTime;
    private final Object lock = new Object();
    private final Object2LongOpenHashMap<String> bytesByToken = new Object2LongOpenHashMap<>();
    private final IdentityHashMap<Object, Shared> shared = new IdentityHashMap<>();
    private final Set<Claim> evictable = new HashSet<>();
    /** In order of their last progress. */
    private final SequencedSet<Claim> waitingForClient = new LinkedHashSet<>();

    private long totalBytes;

    ClientMemory(long limitBytes, LongSupplier nanoTime) {
        this.limitBytes = limitBytes;
        this.nanoTime = nanoTime;
    }

    /** {@code evict} must drop all that the claim stands for. It is called on any thread, and must not block. */
    Claim open(String token, Runnable evict) {
        var claim = new Claim(token, evict);
        synchronized (lock) {
            evictable.add(claim);
        }
        return claim;
    }

    long usedBytes() {
        synchronized (lock) {
            return totalBytes;
        }
    }

    /** Due every few seconds. It needs no lack of room, so that a client cannot keep its share for good. */
    void evictAbandoned() {
        synchronized (lock) {
            silentFor(ABANDONED_AFTER_NANOS).toList().forEach(Claim::evict);
        }
    }

    /** What one connection or one upload holds. Once it is closed, it ignores all calls. */
    final class Claim {
        private final Runnable evict;
        private final IdentityHashMap<Object, Integer> things = new IdentityHashMap<>(2);
        private String token;
        private long ownBytes;
        private long sharedBytes;
        private long progressAtNanos;
        private boolean isClosed;

        private Claim(String token, Runnable evict) {
            this.token = token;
            this.evict = evict;
        }

        void passTo(String otherToken) {
            synchronized (lock) {
                charge(token, -ownBytes);
                token = otherToken;
                charge(token, ownBytes);
            }
        }

        /** For what can still be refused. No token gets more once it holds half of the budget. */
        boolean findRoom(long bytes) {
            synchronized (lock) {
                while (!isClosed && (totalBytes + bytes > limitBytes || heldBy(token) > limitBytes / 2)) {
                    boolean hasItsHalf = heldBy(token) > limitBytes / 2;
                    String richest = hasItsHalf ? token : richest();
                    Optional<Claim> victim = hasItsHalf
                            ? stalledOf(token)
                            : stalled(richest)
                                    .or(() -> heldBy(richest) > heldBy(token) + bytes
                                            ? largestOf(richest)
                                            : Optional.empty());
                    if (victim.isEmpty()) {
                        return false;
                    }
                    victim.get().evict();
                }
                return !isClosed;
            }
        }

        boolean findRoomFor(Object thing, long bytes) {
            synchronized (lock) {
                return shared.containsKey(thing) || findRoom(bytes);
            }
        }

        /** Gives back a negative number. */
        void add(long bytes) {
            synchronized (lock) {
                if (!isClosed) {
                    ownBytes += bytes;
                    charge(token, bytes);
                    keepWithinOverdraft();
                }
            }
        }

        /** Things are told apart by identity. */
        void hold(Object thing, long bytes) {
            synchronized (lock) {
                if (!isClosed && things.merge(thing, 1, Integer::sum) == 1) {
                    Shared one = shared.computeIfAbsent(thing, _ -> new Shared(bytes, token));
                    sharedBytes += one.bytes;
                    if (one.claims++ == 0) {
                        charge(token, bytes);
                        keepWithinOverdraft();
                    }
                }
            }
        }

        void release(Object thing) {
            synchronized (lock) {
                if (things.containsKey(thing) && things.merge(thing, -1, Integer::sum) == 0) {
                    things.remove(thing);
                    letGo(thing);
                }
            }
        }

        void releaseAllThings() {
            synchronized (lock) {
                if (!things.isEmpty()) {
                    things.keySet().forEach(this::letGo);
                    things.clear();
                }
            }
        }

        /** The client has sent or taken something, or the node has only now begun to wait for it to. */
        void onProgress(boolean waitsForMore) {
            synchronized (lock) {
                waitingForClient.remove(this);
                if (waitsForMore && !isClosed) {
                    progressAtNanos = nanoTime.getAsLong();
                    waitingForClient.add(this);
                }
            }
        }

        /** For what the node works on, and so cannot drop. */
        void pin() {
            synchronized (lock) {
                evictable.remove(this);
                waitingForClient.remove(this);
            }
        }

        void close() {
            synchronized (lock) {
                isClosed = true;
                pin();
                releaseAllThings();
                charge(token, -ownBytes);
                ownBytes = 0;
            }
        }

        private void evict() {
            close();
            evict.run();
        }

        private void letGo(Object thing) {
            Shared one = Objects.requireNonNull(shared.get(thing));
            sharedBytes -= one.bytes;
            if (--one.claims == 0) {
                shared.remove(thing);
                charge(one.payer, -one.bytes);
            }
        }

        private long bytes() {
            return ownBytes + sharedBytes;
        }
    }

    private void keepWithinOverdraft() {
        while (totalBytes > limitBytes) {
            Optional<Claim> victim = stalled(richest());
            if (victim.isEmpty() && totalBytes > OVERDRAFT * limitBytes) {
                victim = largestOf(richest()).or(() -> largest(evictable.stream()));
            }
            if (victim.isEmpty()) {
                return;
            }
            victim.get().evict();
        }
    }

    private Optional<Claim> stalled(String firstOfToken) {
        return stalledOf(firstOfToken).or(() -> silentFor(STALLED_AFTER_NANOS).findFirst());
    }

    private Optional<Claim> stalledOf(String token) {
        return silentFor(STALLED_AFTER_NANOS)
                .filter(claim -> claim.token.equals(token))
                .findFirst();
    }

    private Stream<Claim> silentFor(long nanos) {
        long now = nanoTime.getAsLong();
        return waitingForClient.stream().takeWhile(claim -> now - claim.progressAtNanos > nanos);
    }

    private Optional<Claim> largestOf(String token) {
        return largest(evictable.stream().filter(claim -> claim.token.equals(token)));
    }

    private static Optional<Claim> largest(Stream<Claim> claims) {
        return claims.filter(claim -> claim.bytes() > 0).max(Comparator.comparingLong(Claim::bytes));
    }

    private String richest() {
        return bytesByToken.object2LongEntrySet().stream()
                .max(Comparator.comparingLong(Object2LongMap.Entry::getLongValue))
                .map(Map.Entry::getKey)
                .orElse(NO_TOKEN);
    }

    private long heldBy(String token) {
        return bytesByToken.getLong(token);
    }

    private void charge(String token, long bytes) {
        totalBytes += bytes;
        if (bytesByToken.addTo(token, bytes) + bytes == 0) {
            bytesByToken.removeLong(token);
        }
    }
}
