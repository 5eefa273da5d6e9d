package harborwatch.tracking.corrections;

import harborwatch.model.Correction;
import harborwatch.model.Identity;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.tracking.Tracking;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.association.Births;
import harborwatch.tracking.edges.Edges;
import harborwatch.tracking.evidence.Blindness;
import harborwatch.tracking.evidence.Score;
import harborwatch.tracking.existence.Tracing;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.pairs.Counterparts;
import harborwatch.tracking.pairs.Dormancy;
import harborwatch.tracking.pairs.Pair;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.sensor.ScanQueue;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Removal;
import harborwatch.tracking.track.Track;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Carries out supervisors' corrections. The reports that made a wrong track go on coming, so it is not simply dropped:
 * it goes on taking them under a new id, <i>suppressed</i>, for up to {@link Tracking#CORRECTION_MS}, or until that is undone.
 *
 * <p>A merge says that two tracks are one object, and never that the object is not there. So it holds only while the
 * survivor is being reported, and the two keep together.
 */
public final class Corrections {
    /** To the track's owner, on to the owner of the one that it is merged into, and once more if either has moved. */
    private static final int MOST_HOPS = 3;
    /** Another shard answers each ghost of a suppressed track with one of the survivor. */
    private static final long SURVIVOR_UNHEARD_MS = 6_000;

    private static final long FOUND_AGAIN_MS = 15_000;
    private static final double PARTED_M = 400;

    private final Tracks tracks;
    private final ScanQueue queue;
    private final Changes changes;
    private final Edges edges;
    private final Births births;
    private final AwakeClock clock;
    private final Pair pair;
    private final Relics relics;
    private final Counterparts counterparts;

    public Corrections(Tracks tracks, ScanQueue queue, Changes changes, Edges edges, Births births) {
        this.tracks = tracks;
        this.queue = queue;
        this.changes = changes;
        this.edges = edges;
        this.births = births;
        clock = tracks.clock;
        pair = new Pair(tracks);
        counterparts = new Counterparts(tracks);
        relics = new Relics(tracks, changes);
    }

    /** Call it at each review of one of our tracks. */
    public void review(Track track) {
        liftIfInDistress(track);
        Removal removal = track.removal;
        if (removal == null || track.isGhost()) {
            return;
        }
        if (edges.isBesideOneThatIsDown(track) || Dormancy.holds(track)) {
            removal.patientUntilAwakeMs = clock.awakeMs() + FOUND_AGAIN_MS;
        }
        if (hasRunOut(track)) {
            var _ = sharesAlarm(track, removal.survivorId == 0 ? null : findSurvivor(track, removal));
            lift(track);
            if (removal.survivorId == 0) {
                edges.masks.hideAgainIfCovered(track);
            }
            changes.touch(track);
        } else if (removal.survivorId != 0 && isLost(track)) {
            seekHeir(track, removal);
        } else if (removal.survivorId != 0 && !track.isOverdue(clock.awakeMs())) {
            watchSurvivor(track, removal);
        }
    }

    /** No correction hides a casualty. She takes back the name that a merge has lent, for which she goes to the survivor's shard. */
    public void liftIfInDistress(Track track) {
        Removal removal = track.removal;
        if (removal == null || !track.isInDistress()) {
            return;
        }
        Track survivor = removal.survivorId == 0 ? null : findSurvivor(track, removal);
        if (survivor != null
                && survivor.isGhost()
                && hasLentItsName(track, survivor)
                && edges.canReach(survivor.ghostOf)
                && clock.awakeMs() >= track.custody.stayAwakeMs) {
            sendAway(track, survivor.ghostOf);
        } else {
            takeBackName(track, survivor);
            show(track, survivor);
        }
    }

    private boolean isLost(Track track) {
        return !track.hasIdentity() && (Dormancy.holds(track) || Blindness.holds(track, clock.nowMs()));
    }

    /** Passes a merge on to the new track of an echo that has turned, unseen, with its survivor. */
    private void seekHeir(Track track, Removal removal) {
        Track survivor = findSurvivor(track, removal);
        // Its survivor can only be sought once it has been found itself.
        removal.checkedAwakeMs = Long.MIN_VALUE;
        Track heir = survivor == null || !survivor.isLive() ? null : counterparts.heirOf(track, removal, survivor);
        if (survivor != null && heir != null) {
            var _ = suppress(heir, Status.MERGED, survivor.id);
            heir.removal = removal;
            heir.birthMs = track.birthMs;
            changes.finish(track, Status.MERGED, heir.id);
        }
    }

    /** Call it in place of any other review. */
    public void reviewRelic(Track relic) {
        Removal removal = Objects.requireNonNull(relic.removal);
        Track survivor = findSurvivor(relic, removal);
        if (hasRunOut(relic) || (survivor == null && isSurvivorGone(removal))) {
            changes.finish(relic, Status.ENDED, 0);
        } else if (survivor != null && !survivor.isGhost() && relics.isBelied(relic, survivor)) {
            undo(relic, survivor);
        } else {
            tracks.timers.wake(relic);
            edges.ghosts.renew(relic, Tuning.REVIEW_MS);
        }
    }

    /** A suppressed track is born at the time of the order, however old its last report was. */
    private boolean hasRunOut(Track track) {
        return clock.nowMs() - track.birthMs >= Tracking.CORRECTION_MS;
    }

    /** Follows it through further merges, and from shard to shard. */
    private @Nullable Track findSurvivor(Track track, Removal removal) {
        var known = new Correction.Target(removal.survivorId, removal.survivorShard);
        Correction.Target found = tracks.heirs.follow(known, edges.self());
        Track survivor = found.id() == track.id ? null : tracks.withId(found.id());
        if (!found.equals(known)) {
            removal.survivorId = found.id();
            removal.survivorShard = found.shard();
            changes.touch(track);
        }
        if (survivor != null
                || removal.checkedAwakeMs == Long.MIN_VALUE
                || (found.shard() != edges.self() && !edges.canReach(found.shard()))) {
            removal.checkedAwakeMs = clock.awakeMs();
        }
        return survivor;
    }

    /** Even one of ours may just have been handed over, before a takeover. */
    private boolean isSurvivorGone(Removal removal) {
        return clock.awakeMs() - removal.checkedAwakeMs > SURVIVOR_UNHEARD_MS;
    }

    private void watchSurvivor(Track track, Removal removal) {
        Track survivor = findSurvivor(track, removal);
        if (survivor == null) {
            if (isSurvivorGone(removal)) {
                seekSurvivor(track, removal);
            }
        } else if (isSilent(survivor) && track.timeMs > survivor.timeMs) {
            if (!mayBeFoundAgain(track, removal, survivor)) {
                outlive(track, removal, survivor);
            }
        } else if (partedM(track, removal, survivor) > PARTED_M) {
            restore(track, survivor);
        }
    }

    /** A fault silences a survivor too. It must not then carry on as the other, while its own object is found beside that. */
    private boolean mayBeFoundAgain(Track track, Removal removal, Track survivor) {
        if (removal.patientUntilAwakeMs == 0 && survivor.downtimeBy(clock) > Tuning.OUTAGE_MS) {
            removal.patientUntilAwakeMs = clock.awakeMs() + FOUND_AGAIN_MS;
        }
        return clock.awakeMs() < removal.patientUntilAwakeMs
                || (removal.patientUntilAwakeMs != 0 && passesTo(heirOf(survivor, track, removal), track, removal));
    }

    private void seekSurvivor(Track track, Removal removal) {
        if (!passesTo(counterparts.survivorOf(track, removal), track, removal)) {
            restore(track, null);
        }
    }

    private @Nullable Track heirOf(Track survivor, Track track, Removal removal) {
        Track namesake = tracks.holders.namesake(survivor);
        boolean carriesItOn = namesake != null && namesake.isLive() && namesake.birthMs > survivor.timeMs;
        return carriesItOn ? namesake : counterparts.survivorOf(track, removal);
    }

    private boolean passesTo(@Nullable Track heir, Track track, Removal removal) {
        if (heir == null || heir.id == removal.survivorId) {
            return false;
        }
        removal.survivorId = heir.id;
        removal.survivorShard = heir.isGhost() ? heir.ghostOf : edges.self();
        changes.touch(track);
        return true;
    }

    private double partedM(Track track, Removal removal, Track survivor) {
        Measurement gap = pair.of(survivor, track).gap;
        return removal.partedM(gap.east, gap.north);
    }

    /** For a suppressed track that is still reported, while its survivor is not. */
    private void outlive(Track track, Removal removal, Track survivor) {
        Removal next = survivor.removal;
        if (next != null && next.survivorId != 0) {
            track.removal = new Removal(removal.removedId, next.survivorId, next.survivorShard, false);
            track.removal.label = removal.label;
            changes.touch(track);
        } else if (next != null || survivor.isInDistress()) {
            restore(track, survivor);
        } else if (survivor.isGhost()) {
            if (edges.canReach(survivor.ghostOf)) {
                sendAway(track, survivor.ghostOf);
            }
        } else {
            lift(track);
            carryOn(track, survivor, removal.removedId, track.birthMs);
        }
    }

    private boolean isSilent(Track track) {
        if (track.isSuppressed()) {
            return clock.nowMs() - track.timeMs > track.overdueMs() + SURVIVOR_UNHEARD_MS;
        }
        return ((track.flags & TrackRows.FLAG_COASTING) != 0 || !track.isLive()) && !isVouchedFor(track);
    }

    private boolean isVouchedFor(Track track) {
        return clock.awakeMs() < track.doubts.vouchedUntilAwakeMs && track.isOnScreen();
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
                        : tracks.heirs.follow(
                                new Correction.Target(removal.survivorId, removal.survivorShard), edges.self());
            case END, IDENTIFY, RESET_IDENTITY -> Correction.Target.NONE;
        };
        Track survivor = ours(other);
        if (other.id() != 0 && survivor == null && mayGoTo(ownerOf(other), report)) {
            sendAway(track, ownerOf(other));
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
                    undo(track, survivor);
                }
            }
            case IDENTIFY -> {
                String text = correction.identity();
                long identity = text == null ? Identity.NONE : Identity.keyOf(text);
                tracks.labels.set(track, new Track.Label(identity, Identity.needsText(identity) ? text : null));
            }
            case RESET_IDENTITY -> tracks.labels.set(track, null);
        }
    }

    /** No ghost comes back from a distant shard, so the tracks that were merged into this one are told where it goes. */
    private void sendAway(Track track, int shard) {
        tracks.forEach(watcher -> {
            if (watcher.removal != null && watcher.removal.survivorId == track.id && !watcher.isGhost()) {
                watcher.removal.survivorShard = shard;
                changes.touch(watcher);
            }
        });
        edges.handOver(track, shard);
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
        if (carriesOn) {
            carryOn(merged, survivor, merged.id, clock.nowMs());
            return;
        }
        if (survivor.label == null && !survivor.hasIdentity()) {
            tracks.labels.set(
                    survivor, merged.label == null && merged.hasIdentity() ? merged.ownLabel() : merged.label);
        }
        changes.touch(survivor);
        var _ = partedM(merged, suppress(merged, Status.MERGED, survivor.id), survivor);
    }

    private void carryOn(Track merged, Track survivor, long removedId, long mergedMs) {
        relics.carryOn(merged, survivor, new Removal(removedId, survivor.id, edges.self(), true), mergedMs);
    }

    private Removal suppress(Track track, Status last, long survivor) {
        var removal = new Removal(track.id, survivor, edges.self(), false);
        removal.label = track.label;
        changes.retire(track, last, survivor);
        tracks.heirs.note(removal.removedId, track.id, Track.NONE);
        track.removal = removal;
        track.birthMs = clock.nowMs();
        track.part = null;
        // It must live through silences and outages as the track that it stands for would.
        track.wasEverLive = true;
        edges.ghosts.announce(track);
        return removal;
    }

    private void undo(Track track, @Nullable Track survivor) {
        if (Dormancy.holds(track) && !sharesAlarm(track, survivor)) {
            // It does not know where its object is. Reports of that will start a track.
            takeBackName(track, survivor);
            changes.finish(track, Status.ENDED, 0);
        } else if (!track.isRelic()) {
            restore(track, survivor);
        } else if (survivor != null && !survivor.isSuppressed()) {
            relics.undo(track, survivor);
            restore(track, null);
        }
    }

    private void lift(Track track) {
        if (track.removal != null && track.removal.label != null) {
            tracks.labels.set(track, track.removal.label);
        }
        track.removal = null;
    }

    private void takeBackName(Track track, @Nullable Track survivor) {
        if (survivor != null && !survivor.isGhost() && hasLentItsName(track, survivor)) {
            tracks.labels.set(survivor, null);
            changes.touch(survivor);
        }
    }

    private static boolean hasLentItsName(Track track, Track survivor) {
        Track.Label given = track.removal == null ? null : track.removal.label;
        Track.Label lent = given == null && track.hasIdentity() ? track.ownLabel() : given;
        return lent != null && lent.equals(survivor.label);
    }

    /** Shows a suppressed track again, and takes back the name that the merge lent to the survivor. */
    private void restore(Track track, @Nullable Track survivor) {
        if (!sharesAlarm(track, survivor)) {
            takeBackName(track, survivor);
        }
        show(track, survivor);
    }

    private void show(Track track, @Nullable Track survivor) {
        if (survivor != null) {
            // The tracker must not merge at once what a supervisor has just called two.
            track.doubts.distinctUntilMs = survivor.doubts.distinctUntilMs = clock.nowMs() + Tracing.DISTINCT_MS;
        }
        lift(track);
        track.status = Status.LIVE;
        track.wasEverLive = true;
        track.score = (float) Math.max(track.score, Score.TO_SHOW);
        changes.touch(track);
        edges.ghosts.announce(track);
    }

    /**
     * As a merge ends, an alarm that came by the name that it lent may be either's. Both then have it, and the name, by
     * which it is cancelled.
     */
    private boolean sharesAlarm(Track track, @Nullable Track survivor) {
        if (survivor == null
                || !survivor.isInDistress()
                || !track.hasIdentity()
                || !survivor.isLabelled(track.identity)) {
            return false;
        }
        changes.passDistress(survivor, track);
        return true;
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
