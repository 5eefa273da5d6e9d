package harborwatch.storage.raft;

import harborwatch.storage.machine.Delivery;
import harborwatch.stream.log.LogReader;
import harborwatch.stream.log.VoteGate.LogEnd;
import java.io.IOException;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * Hands committed entries on to the machine, in order and once each. As a rule the thread that learns of a commit does
 * it. What would block that thread, and every membership entry, is left to Ratis's own, which follows behind.
 */
final class Commits {
    private final Delivery delivery;
    private final Consumer<LogEnd> beforeRevealing;
    private final Pieces pieces = new Pieces();
    private volatile LogEnd handedOn;
    private boolean closed;

    Commits(LogEnd checkpoint, Delivery delivery, Consumer<LogEnd> beforeRevealing) {
        handedOn = checkpoint;
        this.delivery = delivery;
        this.beforeRevealing = beforeRevealing;
    }

    /** The last entry that this run has handed on. It starts again from the checkpoint's. */
    LogEnd handedOn() {
        return handedOn;
    }

    /** Never blocks. */
    synchronized void handOnWhatIsAtHand(FileLog log) {
        while (!closed && handedOn.index() < log.commitIndex() && delivery.hasRoom()) {
            LogEntryProto entry = log.inMemory(handedOn.index() + 1);
            if (entry == null || !entry.hasStateMachineLogEntry()) {
                return;
            }
            handOn(entry);
        }
    }

    /** All earlier entries have been handed on. Waits for the machine, and may read the disk. */
    void handOnIfLeft(long index, Entries entries) throws IOException, InterruptedException {
        if (index > handedOn.index()) {
            delivery.awaitRoom();
            handOn(entries.get(index));
        }
    }

    synchronized void handOn(LogEntryProto entry) {
        if (closed || entry.getIndex() != handedOn.index() + 1) {
            return;
        }
        LogEnd position = new LogEnd(entry.getTerm(), entry.getIndex());
        beforeRevealing.accept(position);
        if (entry.hasConfigurationEntry()) {
            delivery.committedMembers(position, entry.toByteArray(), pieces.awaitsMoreIn(entry.getTerm()));
        } else if (entry.hasStateMachineLogEntry()) {
            LogReader.Entry whole = pieces.add(entry);
            if (whole != null) {
                delivery.committed(whole);
            }
        }
        handedOn = position;
    }

    /** After this, a thread that is left over from this run cannot disturb the next. */
    synchronized void close() {
        closed = true;
    }
}
