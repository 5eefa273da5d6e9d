package harborwatch.stream.commit;

import harborwatch.model.ByteReader;
import java.util.ArrayList;
import java.util.List;

/**
 * The ids that a shard's commits have saved. A standby merges those of many commits at once, since the large set leaves
 * the processor's cache between two, and straight from their bytes.
 */
public final class CommittedIds {
    private static final int COMMITS_AT_ONCE = 32;

    private record Saved(ByteReader ids, long previousLogTime, long logTime) {}

    private final IdSet merged = new IdSet();
    private final List<Saved> waiting = new ArrayList<>();

    /** Takes a commit's ids, and returns the rest of its ledger. */
    public Ledger take(Commit commit, long previousLogTime) {
        if (waiting.size() == COMMITS_AT_ONCE) {
            merge();
        }
        return Ledger.read(new ByteReader(commit.encodedLedger()), ids -> {
            waiting.add(new Saved(ids, previousLogTime, commit.logTime()));
            return new IdSet();
        });
    }

    public IdSet all() {
        merge();
        return merged;
    }

    private void merge() {
        for (Saved saved : waiting) {
            merged.addFrom(saved.ids);
            merged.expire(saved.previousLogTime, saved.logTime);
        }
        waiting.clear();
    }
}
