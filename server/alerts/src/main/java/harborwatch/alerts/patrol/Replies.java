package harborwatch.alerts.patrol;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Which other shards have been answering this one's questions. */
final class Replies {
    /** Questions come with a ship's plots, and so as seldom as the slowest radar turns. */
    private static final long LONGEST_PAUSE_MS = 15_000;

    /** In this time the trackers have asked each other after a silent transponder. */
    private static final long IN_TOUCH_MS = 6_000;

    private record Spell(long fromMs, long untilMs) {}

    private final Supplier<IntStream> otherShards;
    private final LongSupplier clock;
    private final Map<Integer, Spell> byShard = new HashMap<>();

    Replies(Supplier<IntStream> otherShards, LongSupplier clock) {
        this.otherShards = otherShards;
        this.clock = clock;
    }

    void note(int shard) {
        long nowMs = clock.getAsLong();
        Spell before = byShard.getOrDefault(shard, new Spell(nowMs, nowMs));
        boolean goesOn = Math.abs(nowMs - before.untilMs) <= LONGEST_PAUSE_MS;
        byShard.put(shard, new Spell(goesOn ? before.fromMs : nowMs, nowMs));
    }

    boolean areAllInTouch() {
        return otherShards.get().allMatch(shard -> {
            Spell spell = byShard.get(shard);
            return spell != null
                    && spell.untilMs - spell.fromMs >= IN_TOUCH_MS
                    && clock.getAsLong() - spell.untilMs <= LONGEST_PAUSE_MS;
        });
    }
}
