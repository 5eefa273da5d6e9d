package harborwatch.control;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The requests that the log's recent entries granted, so that one which is sent again is not granted twice. */
final class Receipts {
    /** More than the controller can grant while a node keeps asking. */
    private static final int KEPT = 20_000;

    private final SequencedMap<Long, Long> versionsById = new LinkedHashMap<>();
    private long completeAfter;

    void add(long id, long version) {
        versionsById.putLast(id, version);
        if (versionsById.size() > KEPT) {
            knowNothingUpTo(versionsById.pollFirstEntry().getValue());
        }
    }

    void knowNothingUpTo(long version) {
        completeAfter = Math.max(completeAfter, version);
    }

    boolean has(Request.Once request) {
        return versionsById.containsKey(request.id());
    }

    /** Whether it may have been granted, although there is no receipt. */
    boolean mayLack(Request.Once request) {
        return request.firstSentAt().orElse(Long.MAX_VALUE) < completeAfter;
    }
}
