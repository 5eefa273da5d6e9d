package harborwatch.peer.kafka;

import harborwatch.model.Observations;
import harborwatch.stream.commit.IdSet;

/** What the brokers have acknowledged lately, so that a late repeat of it is answered as saved. Thread-safe. */
final class SavedIds {
    private final IdSet ids = new IdSet();
    private long expiredAtMs;

    synchronized void add(Observations rows, long nowMs) {
        for (int row = 0; row < rows.size(); row++) {
            if (!contains(rows, row)) {
                ids.add(groupOf(rows, row), rows.seq[row], IdSet.fingerprint(rows, row));
            }
        }
        ids.expire(expiredAtMs, nowMs);
        expiredAtMs = nowMs;
    }

    synchronized boolean contains(Observations rows, int row) {
        return ids.find(groupOf(rows, row), rows.seq[row], IdSet.fingerprint(rows, row)) == IdSet.Match.REPEAT;
    }

    private static IdSet.Group groupOf(Observations rows, int row) {
        return new IdSet.Group(0, IdSet.Group.sliceOf(rows.time[row]), rows.sensor[row]);
    }
}
