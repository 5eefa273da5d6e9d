package harborwatch.tracking.association;

import harborwatch.tracking.edges.Edges;
import harborwatch.tracking.evidence.Relays;
import harborwatch.tracking.gating.Gate;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;
import org.jspecify.annotations.Nullable;

/** Finds the track of a call or a cancellation whose identity is that track's only by a supervisor's word. */
final class CorrectedCallers {
    /** How far off a sharp call may be, besides its stated error. */
    private static final double SHARP_CALL_M = 200;

    private final Tracks tracks;
    private final Edges edges;
    private final Gate gate;

    CorrectedCallers(Tracks tracks, Edges edges) {
        this.tracks = tracks;
        this.edges = edges;
        gate = new Gate(tracks);
    }

    /** Null if a transponder's own track has a better claim. A fix with a velocity is always a transponder's. */
    @Nullable
    Track find(Report call) {
        if (!(call.signals() || call.cancels()) || call.hasVelocity()) {
            return null;
        }
        Track nearest = null;
        for (Track track : tracks.labels.tracksWith(call.identity)) {
            if (mayHaveMade(track, call) && isNearer(track, nearest, call)) {
                nearest = track;
            }
        }
        for (Track holder = tracks.holders.first(call.identity); holder != null; holder = holder.nextWithIdentity) {
            Track claimant = claimantFor(holder, call);
            if (claimant != null && isNearer(holder, nearest, call)) {
                if (claimant == holder) {
                    return null;
                }
                nearest = claimant;
            }
        }
        return nearest == null || nearest.identity == call.identity ? null : nearest;
    }

    private boolean mayHaveMade(Track track, Report call) {
        boolean isRough = call.isFarRougherThan(track.lastErrorM)
                || !call.statesError
                || (call.cancels() && track.isInDistress());
        return track.isOnScreen()
                && edges.mayTake(track, call)
                && isWithin(isRough ? Relays.CALL_M : SHARP_CALL_M, track, call);
    }

    private boolean isWithin(double offM, Track track, Report call) {
        return missM(track, call) < offM + call.reachM();
    }

    /**
     * A track that was merged away cancels its survivor's alarm. One that only a call has started leaves a cancellation
     * to the ship, and is cancelled as its namesake.
     */
    private @Nullable Track claimantFor(Track holder, Report call) {
        if (holder.removal == null) {
            return holder.isOnScreen() && !(call.cancels() && holder.isOnlyCalled) ? holder : null;
        }
        if (call.signals()) {
            return call.statesError && !call.isFarRougherThan(holder.lastErrorM) ? holder : null;
        }
        Track survivor = tracks.withId(holder.removal.survivorId);
        return survivor != null
                        && survivor.isInDistress()
                        && edges.mayTake(survivor, call)
                        && (isWithin(Relays.CALL_M, holder, call) || isWithin(Relays.CALL_M, survivor, call))
                ? survivor
                : null;
    }

    private boolean isNearer(Track track, @Nullable Track other, Report call) {
        return other == null || missM(track, call) <= missM(other, call);
    }

    /** A call without a position is put where its track was last published. */
    private double missM(Track track, Report call) {
        double fromLastM = gate.compare(track, call).length();
        return Math.min(fromLastM, gate.residual.length());
    }
}
