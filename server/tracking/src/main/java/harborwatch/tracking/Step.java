package harborwatch.tracking;

import harborwatch.model.Lineage;
import harborwatch.model.Revisions;
import harborwatch.model.Succession;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackedObservations;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * All that a tracker did since the step before. The rows, lineage and observations are valid until the next call to the
 * tracker; the handoffs and ghosts belong to the caller.
 *
 * @param changes one row for each track that changed, with a version above any that it had before, here or at
 *     another tracker. Every adopted track has a row. A track that is in a handoff may have one too.
 * @param lineage every observation that was applied, once. An observation is here or in a handoff, never both.
 * @param revisions the points of trails that late reports have added or corrected
 * @param observations all that were given or forwarded to the tracker, each with its track if it was applied here
 * @param handoffs by neighbour
 * @param ghosts by neighbour: soft state, which may be lost, delayed or repeated on the way
 * @param sensorModels what it has learnt about its sensors, every few seconds, for {@link Tracking#restore}; else empty
 * @param successions the ids that go on under others, where no merged row says so
 * @param work what the step cost, and what it has left undone
 */
public record Step(
        TrackRows changes,
        Lineage lineage,
        Revisions revisions,
        TrackedObservations observations,
        SortedMap<Integer, Handoff> handoffs,
        SortedMap<Integer, byte[]> ghosts,
        byte[] sensorModels,
        List<Succession> successions,
        Work work) {
    public Step(
            TrackRows changes,
            Lineage lineage,
            Revisions revisions,
            TrackedObservations observations,
            SortedMap<Integer, Handoff> handoffs,
            SortedMap<Integer, byte[]> ghosts,
            byte[] sensorModels) {
        this(changes, lineage, revisions, observations, handoffs, ghosts, sensorModels, new ArrayList<>(), Work.NONE);
    }

    /** A step that no tracker made, to which its maker may add. */
    public static Step of(TrackRows changes) {
        return new Step(
                changes,
                new Lineage(),
                new Revisions(),
                new TrackedObservations(),
                new TreeMap<>(),
                new TreeMap<>(),
                new byte[0]);
    }
}
