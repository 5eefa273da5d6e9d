package harborwatch.client;

import harborwatch.client.Packet.Part;
import harborwatch.model.ObservationFormat;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;

/**
 * What waits for one worker's node, and the requests that are on their way to it. Lanes stay apart even while they
 * share a node, so one's stall is its own. Thread-safe.
 *
 * <p>A part's wait counts from the first answer that the lane got after the part joined it. So a node that is merely
 * too slow builds no queue here, while through a takeover, when nothing is answered, everything is kept.
 */
final class Lane {
    private static final int MAX_REQUESTS = 32;
    private static final long LONGEST_WAIT_MS = 1_000;

    /** An answer came at {@code time}, when {@code added} fresh parts had joined. */
    private record Mark(long added, long time) {}

    private final Queue<Part> resends = new ArrayDeque<>();
    private final Queue<Part> fresh = new ArrayDeque<>();
    private final Deque<Mark> marks = new ArrayDeque<>();
    private long added;
    private int requests;

    synchronized void add(Part part) {
        if (part.failedAttempts() > 0) {
            resends.add(part);
        } else {
            fresh.add(part);
            added++;
        }
    }

    /** The whole parts for one more request; none if nothing waits, or too many requests are under way. */
    synchronized List<Part> takeRequest() {
        var parts = new ArrayList<Part>();
        Queue<Part> source = resends.isEmpty() ? fresh : resends;
        int room = requests < MAX_REQUESTS ? ObservationFormat.MAX_PER_REQUEST : 0;
        while (!source.isEmpty() && source.element().rows().size() <= room) {
            room -= source.element().rows().size();
            parts.add(source.remove());
        }
        requests += parts.isEmpty() ? 0 : 1;
        return parts;
    }

    synchronized void onRequestEnded(boolean answered, long now) {
        requests--;
        if (answered) {
            marks.add(new Mark(added, now));
        }
    }

    /** The parts that have waited too long. No attempt can have saved them. */
    synchronized List<Part> takeOverdue(long now) {
        var parts = new ArrayList<Part>();
        while (!marks.isEmpty() && now - marks.element().time > LONGEST_WAIT_MS) {
            long overdue = marks.remove().added;
            while (added - fresh.size() < overdue) {
                parts.add(fresh.remove());
            }
        }
        return parts;
    }
}
