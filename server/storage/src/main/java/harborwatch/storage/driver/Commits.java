package harborwatch.storage.driver;

import harborwatch.raft.Entry;
import harborwatch.raft.Raft;
import harborwatch.storage.machine.Delivery;
import harborwatch.stream.log.LogReader;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Hands committed entries on to the machine, in order and once each, under the log's lock. As a rule the thread that
 * learns of a commit does it. Waiting for a slow machine, and reading the disk, is left to a worker.
 */
final class Commits {
    private static final int BYTES_A_READ = 2 << 20;

    private final Delivery delivery;
    private final Entries entries;
    private final Executor workers;
    private final RunningLog log;
    private final Pieces pieces = new Pieces();
    private long nextIndex;
    private boolean leftToAWorker;

    /** The machine outlives a run, so it may be ahead of the checkpoint. */
    Commits(Delivery delivery, Entries entries, Executor workers, RunningLog log) {
        this.delivery = delivery;
        this.entries = entries;
        this.workers = workers;
        this.log = log;
        nextIndex = delivery.lastIndex() + 1;
    }

    void handOnWhatIsAtHand(Raft raft) {
        while (!leftToAWorker && nextIndex <= raft.commitIndex()) {
            Entry entry = raft.entry(nextIndex);
            if (entry != null && delivery.hasRoom()) {
                handOn(entry, raft);
            } else {
                leftToAWorker = true;
                long first = nextIndex;
                long last = raft.commitIndex();
                workers.execute(() -> fetch(first, last));
            }
        }
    }

    private void fetch(long first, long last) {
        try {
            delivery.awaitRoom();
            List<Entry> found = entries.committed(first, last, BYTES_A_READ);
            log.step(raft -> {
                found.forEach(entry -> handOn(entry, raft));
                leftToAWorker = false;
            });
        } catch (IOException | InterruptedException | RuntimeException e) {
            log.fail(e);
        }
    }

    private void handOn(Entry entry, Raft raft) {
        if (entry.index() != nextIndex++) {
            throw new IllegalStateException("entry " + entry.index() + " is committed out of turn");
        }
        switch (entry) {
            case Entry.Data piece -> {
                LogReader.Entry whole = pieces.add(piece);
                if (whole != null) {
                    delivery.committed(whole);
                }
            }
            case Entry.Members members -> {
                delivery.committedMembers(members, pieces.awaitsMoreIn(members.term()));
                // Each term begins with one of these, so the machine now has all that earlier leaders committed.
                if (raft.leads(members.term())) {
                    delivery.leader(members.term(), () -> log.leads(members.term()));
                }
            }
        }
    }
}
