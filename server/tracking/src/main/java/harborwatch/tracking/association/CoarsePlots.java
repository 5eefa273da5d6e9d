package harborwatch.tracking.association;

import harborwatch.tracking.edges.Edges;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.gating.Gate;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * A coarse plot cannot say which of several sharp tracks it is of, nor improve one. So it is no evidence for or against
 * them, and is only put down to the likeliest. It starts or feeds a track where no sharp one explains it.
 */
final class CoarsePlots {
    private static final int RINGS = 3;
    private static final int PROBES_PER_RING = 6;
    /** One search of the index covers the gate of a sharper plot. */
    private static final double PROBED_M = 600;

    private final Tracks tracks;
    private final Edges edges;
    private final Gate gate;
    private final Position probe = new Position();
    private double leastCost;

    CoarsePlots(Tracks tracks, Edges edges) {
        this.tracks = tracks;
        this.edges = edges;
        gate = new Gate(tracks);
    }

    /** Sets {@link Report#explainedBy}, and returns the cost of that. */
    double explain(Report plot, double gateSquared) {
        leastCost = Gate.NO_FIT;
        plot.explainedBy = null;
        if (!plot.isCoarse()) {
            return leastCost;
        }
        consider(plot, gate.candidates(plot), gateSquared);
        for (int ring = 1; ring <= RINGS && plot.errorM > PROBED_M; ring++) {
            for (int i = 0; i < ring * PROBES_PER_RING && plot.explainedBy == null; i++) {
                double degrees = 360.0 * i / (ring * PROBES_PER_RING);
                double radiusM = ring * plot.errorM;
                probe.set(plot.position.latE7, plot.position.lonE7)
                        .move(radiusM * Numbers.sineOfDegrees(degrees), radiusM * Numbers.cosineOfDegrees(degrees));
                consider(plot, tracks.index.near(probe, plot.timeMs, plot.error, 1), gateSquared);
            }
        }
        return leastCost;
    }

    private void consider(Report plot, IntArrayList slots, double gateSquared) {
        for (int i = 0; i < slots.size(); i++) {
            Track track = tracks.at(slots.getInt(i));
            if (track != null
                    && track.wasEverLive
                    && Identities.addsNothingTo(track, plot)
                    && edges.mayTake(track, plot)) {
                double cost = gate.cost(track, plot, gateSquared);
                if (cost < leastCost) {
                    leastCost = cost;
                    plot.explainedBy = track;
                }
            }
        }
    }
}
