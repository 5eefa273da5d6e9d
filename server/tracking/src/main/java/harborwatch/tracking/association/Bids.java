package harborwatch.tracking.association;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.edges.Edges;
import harborwatch.tracking.estimation.Assignment;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.evidence.Score;
import harborwatch.tracking.gating.Gate;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.pairs.Encounters;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.TrackIndex;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/** Finds the tracks that may take each plot, and at what cost. It sorts the plots into uncontested wins and rows of the assignment. */
final class Bids {
    /** A track that needs a coarse plot gets it, unless a sharp one fits this much better. */
    private static final double COARSE_MARGIN = 2;
    /** A plot that fits this many tracks starts no more, or a stuck sensor would heap them up without end. */
    private static final int MOST_ON_ONE_SPOT = 48;

    private static final int MOST_EDGES = 8;

    /** A craft that has given no echo gets only a plot that would else begin a track. */
    private static final double LAST_RESORT_MARGIN = 0.1;
    /** A plot is searched for further off only if no track that is at ease lies this near. */
    private static final double NEAR_SIGMAS = 3.2;
    /** A plot that fits worse than this may be a false one, beside the track's own. */
    private static final double UNCONTESTED_SQUARED = 6;
    /** In place of a column, for a track that has an uncontested plot. */
    private static final int WON = -2;
    /** A sharper plot of an aircraft seldom falls on a ship. */
    private static final double ROUGH_M = 25;
    /** The log odds against a scan being the first of its sensor to see a flight, besides those of chance. */
    private static final double STRANGER_COST = 1.5;

    private final Tracks tracks;
    private final Edges edges;
    private final Assignment assignment;
    private final Columns columns;
    private final Wins wins;
    private final Gate gate;
    private final CoarsePlots coarsePlots;
    private final IntArrayList candidates = new IntArrayList();
    private final int[] firstCandidate = new int[TrackIndex.SEARCHES_AT_ONCE + 1];
    private final double[] nearestCosts = new double[MOST_EDGES];
    private Track[] nearest = {};

    /** How many plots of the last batch needed the wider search. Where most do, it is made first. */
    private int unsettled;

    Bids(Tracks tracks, Edges edges, Assignment assignment, Columns columns, Wins wins) {
        this.tracks = tracks;
        this.edges = edges;
        this.assignment = assignment;
        this.columns = columns;
        this.wins = wins;
        gate = new Gate(tracks);
        coarsePlots = new CoarsePlots(tracks, edges);
    }

    /** A new array is in G1's young generation, where storing a reference needs no memory fence. */
    void open() {
        nearest = new Track[MOST_EDGES];
    }

    /** Each stage fetches for many plots at once, so that their waits for memory overlap. */
    void sort(List<Report> all, int from, int to, List<Report> contested) {
        boolean searchesWide = from > 0 && 4 * unsettled > 3 * TrackIndex.SEARCHES_AT_ONCE;
        unsettled = 0;
        tracks.index.nearEach(
                all, from, to, searchesWide ? Gate.SEARCH_SIGMAS : NEAR_SIGMAS, candidates, firstCandidate);
        tracks.prefetch.forGating(candidates);
        if (all.get(from).isLate()) {
            tracks.prefetch.forTrails(candidates, false);
        }
        for (int i = 0; i < to - from; i++) {
            Report plot = all.get(from + i);
            double newTrackCost = Math.min(
                    StrayCosts.asNewTrack(plot), coarsePlots.explain(plot, Tuning.GATE_SQUARED) + COARSE_MARGIN);
            int edgeCount = findNearest(plot, newTrackCost, candidates, firstCandidate[i], firstCandidate[i + 1]);
            if (edgeCount == 0 || !plot.fit.isAtEase || plot.fit.distanceSquared > NEAR_SIGMAS * NEAR_SIGMAS) {
                unsettled++;
                if (!searchesWide) {
                    IntArrayList further = gate.candidates(plot);
                    edgeCount = findNearest(plot, newTrackCost, further, 0, further.size());
                }
            } else if (searchesWide && edgeCount > 1) {
                edgeCount = keepNear(plot, edgeCount);
            }
            if (edgeCount == 1 && isUncontested(nearest[0], plot)) {
                nearest[0].column = WON;
                wins.add(nearest[0], plot);
            } else {
                contested.add(plot);
                addRow(plot, newTrackCost, edgeCount);
            }
        }
    }

    /** Sets {@link #nearest} to those of some tracks that may take a plot, and returns how many they are. */
    private int findNearest(Report plot, double newTrackCost, IntArrayList slots, int from, int to) {
        int count = 0;
        int fitting = 0;
        plot.fit.cost = Gate.NO_FIT;
        for (int i = from; i < to; i++) {
            Track track = tracks.at(slots.getInt(i));
            if (track == null || track.column == WON || Identities.addsNothingTo(track, plot)) {
                continue;
            }
            double cost = gate.cost(track, plot, Tuning.GATE_SQUARED) + Score.doubt(track);
            if (cost < newTrackCost && ++fitting >= MOST_ON_ONE_SPOT && !track.isGhost()) {
                plot.explainedBy = track;
            }
            if (cost < Gate.NO_FIT
                    && cost < (track.isFlight() ? mostCostAloft(track, plot, newTrackCost) : newTrackCost)
                    && edges.mayTake(track, plot)
                    && (mayTakeAnother(track, plot) || !tracks.detections.isTaken(track, plot))) {
                count = keepIfAmongNearest(count, track, cost);
                if (cost < plot.fit.cost) {
                    gate.keep(track, cost, plot.fit);
                }
            }
        }
        return count;
    }

    /** Drops the rivals that only the wider search finds, and returns how many tracks are left. */
    private int keepNear(Report plot, int count) {
        IntArrayList near = tracks.index.near(plot.position, plot.timeMs, plot.error, NEAR_SIGMAS);
        int kept = 0;
        for (int i = 0; i < count; i++) {
            if (nearest[i].slot == plot.fit.slot || near.contains(nearest[i].slot)) {
                nearest[kept] = nearest[i];
                nearestCosts[kept++] = nearestCosts[i];
            }
        }
        return kept;
    }

    private void addRow(Report plot, double newTrackCost, int count) {
        boolean hasFlight = false;
        for (int i = 0; i < count; i++) {
            hasFlight |= nearest[i].isFlight();
        }
        assignment.addRow(hasFlight ? StrayCosts.withoutFlight(plot, newTrackCost) : newTrackCost);
        for (int i = 0; i < count; i++) {
            boolean isBelow = hasFlight && mayLieBelow(nearest[i], plot);
            double cost = isBelow ? Math.max(nearestCosts[i], plot.chanceCost()) : nearestCosts[i];
            if (count > 1 && leavesItToANeighbour(nearest[i], count)) {
                cost = Math.max(cost, newTrackCost - LAST_RESORT_MARGIN);
            }
            assignment.addEdge(columns.numberOf(nearest[i]), cost);
        }
    }

    private boolean leavesItToANeighbour(Track track, int count) {
        for (int i = 0; i < count && track.hasIdentity() && !track.acquaintances.isEmpty(); i++) {
            if (Encounters.leavesPlotsTo(track, nearest[i])) {
                return true;
            }
        }
        return false;
    }

    /** True for a ship that a rough plot's sensor has not been seeing, so that the plot may be of an aircraft above it. */
    boolean mayLieBelow(Track ship, Report plot) {
        return plot.errorM > ROUGH_M
                && ship.wasEverLive
                && !ship.isFlying()
                && tracks.detections.isStranger(ship, plot);
    }

    private boolean isUncontested(Track track, Report plot) {
        return track.isAtEase
                && track.column == Track.NONE
                && track.isLive()
                && !track.isGhost()
                && !track.isInDistress()
                && plot.clutter == null
                && plot.fit.distanceSquared < UNCONTESTED_SQUARED
                && !mayLieBelow(track, plot);
    }

    /**
     * Radars that watch the sea never see most flights, and would each put a false plot in their gates. The sharper that
     * is, the further it leads a flight off. Call it with the two in the gate.
     */
    private double mostCostAloft(Track flight, Report plot, double newTrackCost) {
        if (!flight.wasEverLive || !tracks.detections.isStranger(flight, plot)) {
            return StrayCosts.withoutFlight(plot, newTrackCost);
        }
        double scans = Math.max(1, flight.usualGapMs * plot.sensor.rhythm.scansPerMs());
        double sharpness = gate.residual.cost(0) - plot.costAt(0);
        return plot.chanceCost() - STRANGER_COST - Numbers.roughLog(scans) - sharpness;
    }

    private int keepIfAmongNearest(int count, Track track, double cost) {
        int place = count;
        if (count == MOST_EDGES) {
            place = Numbers.indexOfLargest(nearestCosts);
            if (cost >= nearestCosts[place]) {
                return count;
            }
        }
        nearest[place] = track;
        nearestCosts[place] = cost;
        return Math.max(count, place + 1);
    }

    /** In rain, a track may have had a false plot from one piece of a scan before its own comes with the next. */
    static boolean mayTakeAnother(Track track, Report plot) {
        return plot.isInDenseClutter() && track.isLive() && !plot.isLate();
    }
}
