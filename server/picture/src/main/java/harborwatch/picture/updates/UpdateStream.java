package harborwatch.picture.updates;

import harborwatch.picture.follow.Barriers;
import harborwatch.picture.follow.CommitReader;
import harborwatch.picture.follow.CommitReader.Reach;
import harborwatch.picture.follow.Feeds;
import harborwatch.picture.follow.Tail;
import harborwatch.picture.port.PictureException;
import harborwatch.picture.port.PictureException.Reason;
import harborwatch.picture.port.Subscriber;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One subscriber's update stream. Its whole state is a cursor, so a slow subscriber only falls behind. */
final class UpdateStream {
    private static final long MAX_UNSENT_BYTES = 2 << 20;
    /** To gain on the others, a stream must keep encoding, compressing and writing all busy at once. Few have a turn. */
    private static final long MAX_UNSENT_BYTES_IN_TURN = 16 << 20;
    /** A stream that keeps up shares its pieces with all the others, and takes a late round's whole. */
    private static final long MAX_ROUND_BYTES = 32 << 20;

    private static final long CURSOR_INTERVAL_MS = 100;
    /** How long the first line waits to learn whether the cursor can be served, which only a status can tell. */
    private static final long PROBE_MS = 1_000;
    /** More than a worker has ever committed beyond what its followers know. */
    private static final int UNKNOWN_COMMITS = 2 * Commit.MOST_IN_FLIGHT;
    /** No log is meant to reach this far back, so a replica that is away is not worth waiting for. */
    private static final long HOPELESS_AGE_MS = 15 * 60_000;

    private final Feeds feeds;
    private final UpdateEncoder encoder;
    private final CatchUpTurns turns;
    private final UpdateQuery query;
    private final Subscriber subscriber;
    private final Barriers barriers;
    private final Start start;
    private final long cameAtAwakeMs;
    private @Nullable Merge merge;
    private boolean hasSent;
    private boolean hasTurn;
    /** It took all that there was in the last round, so if it is behind now, that is this node's doing. */
    private boolean keptUp;

    private boolean cursorIsChecked;
    private long cursorDueAtMs;
    /** How much older the last commit sent was than its shard's newest. */
    private long behindMs;

    private boolean wasLive;
    private long readAtMs;

    UpdateStream(Feeds feeds, UpdateEncoder encoder, CatchUpTurns turns, UpdateQuery query, Subscriber subscriber) {
        this.feeds = feeds;
        this.encoder = encoder;
        this.turns = turns;
        this.query = query;
        this.subscriber = subscriber;
        barriers = new Barriers(feeds.loop());
        start = new Start(feeds, query, barriers);
        cameAtAwakeMs = feeds.loop().awakeMs();
    }

    /** Sends what is due. Returns false when the stream is over. */
    boolean poll(long nowMs) {
        if (subscriber.isClosed()) {
            return false;
        }
        try {
            advance(nowMs);
            return true;
        } catch (PictureException e) {
            subscriber.end(e);
            return false;
        }
    }

    /** 0 for one that began with old updates, and has yet to catch up. */
    long fallenBehindMs(long nowMs) {
        return wasLive && !keptUp ? behindMs + nowMs - readAtMs : 0;
    }

    private void advance(long nowMs) {
        if (feeds.isCutOff(cameAtAwakeMs)) {
            throw PictureException.cutOff();
        }
        if (merge == null) {
            Cursor after = start.poll(nowMs);
            if (after == null) {
                return;
            }
            merge = new Merge(feeds, after);
        }
        long room = (hasTurn ? MAX_UNSENT_BYTES_IN_TURN : MAX_UNSENT_BYTES) - subscriber.unsentBytes();
        if (room <= 0 && !hasTurn) {
            keptUp = false;
            turns.leave(this);
            return;
        }
        merge.poll(nowMs);
        boolean isBehind = merge.isBehind(keptUp);
        boolean hadTurn = hasTurn;
        hasTurn = isBehind && turns.take(this, room > MAX_UNSENT_BYTES / 2, nowMs);
        if (!isBehind) {
            turns.leave(this);
        } else if (hadTurn && !hasTurn) {
            // Lets go of the pages that were read ahead.
            merge = new Merge(feeds, merge.cursor());
        }
        boolean mayRead = hasTurn || !isBehind;
        boolean isServable = mayRead && checkCursor(merge);
        if (!hasSent && feeds.isInTouch() && (isServable || feeds.loop().awakeMs() - cameAtAwakeMs > PROBE_MS)) {
            hasSent = true;
            sendWithCursor(new ArrayList<>(), merge, nowMs);
        }
        if (!hasSent || room <= 0) {
            return;
        }
        // Catching up does not give way to observations: a reader that is held back never gets into the 3 s again.
        sendBatch(
                merge,
                !mayRead ? 0 : keptUp && !isBehind ? MAX_ROUND_BYTES : Math.min(room, 2 * MAX_UNSENT_BYTES),
                nowMs);
    }

    /** True once every shard is known to go on from the cursor, or is not worth waiting for. */
    private boolean checkCursor(Merge merge) {
        boolean checked = true;
        boolean mayBegin = true;
        for (CommitReader reader : merge.readers()) {
            if (reader.reach() != Reach.WITHIN) {
                throw outOfReach(reader, merge.cursor());
            }
            boolean goesOn = cursorIsChecked || goesOn(reader) || query.after() == null;
            checked &= goesOn;
            mayBegin &= goesOn || hasJustLostItsWorker(reader.shard());
        }
        cursorIsChecked = checked;
        return mayBegin;
    }

    /** A reader that comes from that worker's node has its last commits, which no other node knows of until the takeover. */
    private boolean hasJustLostItsWorker(int shard) {
        Cursor after = query.after();
        Tail tail = feeds.tail(shard);
        return after != null
                && feeds.silenceMs(shard) > 2 * CURSOR_INTERVAL_MS
                && Math.abs(after.logTime() - tail.logTime()) < PROBE_MS
                && Math.abs(after.positions()
                                        .getOrDefault(shard, LogPosition.START)
                                        .sequence()
                                - tail.sequence())
                        <= UNKNOWN_COMMITS;
    }

    private PictureException outOfReach(CommitReader reader, Cursor cursor) {
        if (reader.reach() == Reach.DOUBTFUL && feeds.newestLogTime() - cursor.logTime() < HOPELESS_AGE_MS) {
            return new PictureException(
                    Reason.UNAVAILABLE,
                    "the replicas of shard %d that may reach back to the cursor are away; ask again"
                            .formatted(reader.shard()));
        }
        return new PictureException(
                Reason.GONE,
                "the log of shard %d no longer reaches back to the cursor; subscribe without one"
                        .formatted(reader.shard()));
    }

    private boolean goesOn(CommitReader reader) {
        long sequence = reader.position().sequence();
        long known = feeds.tail(reader.shard()).sequence();
        if (sequence > known && reader.start().sequence() > barriers.sequence(reader.shard())) {
            throw new PictureException(
                    Reason.GONE, "the cursor lies beyond the end of the log, so it is another cluster's");
        }
        return (sequence == known && known > 0) || reader.peek() != null;
    }

    private void sendBatch(Merge merge, long room, long nowMs) {
        var pieces = new ArrayList<byte[]>();
        for (Batch batch; room > 0 && (batch = merge.next()) != null; ) {
            Commit commit = batch.commit();
            readAtMs = nowMs;
            behindMs = feeds.tail(commit.shard()).logTime() - commit.logTime();
            if (!batch.isEmpty()) {
                pieces.add(encoder.updates(batch, query));
                room -= pieces.getLast().length;
            }
        }
        keptUp = room > 0 && !hasTurn;
        wasLive |= keptUp && readAtMs == nowMs && behindMs < CURSOR_INTERVAL_MS;
        if (!pieces.isEmpty() || nowMs >= cursorDueAtMs) {
            sendWithCursor(pieces, merge, nowMs);
        }
    }

    private void sendWithCursor(List<byte[]> pieces, Merge merge, long nowMs) {
        pieces.add(encoder.cursor(merge.cursor(), behindMs + feeds.latenessMs(), query));
        subscriber.send(pieces);
        cursorDueAtMs = nowMs + CURSOR_INTERVAL_MS;
    }
}
