package harborwatch.raft;

import static harborwatch.raft.Invariant.check;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A leader's dealings with one follower. It streams entries without waiting for answers, up to a {@link SendWindow}.
 * After a rejection, a closed link or a long silence it probes, with no entries, until it knows where the logs
 * agree.
 *
 * <p>What the follower has stored is what it last said, even if that is less than before: it may have lost its disk.
 */
final class Replication {
    /** Heartbeats fall on multiples of this, so that those of all a node's logs can share a frame. */
    private static final long BEAT_MS = 150;

    /** A log that appends ten times a second sends no heartbeats. */
    private static final long LEAST_IDLE_MS = 110;

    private static final long ASK_IF_UNANSWERED_MS = 300;
    private static final long PROMPT_MS = 500;
    private static final long STALLED_AFTER_SILENCES = 5;
    private static final long CAUGHT_UP_ENTRIES = 8;
    private static final int MOST_BYTES_UNCONFIRMED = 8 << 20;
    private static final int MOST_BYTES_AN_APPEND = 2 << 20;
    /** Twice the time for which a follower may hold back its answer while its disk is busy. */
    private static final long LINK_QUEUE_MS = 200;

    private record Sent(long lastIndex, long bytes, long atMs) {}

    final int node;
    /** Of what has yet to arrive. It need not be stored, so a slow disk does not pass for a narrow link. */
    final SendWindow window = new SendWindow(LINK_QUEUE_MS);

    private final Raft raft;
    private final RaftLog log;
    private final Deque<Sent> unconfirmed = new ArrayDeque<>();
    private long unconfirmedBytes;
    private boolean voter;
    private boolean probing;
    private long nextIndex;
    /** The entry before the next. Null while its term has yet to be read from the disk. */
    private @Nullable LogEnd previous;

    private @Nullable Read reading;
    private List<Entry> fromDisk = List.of();
    private long readAtMs;
    private long askAtMs;
    private long heartbeatAtMs;
    private long heardMs;
    private long advancedMs;
    private long toldCommit = -1;
    private long stored = -1;
    private Message.@Nullable Ack lastAck;

    Replication(Raft raft, int node) {
        this.raft = raft;
        this.node = node;
        log = raft.log;
        heardMs = raft.nowMs;
        advancedMs = raft.nowMs;
        readAtMs = raft.nowMs;
        askAtMs = raft.nowMs;
        heartbeatAtMs = raft.nowMs;
        // A voter most likely has all that the new leader has. A newcomer is sent only what is committed.
        moveTo(1 + (log.voters().contains(node) ? log.end().index() : log.commitIndex()));
    }

    void onAck(Message.Ack ack) {
        check(
                ack.stored() <= ack.matched() && ack.matched() <= log.end().index(),
                "too much is confirmed by node",
                node);
        heardMs = raft.nowMs;
        window.onLookedAt(ack.receiving());
        if (ack.matched() != matched() || (ack.receiving() && !window.isEmpty())) {
            advancedMs = raft.nowMs;
        }
        lastAck = ack;
        stored = ack.stored();
        window.onConfirmed(ack.matched(), raft.nowMs);
        while (!unconfirmed.isEmpty() && unconfirmed.getFirst().lastIndex <= stored) {
            Sent sent = unconfirmed.removeFirst();
            unconfirmedBytes -= sent.bytes;
            raft.effects.onAppended(node, raft.nowMs - sent.atMs);
        }
        if (ack.matched() >= nextIndex - 1) {
            moveTo(ack.matched() + 1);
            probing &= !isInReach();
        }
    }

    void onReject(Message.Reject reject) {
        heardMs = raft.nowMs;
        if (!probing || reject.previousIndex() == nextIndex - 1) {
            long next = Math.max(-1, placeToTry(reject)) + 1;
            if (next != nextIndex || !probing) {
                probe();
            }
            advancedMs = next == nextIndex ? advancedMs : raft.nowMs;
            stored = Math.min(stored, next - 1);
            moveTo(next);
        }
    }

    /** A hint that points forward is what the follower has committed. If this log differs there, it must find that out. */
    private long placeToTry(Message.Reject reject) {
        long hint = reject.hint().index();
        if (hint < reject.previousIndex()) {
            return log.lastPossibleMatch(reject.hint());
        }
        return hint <= log.end().index() ? hint : voter ? log.end().index() : log.commitIndex();
    }

    void onLinkClosed() {
        if (!probing) {
            probe();
        }
    }

    private void probe() {
        probing = true;
        askAtMs = raft.nowMs;
        unconfirmed.clear();
        unconfirmedBytes = 0;
        window.clear();
    }

    private void moveTo(long next) {
        if (next != nextIndex || previous == null) {
            reading = next == nextIndex ? reading : null;
            fromDisk = List.of();
            nextIndex = next;
            previous = next == 0 ? LogEnd.EMPTY : log.knowsTermAt(next - 1) ? log.at(next - 1) : null;
        }
    }

    private boolean isInReach() {
        return nextIndex - (previous == null ? 1 : 0) >= log.firstIndex();
    }

    @SuppressWarnings("ReferenceEquality") // An equal read of an earlier term may have found other entries.
    void onRead(Read read, List<Entry> entries) {
        if (read != reading) {
            return;
        }
        reading = null;
        if (entries.isEmpty()) {
            readAtMs = raft.nowMs + BEAT_MS;
            return;
        }
        check(entries.getFirst().index() == read.first(), "a read did not begin at entry", read.first());
        check(entries.getLast().index() <= read.last(), "a read did not end by entry", read.last());
        if (previous == null) {
            previous = entries.getFirst().end();
        } else {
            fromDisk = entries;
        }
    }

    /** Sends what is due, with entries up to {@code sendable}, and returns when more will be. */
    long poll(long sendable) {
        if (matched() >= sendable || !isInReach() || room() == Room.FULL || stored < matched()) {
            excuse();
        }
        if (!probing && (silentForMs() > 2 * raft.silenceMs() || !isInReach())) {
            probe();
        }
        if (!probing) {
            stream(sendable);
        }
        // This finds out, too, whether the last append was lost or the follower has started again.
        if ((probing || stored < nextIndex - 1) && raft.nowMs >= askAtMs) {
            askWhereItIs();
        }
        boolean beat = raft.nowMs >= heartbeatAtMs;
        if (beat || (!probing && Math.min(log.commitIndex(), nextIndex - 1) > toldCommit)) {
            raft.send(node, new Message.Heartbeat(raft.term(), log.commitIndex(), beat));
            toldCommit = Math.max(toldCommit, log.commitIndex());
            heartbeatAtMs = beat ? nextBeatMs() : heartbeatAtMs;
        }
        return heartbeatAtMs;
    }

    private void stream(long sendable) {
        while (nextIndex <= sendable
                && unconfirmedBytes < MOST_BYTES_UNCONFIRMED
                && window.freeBytes() > 0
                && room() != Room.FULL) {
            List<Entry> entries = fromDisk;
            if (previous == null) {
                read(nextIndex - 1, nextIndex - 1);
                return;
            } else if (entries.isEmpty() && nextIndex < log.firstInMemory()) {
                read(nextIndex, Math.min(sendable, log.firstInMemory() - 1));
                return;
            } else if (entries.isEmpty()) {
                entries = log.slice(nextIndex, sendable, bytesForAnAppend());
            }
            raft.send(node, new Message.Append(raft.term(), previous, entries, log.commitIndex()));
            toldCommit = Math.max(toldCommit, log.commitIndex());
            onSent(entries);
        }
    }

    /** An entry that begins within this many bytes goes whole. With half a window, the next append follows without a gap. */
    private int bytesForAnAppend() {
        return (int) Math.min(window.bytes() / 2, MOST_BYTES_AN_APPEND);
    }

    private void onSent(List<Entry> entries) {
        long bytes = 0;
        for (Entry entry : entries) {
            bytes += RaftLog.size(entry);
        }
        previous = entries.getLast().end();
        nextIndex = previous.index() + 1;
        fromDisk = List.of();
        unconfirmed.add(new Sent(previous.index(), bytes, raft.nowMs));
        unconfirmedBytes += bytes;
        window.onSent(previous.index(), bytes, raft.nowMs);
        askAtMs = raft.nowMs + ASK_IF_UNANSWERED_MS;
        heartbeatAtMs = nextBeatMs();
    }

    private void askWhereItIs() {
        if (!isInReach()) {
            long least = log.firstIndex() - (log.knowsTermAt(log.firstIndex() - 1) ? 1 : 0);
            raft.send(node, new Message.TooFarBehind(raft.term(), nextIndex - 1, least));
        } else if (previous == null) {
            read(nextIndex - 1, nextIndex - 1);
            return;
        } else {
            raft.send(node, new Message.Append(raft.term(), previous, List.of(), log.commitIndex()));
        }
        askAtMs = raft.nowMs + LEAST_IDLE_MS;
    }

    private void read(long first, long last) {
        if (reading == null && raft.nowMs >= readAtMs) {
            reading = new Read(first, last, bytesForAnAppend());
            raft.effects.read(reading);
        }
    }

    private long nextBeatMs() {
        return Math.ceilDiv(raft.nowMs + LEAST_IDLE_MS, BEAT_MS) * BEAT_MS;
    }

    /** The time until now does not count as a stall. */
    void excuse() {
        advancedMs = raft.nowMs;
    }

    /** Entries are due, and no byte of them arrives. That may be so while small messages pass. A slow or full disk is no stall. */
    boolean isStalled() {
        return stalledForMs() >= STALLED_AFTER_SILENCES * raft.silenceMs();
    }

    long stalledForMs() {
        return raft.nowMs - advancedMs;
    }

    boolean isStreaming() {
        return !probing && silentForMs() < raft.silenceMs();
    }

    long unsentBytes() {
        return log.bytesFrom(nextIndex);
    }

    /** What more its link would take in time. */
    long roomBytes() {
        return Math.min(window.isOverdue(raft.nowMs) ? 0 : Long.MAX_VALUE, window.freeBytes() - unsentBytes());
    }

    long matched() {
        return lastAck == null ? -1 : lastAck.matched();
    }

    long needsNothingUpTo() {
        return probing ? Long.MAX_VALUE : nextIndex - 1;
    }

    long stored() {
        return stored;
    }

    boolean isVoter() {
        return voter;
    }

    void setVoter(boolean votes) {
        voter = votes;
    }

    long silentForMs() {
        return raft.nowMs - heardMs;
    }

    /** Whether it counts toward the leader's quorum. */
    boolean answers() {
        return silentForMs() < 2 * raft.silenceMs();
    }

    boolean isPrompt() {
        return lastAck != null && silentForMs() < PROMPT_MS;
    }

    /** It lacks only a few committed entries, or only what was sent a moment ago. */
    boolean isCaughtUp() {
        boolean keepsPace = nextIndex > log.commitIndex()
                && !unconfirmed.isEmpty()
                && raft.nowMs - unconfirmed.getFirst().atMs < BEAT_MS;
        return isPrompt() && !probing && stored >= 0 && (keepsPace || stored >= log.commitIndex() - CAUGHT_UP_ENTRIES);
    }

    boolean isWhole() {
        return lastAck != null && lastAck.whole();
    }

    boolean isFit() {
        return lastAck != null && lastAck.fit();
    }

    boolean hasRoom() {
        return answers() && room().takesLoad();
    }

    private Room room() {
        return lastAck == null ? Room.AMPLE : lastAck.room();
    }
}
