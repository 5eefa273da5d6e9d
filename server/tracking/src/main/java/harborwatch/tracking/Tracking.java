package harborwatch.tracking;

import harborwatch.model.CellSet;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.model.alert.Fleet;
import java.util.List;

/**
 * Turns observations into tracks, for one territory. Single-threaded and deterministic. Every {@code nowMs} comes
 * from the caller and never goes back. No observation that passed validation may make a call throw.
 */
public interface Tracking {
    /** Beyond this many of its own, a tracker is full: see {@link #hasRoomFor}. */
    int MOST_TRACKS = 700_000;

    /** For how long a supervisor's merge or end holds. It runs out in case the supervisor was wrong. */
    long CORRECTION_MS = 600_000;

    /**
     * Carries on from the newest row of each track that an earlier tracker owned, and from its newest sensor models, which
     * may be empty. Called first, if at all.
     *
     * @param stoppedMs the time of that tracker's last step
     */
    void restore(TrackRows tracks, byte[] sensorModels, long stoppedMs, long nowMs);

    /**
     * As {@link #restore}, but may leave most rows to be read in the next seconds, so a faulty one can fail a later step. From
     * now on the table must change only by this tracker's own steps, and between its calls.
     */
    default void takeOver(TrackTable tracks, byte[] sensorModels, long stoppedMs, long nowMs) {
        restore(tracks.rows(), sensorModels, stoppedMs, nowMs);
    }

    /** Says that a track goes on under a new id, for the sake of those that a supervisor has merged into it. Each new tracker is told again. */
    default void noteNewId(long oldId, long newId) {}

    /** False if the tracker is full, and the report is neither distress nor seems to be of an object that it follows. */
    default boolean hasRoomFor(Observations batch, int row) {
        return true;
    }

    /** Applies or forwards each observation by the end of the step. The batch is not kept. */
    void observe(Observations batch, long nowMs);

    void acceptHandoff(int neighbour, Handoff handoff, long nowMs);

    void acceptGhosts(int neighbour, byte[] ghosts, long nowMs);

    /**
     * Puts every track whose published position lies in an S2 cell into this step's handoff for the neighbour. The
     * territory already names the neighbour as the cell's owner.
     */
    void releaseCells(CellSet cells, int neighbour, long nowMs);

    /** Gives each track on the screen that has this identity a new version in this step, though nothing about it has changed. */
    void restate(long identity, long nowMs);

    /** Applies the reports, does as much of the upkeep that is due as the budget allows, and ends the step. */
    Step finishStep(long nowMs, Budget budget);

    default Step finishStep(long nowMs) {
        return finishStep(nowMs, Budget.AMPLE);
    }

    /** For the alerts, which alone decide when a track has ceased to be a casualty. Using it leaves the last step valid. */
    Fleet fleet();

    List<SensorEstimate> sensorEstimates();
}
