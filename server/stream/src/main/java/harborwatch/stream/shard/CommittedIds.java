package harborwatch.stream.shard;

import harborwatch.stream.commit.IdSet;
import java.util.ArrayList;
import java.util.List;

/**
 * The ids that a shard's commits have saved. A standby merges those of many commits at once, since the large set leaves
 * the processor's cache between two.
 */
final class CommittedIds {
    private static final int COMMITS_AT_ONCE = 32;

    private record Saved(IdSet ids, long previousLogTime, long logTime) {}

    private final IdSet merged = new IdSet();
    private final List<Saved> waiting = new ArrayList<>();

    void add(IdSet ids, long previousLogTime, long logTime) {
        waiting.add(new Saved(ids, previousLogTime, logTime));
        if (waiting.size() == COMMITS_AT_ONCE) {
            merge();
        }
    }

    IdSet all() {
        merge();
        return merged;
    }

    private void merge() {
        for (Saved saved : waiting) {
            merged.addAll(saved.ids);
            merged.expire(saved.previousLogTime, saved.logTime);
        }
        waiting.clear();
    }
}
