package harborwatch.node;

import harborwatch.control.registry.Tables;
import harborwatch.control.state.Change;
import harborwatch.control.state.ClusterState;
import harborwatch.node.gossip.Witness;
import harborwatch.services.access.Tokens;
import harborwatch.services.signin.Sessions;
import harborwatch.storage.disk.MarkFolder;
import harborwatch.storage.disk.ProgressMark;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when the {@link StateFile} is written: at once for a new placement or a change of tokens, otherwise at a bounded rate. */
final class StateKeeper {
    private static final Logger log = LoggerFactory.getLogger(StateKeeper.class);
    private static final int BYTES_PER_MS = 500;
    private static final long RETRY_AFTER_MS = 10_000;

    private final StateFile file;
    private final LongSupplier monotonicMs;
    private ClusterState tried;
    private boolean failed;
    private long restUntilMs;

    StateKeeper(StateFile file, ClusterState loaded, LongSupplier monotonicMs) {
        this.file = file;
        this.monotonicMs = monotonicMs;
        tried = loaded;
        restUntilMs = monotonicMs.getAsLong();
    }

    /** The state's version is marked beside the logs' marks. */
    static Witness witnessIn(Path markFolder) throws IOException {
        MarkFolder.open(markFolder);
        var mark = new ProgressMark(markFolder.resolve("state"));
        return new Witness(mark.number(), mark::setNumber);
    }

    /** A node that restarts while the controller is down has only this file, so it should know its replicas and revocations. */
    @SuppressWarnings("ReferenceEquality") // An unchanged table is the same object.
    synchronized void saveIfDue(ClusterState state) {
        boolean urgent = !state.topology().groups().equals(tried.topology().groups())
                || Tables.URGENT.stream().anyMatch(table -> state.table(table) != tried.table(table));
        if (urgent || monotonicMs.getAsLong() >= restUntilMs) {
            save(state);
        }
    }

    /**
     * Revocations that the file has and the state lacks, as after an unsafe recovery for old disks. The file may be their last
     * record, so it is kept until the controller has been given them again.
     */
    @SuppressWarnings("ReferenceEquality")
    synchronized List<Change.TableEdit> revocationsMissingFrom(ClusterState state) {
        return state == tried || isOutdated(state)
                ? List.of()
                : Tokens.revocationsLost(tried, state, Sessions.revivedIn(state, tried));
    }

    /** Another thread may have saved a later state since this one was taken. */
    private boolean isOutdated(ClusterState state) {
        return state.version() < tried.version();
    }

    synchronized void save(ClusterState state) {
        if ((state.version() == tried.version() && !failed)
                || isOutdated(state)
                || !revocationsMissingFrom(state).isEmpty()) {
            return;
        }
        tried = state;
        long restMs = RETRY_AFTER_MS;
        try {
            restMs = file.save(state) / BYTES_PER_MS;
            failed = false;
        } catch (IOException e) {
            log.warn("state-not-saved reason=\"{}\"", e.getMessage());
            failed = true;
        }
        restUntilMs = monotonicMs.getAsLong() + restMs;
    }
}
