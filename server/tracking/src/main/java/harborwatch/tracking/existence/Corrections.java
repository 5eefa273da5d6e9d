package harborwatch.tracking.existence;

import harborwatch.model.Correction;
import harborwatch.model.Identity;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.tracking.association.Births;
import harborwatch.tracking.edges.Edges;
import harborwatch.tracking.geometry.Measurement;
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
 * it goes on taking them under a new id, <i>suppressed</i>, for up to {@link #SUPPRESSED_MS}, or until that is undone.
 *
 * <p>A merge says that two tracks are one object, and never that the object is not there. So it holds only while the
 * survivor is being reported, and the two keep together.
 */
public final class Corrections {
    /** In case the supervisor was wrong. */
    private static final long SUPPRESSED_MS = 600_000;
    /** To the track's owner, on to the owner of the one that it is merged into, and once more if either has moved. */
    private static final int MOST_HOPS = 3;
    /** Another shard answers each ghost of a suppressed track with one of the survivor. */
    private static final long SURVIVOR_UNHEARD_MS = 6_000;

    private static final double PARTED_M = 400;

    private final Tracks tracks;
    private final ScanQueue queue;
    private final Changes changes;
    private final Edges edges;
    private final Births births;
    private final AwakeClock clock;
    private final Pair pair;

    public Corrections(Tracks tracks, ScanQueue queue, Changes changes, Edges edges, Births births, AwakeClock clock) {
        this.tracks = tracks;
        this.queue = queue;
        this.changes = changes;
        this.edges = edges;
        this.births = births;
        this.clock = clock;
        pair = new Pair(tracks);
    }

    /** Call it at each review of one of our tracks. */
    public void review(Track track) {
        Removal removal = track.removal;
        if (removal == null) {
            return;
        }
        if (track.spanMs() >= SUPPRESSED_MS) {
            track.removal = null;
            changes.touch(track);
        } else if (removal.survivorId != 0 && !track.isOverdue(clock.awakeMs())) {
            watchSurvivor(track, removal);
        }
    }

    private void watchSurvivor(Track track, Removal removal) {
        Track survivor = tracks.withId(removal.survivorId);
        boolean isElsewhere = removal.survivorShard != edges.self();
        if (survivor != null
                || removal.checkedAwakeMs == Long.MIN_VALUE
                || (isElsewhere && !edges.canReach(removal.survivorShard))) {
            removal.checkedAwakeMs = clock.awakeMs();
        }
        if (survivor == null) {
            if (!isElsewhere || clock.awakeMs() - removal.checkedAwakeMs > SURVIVOR_UNHEARD_MS) {
                restore(track, null);
            }
            return;
        }
        removal.survivorShard = survivor.isGhost() ? survivor.ghostOf : edges.self();
        if (isSilent(survivor) && track.timeMs > survivor.timeMs) {
            track.removal = null;
            if (survivor.isInDistress()) {
                restore(track, survivor);
            } else if (survivor.isGhost()) {
                edges.sendToMerge(track, survivor);
            } else {
                carryOn(track, survivor);
            }
            return;
        }
        Measurement gap = pair.of(survivor, track).gap;
        if (Double.isNaN(removal.eastM)) {
            removal.eastM = gap.east;
            removal.northM = gap.north;
        }
        if (Math.hypot(gap.east - removal.eastM, gap.north - removal.northM) > PARTED_M) {
            restore(track, survivor);
        }
    }

    private boolean isSilent(Track track) {
        return ((track.flags & TrackRows.FLAG_COASTING) != 0 || !track.isLive()) && !isVouchedFor(track);
    }

    private boolean isVouchedFor(Track track) {
        return clock.awakeMs() < track.vouchedUntilAwakeMs && track.isOnScreen();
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
        Removal removal = track.removal;
        boolean removes = removal == null && !track.isInDistress();
        Correction.Target other = switch (correction.action()) {
            case MERGE -> removes ? correction.into() : Correction.Target.NONE;
            case UNDO ->
                removal == null
                        ? Correction.Target.NONE
                        : new Correction.Target(removal.survivorId, removal.survivorShard);
            case END, IDENTIFY -> Correction.Target.NONE;
        };
        Track survivor = ours(other);
        if (other.id() != 0 && survivor == null && mayGoTo(ownerOf(other), report)) {
            edges.handOver(track, ownerOf(other));
            edges.forward(report, ownerOf(other));
            return;
        }
        changes.apply(track, report);
        switch (correction.action()) {
            case MERGE -> {
                if (survivor != null && survivor != track && !survivor.isWithheld()) {
                    merge(track, survivor);
                }
            }
            case END -> {
                if (removes) {
                    suppress(track, Status.ENDED, 0);
                }
            }
            case UNDO -> {
                if (removal != null) {
                    restore(track, survivor);
                }
            }
            case IDENTIFY -> {
                String text = correction.identity();
                long identity = text == null ? Identity.NONE : Identity.keyOf(text);
                track.label = new Track.Label(identity, Identity.needsText(identity) ? text : null);
            }
        }
    }

    /** If the survivor has fallen silent, it carries on as the other, unless that would move an alarm. */
    private void merge(Track merged, Track survivor) {
        if (survivor.isInDistress() && isSilent(survivor)) {
            return;
        }
        boolean carriesOn = !survivor.isInDistress()
                && survivor.isOverdue(clock.awakeMs())
                && !isVouchedFor(survivor)
                && merged.timeMs > survivor.timeMs;
        if (survivor.label == null && !survivor.hasIdentity()) {
            survivor.label =
                    merged.label == null && !carriesOn && merged.hasIdentity() ? labelOf(merged) : merged.label;
        }
        if (carriesOn) {
            carryOn(merged, survivor);
        } else {
            changes.touch(survivor);
            suppress(merged, Status.MERGED, survivor.id);
        }
    }

    private void carryOn(Track merged, Track survivor) {
        if (Identities.conflict(merged, survivor)) {
            survivor.label = survivor.label == null ? labelOf(survivor) : survivor.label;
            tracks.holders.unbind(survivor);
        }
        changes.mergeInto(merged, survivor, true);
    }

    private void suppress(Track track, Status last, long survivor) {
        var removal = new Removal(track.id, survivor, edges.self());
        changes.retire(track, last, survivor);
        track.removal = removal;
        track.part = null;
        edges.ghosts.announce(track);
    }

    /** Shows a suppressed track again, and takes back the name that the merge lent to the survivor. */
    private void restore(Track track, @Nullable Track survivor) {
        if (survivor != null
                && !survivor.isGhost()
                && track.hasIdentity()
                && labelOf(track).equals(survivor.label)) {
            survivor.label = null;
            changes.touch(survivor);
        }
        track.removal = null;
        track.status = Status.LIVE;
        track.wasEverLive = true;
        track.score = (float) Math.max(track.score, Score.TO_SHOW);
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
