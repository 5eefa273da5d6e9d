package harborwatch.tracking.corrections;

import harborwatch.model.Identity;
import harborwatch.model.Status;
import harborwatch.model.Succession;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.existence.Lifecycle;
import harborwatch.tracking.pairs.Steadiness;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Removal;
import harborwatch.tracking.track.Track;
import java.util.Objects;

/**
 * Lets a silent survivor carry on as the track that a supervisor has merged into it, in a way that can be undone. What
 * the survivor was is kept as a <i>relic</i>: a suppressed track that neither the index nor the holders of its identity
 * list, so that it takes no report and bars no track.
 */
final class Relics {
    private final Tracks tracks;
    private final Changes changes;
    private final AwakeClock clock;

    Relics(Tracks tracks, Changes changes) {
        this.tracks = tracks;
        this.changes = changes;
        clock = tracks.clock;
    }

    void carryOn(Track merged, Track survivor, Removal removal, long mergedMs) {
        Track relic = tracks.add();
        relic.removal = removal;
        copy(survivor, relic);
        relic.birthMs = mergedMs;
        relic.identity = survivor.identity;
        relic.identityText = survivor.identityText;
        tracks.labels.set(relic, survivor.label);
        changes.touch(relic);

        if (Identities.conflict(merged, survivor)) {
            tracks.labels.set(survivor, survivor.label == null ? survivor.ownLabel() : survivor.label);
            tracks.holders.unbind(survivor);
        } else if (survivor.label == null && !survivor.hasIdentity()) {
            tracks.labels.set(survivor, merged.label);
        }
        changes.mergeInto(merged, survivor, true);
    }

    /** True if the survivor's own transponder has been heard again, and is not on the object that it follows now. */
    boolean isBelied(Track relic, Track survivor) {
        Track holder = relic.hasIdentity() ? tracks.holders.first(relic.identity) : null;
        return holder != null
                && survivor.identity != relic.identity
                && holder.isLive()
                && holder.transponder.heardMs > relic.birthMs;
    }

    /**
     * Ends the survivor, whose trail is two objects'. The relic goes on with the object that it follows now. The one
     * that it followed before gets a track too, if that would still be shown.
     */
    void undo(Track relic, Track survivor) {
        boolean ownsIdentity = survivor.identity != relic.identity;
        Track.Label heard = ownsIdentity ? survivor.ownLabel() : new Track.Label(Identity.NONE, null);
        boolean wasLent = Objects.equals(survivor.label, relic.label == null ? relic.ownLabel() : relic.label);
        Track.Label own = survivor.ownLabel();
        tracks.holders.unbind(survivor);
        if (isStillExpected(relic)) {
            Track former = tracks.add();
            copy(relic, former);
            tracks.holders.bind(former, relic.identity, relic.identityText);
            tracks.labels.set(former, relic.label);
            former.heardAwakeMs = clock.awakeMs() - (clock.nowMs() - former.timeMs);
            former.status = Status.LIVE;
            former.wasEverLive = true;
            Steadiness.resume(former, former.heardAwakeMs - (former.timeMs - former.transponder.heardMs));
            changes.touch(former);
            tracks.index.follow(former);
        }
        relic.removal = null;
        relic.identity = Identity.NONE;
        relic.identityText = null;
        copy(survivor, relic);
        tracks.detections.copy(survivor, relic);
        tracks.holders.bind(relic, heard.identity(), heard.text());
        tracks.labels.set(relic, wasLent ? null : survivor.label);
        changes.passDistress(survivor, relic);
        changes.touch(relic);
        changes.successions.add(new Succession(survivor.id, relic.id));
        // A search goes by a track's last row.
        tracks.holders.bind(survivor, own.identity(), own.text());
        changes.finish(survivor, Status.ENDED, 0);
        tracks.index.follow(relic);
    }

    private boolean isStillExpected(Track relic) {
        return clock.nowMs() - relic.timeMs < Lifecycle.longestShownQuietMs(relic)
                && relic.hasIdentity()
                && tracks.holders.first(relic.identity) == null;
    }

    private void copy(Track from, Track to) {
        to.begin(from.timeMs, from.heardAwakeMs);
        tracks.filters.copy(from, to);
        tracks.rota.enter(to);
        to.kind = from.kind;
        to.height = from.height == null ? null : from.height.copy();
        to.hits = from.hits;
        to.score = from.score;
        to.lastErrorM = from.lastErrorM;
        to.usualGapMs = from.usualGapMs;
        to.transponder.firstMs = to.transponder.heardMs = from.transponder.heardMs;
        to.transponder.intervalS = from.transponder.intervalS;
        to.transponder.fix = from.transponder.fix;
        to.doubts.vouchedUntilAwakeMs = from.doubts.vouchedUntilAwakeMs;
    }
}
