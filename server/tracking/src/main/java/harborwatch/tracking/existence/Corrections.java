package harborwatch.tracking.existence;

import harborwatch.model.Correction;
import harborwatch.model.Identity;
import harborwatch.model.Status;
import harborwatch.tracking.association.Births;
import harborwatch.tracking.edges.Edges;
import harborwatch.tracking.identity.Identities;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.sensor.ScanQueue;
import harborwatch.tracking.state.AwakeClock;
import harborwatch.tracking.state.Changes;
import harborwatch.tracking.state.Track;
import harborwatch.tracking.state.Tracks;
import org.jspecify.annotations.Nullable;

/**
 * Carries out supervisors' corrections. The reports that made a wrong track go on coming, so it is not simply dropped:
 * it goes on taking them under a new id, <i>suppressed</i>, until they stop or {@link #SUPPRESSED_MS} has passed.
 */
public final class Corrections {
    /** In case the supervisor was wrong. */
    private static final long SUPPRESSED_MS = 600_000;
    /** To the track's owner, on to the owner of the one that it is merged into, and once more if either has moved. */
    private static final int MOST_HOPS = 3;

    private final Tracks tracks;
    private final ScanQueue queue;
    private final Changes changes;
    private final Edges edges;
    private final Births births;
    private final AwakeClock clock;

    public Corrections(Tracks tracks, ScanQueue queue, Changes changes, Edges edges, Births births, AwakeClock clock) {
        this.tracks = tracks;
        this.queue = queue;
        this.changes = changes;
        this.edges = edges;
        this.births = births;
        this.clock = clock;
    }

    static boolean holdsBack(Track track) {
        track.isSuppressed &= track.spanMs() < SUPPRESSED_MS && !track.isInDistress();
        return track.isSuppressed;
    }

    /** One that cannot be carried out is listed all the same, as every saved observation is. */
    public void apply(Report report) {
        Correction correction = Correction.of(queue.observations, report.row);
        Track track = correction == null ? null : ours(correction.track());
        if (correction == null) {
            births.startAndEnd(report);
        } else if (track != null) {
            carryOut(correction, track, report);
        } else if (mayGoTo(ownerOf(correction.track()), report)) {
            edges.forward(report, ownerOf(correction.track()));
        } else {
            births.startAndEnd(report);
        }
    }

    private void carryOut(Correction correction, Track track, Report report) {
        Track into = ours(correction.into());
        boolean merges = correction.action() == Correction.Action.MERGE && !track.isInDistress();
        if (merges && into == null && mayGoTo(ownerOf(correction.into()), report)) {
            edges.handOver(track, ownerOf(correction.into()));
            edges.forward(report, ownerOf(correction.into()));
            return;
        }
        changes.apply(track, report);
        if (merges && into != null && into != track) {
            merge(track, into);
        } else if (correction.action() == Correction.Action.END && !track.isInDistress()) {
            suppress(track, Status.ENDED, 0);
        } else if (correction.action() == Correction.Action.IDENTIFY) {
            String text = correction.identity();
            long identity = text == null ? Identity.NONE : Identity.keyOf(text);
            track.label = new Track.Label(identity, Identity.needsText(identity) ? text : null);
        }
    }

    /** If the survivor has fallen silent, it carries on as the other. Otherwise it stays as it is. */
    private void merge(Track merged, Track survivor) {
        boolean carriesOn = survivor.isOverdue(clock.awakeMs()) && merged.timeMs > survivor.timeMs;
        if (survivor.label == null && !survivor.hasIdentity()) {
            survivor.label =
                    merged.label == null && !carriesOn && merged.hasIdentity() ? labelOf(merged) : merged.label;
        }
        if (carriesOn && Identities.conflict(merged, survivor)) {
            survivor.label = survivor.label == null ? labelOf(survivor) : survivor.label;
            tracks.holders.unbind(survivor);
        }
        if (carriesOn) {
            changes.mergeInto(merged, survivor, true);
        } else {
            changes.touch(survivor);
            suppress(merged, Status.MERGED, survivor.id);
        }
    }

    private void suppress(Track track, Status last, long survivor) {
        changes.closeId(track, last, survivor);
        track.status = Status.TENTATIVE;
        track.isSuppressed = true;
        track.isUnconfirmed = track.wasEverLive = track.wasEverShown = false;
        track.label = null;
        track.version = 0;
        track.birthMs = track.timeMs;
        changes.touch(track);
        edges.ghosts.announce(track);
    }

    private static Track.Label labelOf(Track track) {
        return new Track.Label(track.identity, track.identityText);
    }

    private @Nullable Track ours(Correction.Target target) {
        Track track = tracks.withId(target.id());
        return track == null || track.isGhost() ? null : track;
    }

    private int ownerOf(Correction.Target target) {
        Track ghost = tracks.withId(target.id());
        return ghost == null ? target.shard() : ghost.ghostOf;
    }

    private boolean mayGoTo(int shard, Report report) {
        return queue.hops(report) < MOST_HOPS && edges.canReach(shard);
    }
}
