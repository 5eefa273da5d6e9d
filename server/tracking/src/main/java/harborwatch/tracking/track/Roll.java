package harborwatch.tracking.track;

import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What the shards around a removed boat have told its {@code Muster}. */
public final class Roll {
    /** The ghosts that come with an answer last longer. */
    private static final long ANSWER_HOLDS_MS = 2_000;

    private record Heard(Answer answer, long awakeMs) {}

    /** The ships that can have met the boat, and whose tracks have ended, by id. */
    public final Map<Long, Rival> lost = new LinkedHashMap<>();
    /** The shards that have told of all such ships. */
    public final IntSet shards = new IntArraySet();
    /** When the last of them came back. */
    public long backMs;

    /** True until its track's row has it. */
    public boolean hasNews;

    private final Map<Integer, Heard> latest = new TreeMap<>();

    public void hear(int shard, Answer answer, long awakeMs) {
        for (Rival ship : answer.lost()) {
            hasNews |= lost.put(ship.id(), ship) == null;
        }
        if (answer.isWhole() && shards.add(shard)) {
            backMs = Math.max(backMs, answer.backMs());
            hasNews = true;
        }
        latest.put(shard, new Heard(answer, awakeMs));
    }

    public boolean isCurrent(int shard, long awakeMs) {
        Heard heard = latest.get(shard);
        return heard != null && awakeMs - heard.awakeMs < ANSWER_HOLDS_MS && shards.contains(shard);
    }

    public List<Rival> rivals() {
        var rivals = new ArrayList<>(lost.values());
        latest.values().forEach(heard -> rivals.addAll(heard.answer.silent()));
        return rivals;
    }
}
