package harborwatch.api.ingest;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Refuses requests before they are read, which costs far less than a worker's refusal. It closes when the event loop
 * is short of CPU, or when workers are both shedding and slow. A loud sender may then have only as much unanswered as
 * the cluster has lately saved for it in a short time. Each answer makes room for more, so workers never idle behind
 * it. For one loop's thread only.
 */
final class Throttle {
    /** Above the workers' own longest wait: they judge a mild overload row by row, and so better. */
    private static final long USUAL_WINDOW_MS = 1_500;
    /** For a flood that delays quiet senders, whose rows share its links and threads. */
    private static final long FLOOD_WINDOW_MS = 400;
    /** About 2,000 binary observations. */
    private static final double LEAST_WINDOW_BYTES = 64 << 10;
    /** A flood offers this many times what is saved of it. */
    private static final double FLOOD_FACTOR = 3;

    private static final long DELAYED_MS = 500;
    private static final long SWAMPING_MS = 3_000;
    private static final double LEAST_SWAMPING_BYTES = 256 << 10;
    /** About 100 observations a second. */
    private static final double LEAST_PROTECTED_BYTES_PER_MS = 4;

    private static final long SLOW_ANSWER_MS = 1_200;
    private static final double HEAVY_SHEDDING = 0.5;
    private static final long BEHIND_MS = 200;
    private static final double BUSY_LAG_MS = 10;
    private static final double STARVED_LAG_MS = 30;
    /** So low that one pause, which counts as {@link #BEHIND_MS} at most, does not pass for starvation. */
    private static final double LAG_WEIGHT = 0.1;

    private static final long OPENS_AFTER_MS = 5_000;
    /** Code that is not compiled yet is slow, and more work is what cures it. */
    private static final long WARM_UP_MS = 15_000;

    private static final double LONG_MEMORY_MS = 10_000;
    private static final double MEMORY_MS = 2_000;
    private static final double SHORT_MEMORY_MS = 500;
    private static final long REVIEW_EVERY_MS = 100;
    /** The quietest senders, who together offer this share of all, are not the cause and are left to the workers. */
    private static final double SPARED_SHARE = 0.2;
    /** Senders are hashed into this many, which bounds the memory. */
    private static final int SLOTS = 1_024;

    /** A request that was let in. It holds its place until it is closed. */
    final class Ticket {
        private final int slot;
        private final long bytes;
        private final long admittedAt;

        private Ticket(int slot, long bytes, long admittedAt) {
            this.slot = slot;
            this.bytes = bytes;
            this.admittedAt = admittedAt;
        }

        /** A slow answer with nothing shed is a takeover, and one that is quick leaves the workers in charge. */
        void onAnswer(long tookMs, double shedFraction, long now) {
            long savedBytes = Math.round(bytes * (1 - shedFraction));
            saved.add(slot, savedBytes, now);
            justSaved.add(slot, savedBytes, now);
            savedForAll.add(0, savedBytes, now);
            justSavedForAll.add(0, savedBytes, now);
            if (tookMs > SLOW_ANSWER_MS && shedFraction >= HEAVY_SHEDDING) {
                stayClosed(now);
            }
        }

        void close() {
            Unanswered open = unanswered.get(slot);
            open.bytes -= open.tickets.remove(this) ? bytes : 0;
        }
    }

    private static final class Unanswered {
        final SequencedSet<Ticket> tickets = new LinkedHashSet<>();
        long bytes;

        long waitedMs(long now) {
            return tickets.isEmpty() ? 0 : now - tickets.getFirst().admittedAt;
        }
    }

    private final RecentBytes offered = new RecentBytes(SLOTS, MEMORY_MS);
    private final RecentBytes justOffered = new RecentBytes(SLOTS, SHORT_MEMORY_MS);
    // The long memory carries a steady sender through a stall, and the short one follows a rise.
    private final RecentBytes saved = new RecentBytes(SLOTS, LONG_MEMORY_MS);
    private final RecentBytes justSaved = new RecentBytes(SLOTS, SHORT_MEMORY_MS);
    private final RecentBytes savedForAll = new RecentBytes(1, MEMORY_MS);
    private final RecentBytes justSavedForAll = new RecentBytes(1, SHORT_MEMORY_MS);
    private final Int2ObjectOpenHashMap<Unanswered> unanswered = new Int2ObjectOpenHashMap<>();
    private final IntSet floods = new IntOpenHashSet();
    private final long warmAt;
    private long opensAt = Long.MIN_VALUE;
    private long reviewAt = Long.MIN_VALUE;
    private long floodsEndAt = Long.MIN_VALUE;
    private double quietBelow;
    private double usualLagMs;
    private boolean wasBehind;

    Throttle(long now) {
        warmAt = now + WARM_UP_MS;
    }

    /** Null if the request is refused. */
    @Nullable
    Ticket admit(int senderHash, long bytes, long now) {
        int slot = Math.floorMod(senderHash, SLOTS);
        offered.add(slot, bytes, now);
        justOffered.add(slot, bytes, now);
        Unanswered open = unanswered.computeIfAbsent(slot, (int _) -> new Unanswered());
        if (now >= warmAt && !open.tickets.isEmpty() && isFull(slot, open, bytes, now)) {
            // A refusal is no sign of overload by itself: a burst is refused whole while nothing is slow.
            if (open.waitedMs(now) > windowMs(slot) / 2) {
                stayClosed(now);
            }
            return null;
        }
        var ticket = new Ticket(slot, bytes, now);
        open.tickets.add(ticket);
        open.bytes += bytes;
        return ticket;
    }

    /** Takes how late a timer ran. It must be late twice in a row, so that one pause refuses nothing. */
    void onLag(long lagMs, long now) {
        usualLagMs += LAG_WEIGHT * (Math.min(lagMs, BEHIND_MS) - usualLagMs);
        boolean behind = lagMs > BEHIND_MS;
        if (behind && wasBehind) {
            stayClosed(now);
        }
        wasBehind = behind;
    }

    private boolean isFull(int slot, Unanswered open, long moreBytes, long now) {
        if (usualLagMs >= BUSY_LAG_MS && isSwamping(slot, open, moreBytes, now)) {
            floods.add(slot);
            floodsEndAt = now + OPENS_AFTER_MS;
            stayClosed(now);
        }
        boolean closed = now < opensAt;
        if (!closed && usualLagMs < STARVED_LAG_MS) {
            return false;
        }
        if (now >= reviewAt) {
            reviewAt = now + REVIEW_EVERY_MS;
            findQuietSenders(now);
            findFloods(now);
        }
        long windowMs = windowMs(slot);
        // A sender that has just begun has had nothing saved yet, so lag alone says nothing against it.
        return (floods.contains(slot) || !isQuiet(slot, now))
                && (closed || open.waitedMs(now) > windowMs)
                && open.bytes + moreBytes > Math.max(LEAST_WINDOW_BYTES, savedPerMs(slot, now) * windowMs);
    }

    private long windowMs(int slot) {
        return floods.contains(slot) ? FLOOD_WINDOW_MS : USUAL_WINDOW_MS;
    }

    /** By the time that answers are slow, a starved node has let in ten seconds' work. This shows sooner. */
    private boolean isSwamping(int slot, Unanswered open, long moreBytes, long now) {
        double allPerMs = savedForAll.perMs(0, now);
        double othersPerMs = justSavedForAll.perMs(0, now) - justSaved.perMs(slot, now);
        return othersPerMs > LEAST_PROTECTED_BYTES_PER_MS
                && justOffered.perMs(slot, now) > FLOOD_FACTOR * Math.max(allPerMs, savedPerMs(slot, now))
                && open.bytes + moreBytes > Math.max(LEAST_SWAMPING_BYTES, allPerMs * SWAMPING_MS);
    }

    private void stayClosed(long now) {
        if (now >= warmAt) {
            opensAt = now + OPENS_AFTER_MS;
        }
    }

    private void findQuietSenders(long now) {
        double[] offers = offered.all(now);
        Arrays.sort(offers);
        double spare = SPARED_SHARE * Arrays.stream(offers).sum();
        int sender = 0;
        while (offers[sender] < spare) {
            spare -= offers[sender++];
        }
        quietBelow = offers[sender] / 2;
    }

    /** A flood that holds back when it is refused soon looks modest, so it stays one while others are slow. */
    private void findFloods(long now) {
        if (now >= floodsEndAt) {
            floods.clear();
        }
        int[] delayed = unanswered
                .keySet()
                .intStream()
                .filter(slot -> !floods.contains(slot) && unanswered.get(slot).waitedMs(now) > DELAYED_MS)
                .toArray();
        if (Arrays.stream(delayed).anyMatch(slot -> isQuiet(slot, now))) {
            unanswered
                    .keySet()
                    .intStream()
                    .filter(slot -> !isQuiet(slot, now))
                    .filter(slot -> offersFarTooMuch(slot, now))
                    .forEach(floods::add);
        }
        if (delayed.length > 0 || floods.intStream().anyMatch(slot -> offersFarTooMuch(slot, now))) {
            floodsEndAt = now + OPENS_AFTER_MS;
        }
    }

    private boolean offersFarTooMuch(int slot, long now) {
        return justOffered.perMs(slot, now) > FLOOD_FACTOR * savedPerMs(slot, now);
    }

    private boolean isQuiet(int slot, long now) {
        return offered.of(slot, now) < quietBelow;
    }

    private double savedPerMs(int slot, long now) {
        return Math.max(saved.perMs(slot, now), justSaved.perMs(slot, now));
    }
}
