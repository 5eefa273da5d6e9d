package harborwatch.picture.follow;

import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Yields every commit of one shard after a position, in order: from the {@link Tail} while it keeps up, else from
 * any replica's log, or at last from another node's tail. It holds two pages at most, however far behind it is.
 */
public final class CommitReader {
    /** Whether the commits that come next can be had. */
    public enum Reach {
        /** As far as is known. */
        WITHIN,
        /** Most replicas' logs start later, and the others gave no answer. */
        DOUBTFUL,
        /** No replica has them. */
        BEYOND
    }

    private static final long RETRY_MS = 100;
    private static final long BEHIND_FROM_MS = 250;
    private static final long SEEK_AFTER_MS = 500;
    private static final long NOT_AWAITED = Long.MAX_VALUE;

    private final Feeds feeds;
    private final int shard;
    private final Tail tail;
    private final Deque<Commit> fetched = new ArrayDeque<>();
    private final LogPosition start;
    private final boolean isForScreens;
    private LogPosition position;
    /** Entries up to here are delivered, fetched or fenced out. */
    private long scannedIndex;

    private boolean isStartChecked;
    private int lastPageSize;
    private long fetchAtMs = Long.MIN_VALUE;
    private Reach reach = Reach.WITHIN;
    private long seekAtMs = NOT_AWAITED;
    private boolean isSeeking;
    private int fruitlessSeeks;

    public CommitReader(Feeds feeds, int shard, LogPosition after) {
        this(feeds, shard, after, false);
    }

    /** A node has one for each shard, and all its screens wait for it. So what it missed is fetched as news, and not as a backlog. */
    public static CommitReader forScreens(Feeds feeds, int shard, LogPosition after) {
        return new CommitReader(feeds, shard, after, true);
    }

    private CommitReader(Feeds feeds, int shard, LogPosition after, boolean isForScreens) {
        this.isForScreens = isForScreens;
        this.feeds = feeds;
        this.shard = shard;
        tail = feeds.tail(shard);
        start = after;
        position = after;
        scannedIndex = after.index();
    }

    public int shard() {
        return shard;
    }

    public LogPosition start() {
        return start;
    }

    /** Of the last commit taken. */
    public LogPosition position() {
        return position;
    }

    public Reach reach() {
        return fetched.isEmpty() ? reach : Reach.WITHIN;
    }

    /** One that {@code keptUp} until now is behind only if it must read the log. */
    public boolean isBehind(boolean keptUp) {
        Commit next = tail.at(position.sequence() + 1);
        return next == null
                ? tail.hasDropped(position.sequence() + 1)
                : !keptUp && tail.logTime() - next.logTime() > BEHIND_FROM_MS;
    }

    /** The next commit, or null if it is not here yet. */
    public @Nullable Commit peek() {
        if (tail.hasDropped(fetchedSequence() + 1) && tail.oldest().index() <= position.index()) {
            // A later commit at no later index: the log was rewound to before this reader's place.
            reach = Reach.BEYOND;
        }
        if (reach == Reach.WITHIN
                && fetched.size() <= lastPageSize
                && tail.hasDropped(fetchedSequence() + 1)
                && feeds.loop().nowMs() >= fetchAtMs) {
            fetchAtMs = Long.MAX_VALUE;
            fetch(feeds.logs(shard), 0, 0);
        }
        return fetched.isEmpty() ? tail.at(position.sequence() + 1) : fetched.getFirst();
    }

    /** Moves past the commit that {@link #peek} returned. */
    public void take(Commit commit) {
        position = commit.position();
        scannedIndex = Math.max(scannedIndex, position.index());
        fetched.pollFirst();
        seekAtMs = NOT_AWAITED;
    }

    /**
     * Another shard's commit waits for this shard's of that sequence, which therefore exists. If the shard has fallen silent,
     * the replicas that knew of it may be gone. Any node that followed them then still has their last commits.
     */
    public void await(long sequence) {
        if (sequence > tail.sequence()) {
            feeds.onOutrun(shard);
        }
        if (isSeeking || peek() != null) {
            return;
        }
        long now = feeds.loop().nowMs();
        seekAtMs = Math.min(seekAtMs, now + SEEK_AFTER_MS);
        if (now >= seekAtMs && feeds.silenceMs(shard) >= SEEK_AFTER_MS) {
            seek(feeds.witnesses(shard));
        }
    }

    private void seek(List<Integer> witnesses) {
        isSeeking = !witnesses.isEmpty();
        if (isSeeking) {
            int node = witnesses.get(Math.floorMod(fruitlessSeeks, witnesses.size()));
            feeds.loop()
                    .when(
                            feeds.readKept(node, shard, position.sequence()),
                            page -> onSought(page.commits(shard, fetchedSequence())),
                            _ -> onSought(List.of()));
        }
    }

    private void onSought(List<Commit> commits) {
        fetched.addAll(commits);
        fruitlessSeeks += commits.isEmpty() ? 1 : 0;
        seekAtMs = feeds.loop().nowMs() + RETRY_MS;
        isSeeking = false;
    }

    /** A rebuilt replica's log is short while its peers' are not, so all are asked before giving up. */
    private void fetch(List<Integer> sources, int asked, int cut) {
        if (asked == sources.size()) {
            reach = cut == asked ? Reach.BEYOND : cut * 2 > asked ? Reach.DOUBTFUL : Reach.WITHIN;
            fetchAtMs = feeds.loop().nowMs() + RETRY_MS;
            return;
        }
        feeds.loop()
                .when(
                        feeds.readLog(sources.get(asked), shard, scannedIndex, isForScreens),
                        page -> {
                            if (page.entries().isEmpty()) {
                                fetch(sources, asked + 1, cut + (page.isCut() ? 1 : 0));
                            } else {
                                accept(page, sources.get(asked));
                            }
                        },
                        _ -> fetch(sources, asked + 1, cut));
    }

    private void accept(Page page, int source) {
        List<Commit> commits = page.commits(shard, fetchedSequence());
        fetched.addAll(commits);
        lastPageSize = commits.size();
        scannedIndex = page.entries().getLast().index();
        fetchAtMs = Long.MIN_VALUE;
        // Only a position from another cluster's log can pass the tail without meeting its successor.
        LogPosition kept = tail.oldest();
        reach = scannedIndex >= kept.index() && fetchedSequence() < kept.sequence() ? Reach.BEYOND : Reach.WITHIN;
        if (reach == Reach.WITHIN && !isStartChecked && start.index() >= 0 && fetchedSequence() == start.sequence()) {
            checkStart(source);
        }
    }

    /**
     * Nothing in a whole page follows the start. Its entries may be strays, or the start may lie in a stretch that the
     * log has lost. The entry at its index tells which, long before a scan to the tail would, since a log that
     * goes on after a loss skips every sequence that it may have used.
     */
    private void checkStart(int source) {
        isStartChecked = true;
        fetchAtMs = Long.MAX_VALUE;
        feeds.loop()
                .when(
                        feeds.readLog(source, shard, start.index() - 1, isForScreens),
                        page -> {
                            fetchAtMs = Long.MIN_VALUE;
                            if (!page.entries().isEmpty() && !page.beginsBy(shard, start)) {
                                reach = Reach.BEYOND;
                            }
                        },
                        _ -> {
                            isStartChecked = false;
                            fetchAtMs = Long.MIN_VALUE;
                        });
    }

    private long fetchedSequence() {
        return (fetched.isEmpty() ? position : fetched.getLast().position()).sequence();
    }
}
