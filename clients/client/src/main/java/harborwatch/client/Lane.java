package harborwatch.client;

import com.google.common.collect.MinMaxPriorityQueue;
import harborwatch.client.Packet.Part;
import harborwatch.model.ObservationFormat;
import harborwatch.model.Verdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * What waits for one worker's node, and the requests that are on their way to it. Lanes stay apart even while they
 * share a node, so one's stall is its own. Thread-safe.
 *
 * <p>A part's wait counts from the first answer that the lane got after the part joined it. So a node that is merely
 * too slow builds no queue here, while through a takeover, when nothing is answered, everything is kept.
 */
final class Lane {
    private static final int MAX_REQUESTS = 64;
    private static final int MAX_FULL_REQUESTS = 32;
    /** Gives gaps of 4 ms at 8 requests and 64 ms at 32, so that 64 last five seconds. */
    private static final int PACING = 16;

    private static final long LONGEST_WAIT_MS = 1_000;
    // While the cluster refuses rows, one that waited here would only take a fresher one's place, and be published
    // late.
    private static final long OVERLOAD_MEMORY_MS = 500;
    private static final long LONGEST_WAIT_IN_OVERLOAD_MS = 250;
    private static final double REFUSED_OVER_SAVED_IN_OVERLOAD = 0.5;

    // What is under way may all be put in doubt by one pause. So that is little more than was lately saved.
    private static final int FIRST_WINDOW_ROWS = 40_000;
    private static final double SAVED_MEMORY_MS = 1_500;
    private static final long LONGEST_FADING_MS = 500;
    private static final long MOST_SPREAD_MS = 250;
    /** Distress has these to itself. */
    private static final int MAX_DISTRESS_REQUESTS = 32;
    /** So many stay under 32 KiB. A larger body waits its turn at the node, behind any flood under the same token. */
    private static final int SMALL_REQUEST_ROWS = 64;

    // A backlog goes in small pieces, so that no live report waits long behind one.
    private static final int MAX_BACKLOG_REQUESTS = 2;
    private static final int BACKLOG_REQUEST_ROWS = 4_000;
    private static final long BACKLOG_GAP_IN_SHORTAGE_MS = 500;

    private static final long LARGER_EVERY_MS = 500;

    /** An answer came at {@code time}, when {@code added} fresh parts had joined. */
    private record Mark(long added, long time) {}

    final Detour detour = new Detour();

    private final Queue<Part> distress = new ArrayDeque<>();
    private final Queue<Part> resends = new PriorityQueue<>(Comparator.comparingLong(part -> part.packet().sentAt));
    /** Apart, since their deadlines have passed. */
    private final Queue<Part> inquiries = new ArrayDeque<>();

    private final Queue<Part> fresh = new ArrayDeque<>();
    /** The newest goes first: it carries new tracks' trails back in time, and the oldest may be too late already. */
    private final MinMaxPriorityQueue<Part> backlog = MinMaxPriorityQueue.orderedBy(
                    Comparator.comparingLong((Part part) -> -part.packet().sentAt))
            .create();

    private final Deque<Mark> marks = new ArrayDeque<>();
    private long added;
    private long waitingRows;
    private int requests;
    private int backlogRequests;
    private long rowsUnderWay;
    private double recentlySaved;
    private long savedAt;
    private double recentlyRefused;
    private long refusedAt = Long.MIN_VALUE / 2;
    private long lastRequestAt;
    private long backlogOfferedAt = Long.MIN_VALUE / 2;
    private int rowsThatMayPass = ObservationFormat.MAX_PER_REQUEST;
    private long tooLargeAt;
    private long overloadAt = Long.MIN_VALUE / 2;

    synchronized void add(Part part) {
        if (part.isBacklog()) {
            backlog.add(part);
            return;
        }
        waitingRows += part.rows().size();
        if (part.isDistress()) {
            distress.add(part);
        } else if (!part.isFresh()) {
            (part.isInquiry() ? inquiries : resends).add(part);
        } else {
            fresh.add(part);
            added++;
        }
    }

    /**
     * The whole parts for one more request, if one is due. The more requests are under way, the longer a partial one
     * waits to fill. Otherwise a slow spell would use them all up at its start, and the rest would queue behind it.
     *
     * @param isHurried whether deadlines are short. A request has that of its youngest part, which must not let a much older one be saved.
     */
    synchronized List<Part> takeRequest(long now, boolean isHurried) {
        for (Queue<Part> queue : List.of(resends, inquiries, fresh)) {
            while (!queue.isEmpty() && queue.element().isBacklog()) {
                backlog.add(take(queue));
            }
        }
        int freeForDistress = MAX_REQUESTS + MAX_DISTRESS_REQUESTS - requests;
        boolean isUrgent = !distress.isEmpty() && freeForDistress > 0;
        Queue<Part> inDoubt = resends.isEmpty() ? inquiries : resends;
        Queue<Part> source = isUrgent ? distress : inDoubt.isEmpty() ? fresh : inDoubt;
        int mostRows = mostRows(now);
        boolean due = Math.abs(now - lastRequestAt) >= (long) requests * requests / PACING
                ? requests < MAX_REQUESTS
                : requests < MAX_FULL_REQUESTS && waitingRows >= mostRows;
        var parts = new ArrayList<Part>();
        double window = isOverloaded(now)
                ? recentlySaved + ObservationFormat.MAX_PER_REQUEST
                : 2 * recentlySaved + FIRST_WINDOW_ROWS;
        int room = due && rowsUnderWay < window ? mostRows : 0;
        if (isUrgent) {
            // Each part is one row. What an outage has piled up must not use up the requests.
            room = Math.min(mostRows, Math.max(SMALL_REQUEST_ROWS, 2 * distress.size() / freeForDistress));
        }
        long latestSentAt = isHurried && !isUrgent && !source.isEmpty() && (!resends.isEmpty() || inquiries.isEmpty())
                ? source.element().packet().sentAt + MOST_SPREAD_MS
                : Long.MAX_VALUE;
        // A part that was cut before the limit fell goes alone, and is cut anew if it is refused.
        while (!source.isEmpty()
                && (source.element().rows().size() <= room || (parts.isEmpty() && room > 0))
                && source.element().packet().sentAt <= latestSentAt) {
            room -= source.element().rows().size();
            rowsUnderWay += source.element().rows().size();
            parts.add(take(source));
        }
        if (!parts.isEmpty()) {
            requests++;
            lastRequestAt = now;
        }
        return parts;
    }

    /**
     * The same for a backlog, whose requests are counted apart. While live reports wait or are refused, it has a small share. What is
     * too old to be saved then goes in between, since that costs a worker little, and the cluster will soon forget its ids.
     */
    synchronized List<Part> takeBacklogRequest(long now) {
        var parts = new ArrayList<Part>();
        boolean isShort = meetsRefusals(now) || isBehind(now);
        if (backlogRequests >= (isShort ? 1 : MAX_BACKLOG_REQUESTS)) {
            return parts;
        }
        boolean isDue = !isShort || Math.abs(now - backlogOfferedAt) >= BACKLOG_GAP_IN_SHORTAGE_MS;
        int room = Math.min(BACKLOG_REQUEST_ROWS, mostRows(now));
        while (!backlog.isEmpty()) {
            Part next = isDue ? backlog.element() : Objects.requireNonNull(backlog.peekLast());
            if ((!isDue && now - next.packet().sentAt <= Verdict.LATE_AFTER_MS)
                    || (!parts.isEmpty() && next.rows().size() > room)) {
                break;
            }
            room -= next.rows().size();
            parts.add(isDue ? backlog.removeFirst() : backlog.removeLast());
        }
        if (!parts.isEmpty()) {
            backlogRequests++;
            backlogOfferedAt = isDue ? now : backlogOfferedAt;
        }
        return parts;
    }

    /** A backlog's few requests could not get to all of it in a long outage. */
    synchronized List<Part> takeExpired(long now) {
        var parts = new ArrayList<Part>();
        while (!backlog.isEmpty()
                && Objects.requireNonNull(backlog.peekLast()).packet().isExpired(now)) {
            parts.add(backlog.removeLast());
        }
        return parts;
    }

    synchronized void onBacklogRequestEnded() {
        backlogRequests--;
    }

    /** For one request. A proxy's limit is found by halving. It then doubles now and then, since the refusal may have been a passing one. */
    synchronized int mostRows(long now) {
        long doublings = Math.min(Math.abs(now - tooLargeAt) / LARGER_EVERY_MS, Integer.SIZE);
        return (int) Math.min((long) rowsThatMayPass << doublings, ObservationFormat.MAX_PER_REQUEST);
    }

    synchronized void onTooLarge(int rows, long now) {
        rowsThatMayPass = Math.min(mostRows(now), rows / 2);
        tooLargeAt = now;
    }

    synchronized void onRequestEnded(int rows, boolean answered, long now) {
        rowsUnderWay -= rows;
        requests--;
        if (answered) {
            marks.add(new Mark(added, now));
        }
    }

    /** The memory fades only with answers, so an outage leaves the window as it was. */
    synchronized void onSaved(int rows, long now) {
        recentlySaved =
                recentlySaved * Math.exp(-Math.min(Math.abs(now - savedAt), LONGEST_FADING_MS) / SAVED_MEMORY_MS)
                        + rows;
        savedAt = now;
    }

    /** A worker that is catching up refuses a few overdue rows. Holding back a second's rows for that would lose many times as many. */
    synchronized void onRefused(int rows, long now) {
        recentlyRefused = recentlyRefused * Math.exp(-Math.abs(now - refusedAt) / SAVED_MEMORY_MS) + rows;
        refusedAt = now;
        if (recentlyRefused > REFUSED_OVER_SAVED_IN_OVERLOAD * recentlySaved) {
            onOverload(now);
        }
    }

    synchronized boolean meetsRefusals(long now) {
        return isOverloaded(now) || Math.abs(now - refusedAt) < OVERLOAD_MEMORY_MS;
    }

    synchronized void onOverload(long now) {
        overloadAt = now;
    }

    synchronized boolean isOverloaded(long now) {
        return Math.abs(now - overloadAt) < OVERLOAD_MEMORY_MS;
    }

    /** Whether parts queue here though the node answers. Their worker cannot know of that wait, and would add all of its own. */
    synchronized boolean isBehind(long now) {
        return marks.stream()
                .anyMatch(mark -> now - mark.time > LONGEST_WAIT_IN_OVERLOAD_MS && added - fresh.size() < mark.added);
    }

    /** The parts that have waited too long. Those in doubt stay, since only their worker can say what became of them. */
    synchronized List<Part> takeOverdue(long now) {
        var parts = new ArrayList<Part>();
        long longestWaitMs = isOverloaded(now) ? LONGEST_WAIT_IN_OVERLOAD_MS : LONGEST_WAIT_MS;
        while (!marks.isEmpty() && now - marks.element().time > longestWaitMs) {
            long overdue = marks.remove().added;
            while (added - fresh.size() < overdue) {
                (fresh.element().mayWait() ? backlog : parts).add(take(fresh));
            }
        }
        return parts;
    }

    private Part take(Queue<Part> source) {
        waitingRows -= source.element().rows().size();
        return source.remove();
    }
}
