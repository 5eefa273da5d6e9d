package harborwatch.tracking.association;

import harborwatch.model.Correction.Target;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.edges.Edges;
import harborwatch.tracking.existence.Casualties;
import harborwatch.tracking.existence.Company;
import harborwatch.tracking.existence.Score;
import harborwatch.tracking.filtering.Updater;
import harborwatch.tracking.gating.Gate;
import harborwatch.tracking.gating.TrackIndex;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.identity.FixAssociator;
import harborwatch.tracking.identity.NamelessRelays;
import harborwatch.tracking.sensor.Aligner;
import harborwatch.tracking.sensor.Calibration;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.Changes;
import harborwatch.tracking.state.Track;
import harborwatch.tracking.state.Tracks;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which track each report of one scan belongs to. A plot that fits one settled track, and no other, goes
 * straight to it. The rest are assigned jointly, at most one to a track. A report with an identity goes to the {@link FixAssociator}.
 */
public final class Associator {
    private static final double NEW_TRACK_COST = 12.5;
    private static final double CLUTTER_MARGIN = 0.7;
    /** By the time that a late plot comes, its object most likely has a track. */
    private static final double LATE_BIRTH_COST = 20;

    /** The log odds that a scan detects an object. */
    private static final double HEAVY_CLUTTER_MARGIN = 2.5;
    /** How often a track's best plot is not its own, because its object was missed or lay further off. */
    private static final double WRONG_PLOT_ODDS = 1;

    /** A track that needs a coarse plot gets it, unless a sharp one fits this much better. */
    private static final double COARSE_MARGIN = 2;

    private static final double GOOD_FIT_SQUARED = 8;
    private static final int REPORTS_AT_ONCE = TrackIndex.SEARCHES_AT_ONCE;
    /** A plot that fits this many tracks starts no more, or a stuck sensor would heap them up without end. */
    private static final int MOST_ON_ONE_SPOT = 48;

    private static final int MOST_EDGES = 8;
    /** A plot this close to a track shows that the sensor covers the track. */
    private static final double COVER_MARGIN = 2.5;

    /** One still neighbour does not make an anchorage. */
    private static final double OPEN_WATER_RIVALS = 0.55;

    private static final int LONGEST_CHAIN = 5;
    private static final double SPARED_MISS_SHARE = 0.7;
    private static final double LEAST_CERTAINTY = 0.33;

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
    private final Changes changes;
    private final Edges edges;
    private final Updater updater;
    private final Births births;
    private final Calibration calibration;
    private final Aligner aligner;
    private final Gate gate;
    private final CoarsePlots coarsePlots;
    private final FixAssociator fixes;
    private final Recovery recovery;
    private final Columns columns;
    private final Straddles straddles;
    private final Wins wins;
    private final Copies copies;
    private final NamelessRelays relays;
    private final LongFunction<@Nullable Track> heirs = this::heirOf;
    private final Contest contest = new Contest();
    private final Assignment assignment = new Assignment();
    private final IntArrayList strays = new IntArrayList();
    private final double[] nearestCosts = new double[MOST_EDGES];
    private final IntArrayList contested = new IntArrayList();
    private final IntArrayList candidates = new IntArrayList();
    private final int[] firstCandidate = new int[REPORTS_AT_ONCE + 1];
    private List<Report> plots = List.of();
    private Track[] nearest = {};
    private double[] worth = new double[0];

    public Associator(
            Tracks tracks, Changes changes, Edges edges, Updater updater, Births births, Calibration calibration) {
        this.calibration = calibration;
        this.tracks = tracks;
        this.changes = changes;
        this.edges = edges;
        this.updater = updater;
        this.births = births;
        aligner = new Aligner(tracks, changes);
        gate = new Gate(tracks);
        relays = tracks.relays.nameless;
        columns = new Columns(tracks.filters);
        wins = new Wins(tracks);
        copies = new Copies(tracks.clock);
        recovery = new Recovery(tracks);
        straddles = new Straddles(tracks, assignment, columns);
        coarsePlots = new CoarsePlots(tracks, edges);
        fixes = new FixAssociator(tracks, changes, edges, updater, births);
    }

    public void associate(List<Report> scan) {
        // New lists are in G1's young generation, where storing a reference needs no memory fence.
        var all = new ArrayList<Report>(scan.size());
        plots = new ArrayList<>();
        nearest = new Track[MOST_EDGES];
        wins.open(scan.size());
        for (int from = 0; from < scan.size(); from += REPORTS_AT_ONCE) {
            takeFixes(scan, from, Math.min(from + REPORTS_AT_ONCE, scan.size()), all);
        }
        if (scan.getFirst().sensor.bearings.isTurned()) {
            all.removeIf(edges::sendsToItsCell);
        }
        List<Report> repeated = takeOutCopies(all);
        assignment.clear();
        columns.open(all.size());
        for (int from = 0; from < all.size(); from += REPORTS_AT_ONCE) {
            gatePlots(all, from, Math.min(from + REPORTS_AT_ONCE, all.size()));
            applyUncontested();
        }
        if (!plots.isEmpty()) {
            assignPlots();
        }
        for (Report plot : all) {
            copies.settle(plot);
            relays.remember(plot);
        }
        if (!all.isEmpty()) {
            aligner.learn(all);
        }
        if (!repeated.isEmpty()) {
            repeated.forEach(this::listCopy);
            changes.writeRows();
        }
    }

    /** Leaves the first receptions among some plots, and returns the rest. */
    private List<Report> takeOutCopies(List<Report> all) {
        copies.age();
        var repeated = new ArrayList<Report>(0);
        all.removeIf(plot -> isCopy(plot) && repeated.add(plot));
        return repeated;
    }

    private boolean isCopy(Report plot) {
        if (relays.firstTaker(plot, heirs) != null) {
            return true;
        }
        long id = copies.hear(plot);
        // One that we sent on can come back.
        return id != Copies.NO_COPY && (id == Copies.UNDECIDED || !edges.wasForwarded(plot) || isOurs(id));
    }

    private @Nullable Track heirOf(long id) {
        return tracks.withId(
                tracks.heirs.follow(new Target(id, edges.self()), edges.self()).id());
    }

    private boolean isOurs(long id) {
        Track track = tracks.withId(id);
        return track != null && !track.isGhost();
    }

    /** A copy is listed with its first reception, and is evidence of nothing. */
    private void listCopy(Report copy) {
        Track relayed = relays.firstTaker(copy, heirs);
        Track track = relayed == null ? heirOf(copies.hear(copy)) : relayed;
        // A ghost's owner may not have heard the first reception of a relay's message, and would take it for news.
        if (track != null && edges.mayTake(track, copy) && (relayed == null || !track.isGhost())) {
            updater.list(track, copy);
        } else {
            var _ = births.startAndEnd(copy);
        }
    }

    /** Applies the fixes among some reports, and sets the plots aside. */
    private void takeFixes(List<Report> scan, int from, int to, List<Report> aside) {
        int before = aside.size();
        for (int i = from; i < to; i++) {
            Report report = scan.get(i);
            Track holder = report.hasIdentity() ? tracks.holders.first(report.identity) : null;
            if (holder != null) {
                wins.add(holder, report);
            } else if (!report.hasIdentity()) {
                aside.add(report);
            }
        }
        if (aside.size() - before == to - from) {
            return;
        }
        wins.fetch();
        wins.clear();
        for (int i = from; i < to; i++) {
            Report report = scan.get(i);
            if (report.hasIdentity()) {
                fixes.associate(report, newTrackCost(report));
            }
        }
        changes.writeRows();
    }

    private void assignPlots() {
        assignment.solve(columns.size());
        learnOfSensor();
        plots.forEach(Report::findClutter);
        weighTracks();
        strays.clear();
        for (Straddles.Straddle both : straddles.find(plots)) {
            if (both.middle() != null) {
                updater.apply(both.track(), both.middle(), contest.unopposed(Straddles.EVIDENCE));
            }
            updater.list(both.track(), both.spare());
        }
        for (int from = 0; from < plots.size(); from += REPORTS_AT_ONCE) {
            applyRows(from, Math.min(from + REPORTS_AT_ONCE, plots.size()));
        }
        // These come last, so that it is known which tracks the scan has missed.
        for (int i = 0; i < strays.size(); i++) {
            countRivals(strays.getInt(i));
            applyStray(plots.get(strays.getInt(i)));
        }
        changes.writeRows();
        columns.close();
    }

    private void applyRows(int from, int to) {
        for (int row = from; row < to; row++) {
            Track winner = winner(row);
            if (winner != null) {
                wins.add(winner, plots.get(row));
            }
        }
        wins.fetch();
        wins.clear();
        for (int row = from; row < to; row++) {
            applyRow(row);
        }
        changes.writeRows();
    }

    /** A plot that fits one settled track, and no other, needs no assignment. */
    private void applyUncontested() {
        wins.fetch();
        for (int i = 0; i < wins.size(); i++) {
            Track track = wins.track(i);
            Report plot = wins.report(i);
            track.column = Track.NONE;
            learnOfSensor(plot, true, true);
            tracks.census.note(plot, track);
            contest.unopposed(asClutter(plot, track) - plot.fit.cost + Score.doubt(track));
            if (edges.wasForwarded(plot)) {
                contest.allowForForwarding();
            }
            updater.apply(track, plot, contest);
        }
        wins.clear();
        changes.writeRows();
    }

    private @Nullable Track winner(int row) {
        int chosen = assignment.chosenEdge(row);
        return chosen == Assignment.NONE ? null : columns.track(assignment.column(chosen));
    }

    private void applyRow(int row) {
        Report plot = plots.get(row);
        if (plot.isFused) {
            return;
        }
        Track winner = winner(row);
        countRivals(row);
        tracks.census.note(plot, winner);
        Track below = winner == null ? plot.explainedBy : winner;
        if (below != null
                && (winner == null ? plot.isCoarse() : mayLieBelow(winner, plot))
                && births.startsFlight(plot, contest)) {
            return;
        }
        if (winner != null) {
            int chosen = winner.isInDistress() ? sparingTheCasualty(row, winner) : assignment.chosenEdge(row);
            Track taker = columns.track(assignment.column(chosen));
            if (taker == winner && Company.isMissing(winner, plot, tracks) && !hasServedRival(row)) {
                strays.add(row);
            } else if (assignment.cost(chosen) > assignment.cost(assignment.chosenEdge(row)) + COVER_MARGIN) {
                // It is more likely the casualty's after all, and would drag the neighbour off. So it moves neither.
                updater.list(taker, plot);
            } else {
                applyChoice(row, chosen, taker);
            }
        } else if (plot.explainedBy != null) {
            updater.list(plot.explainedBy, plot);
        } else {
            strays.add(row);
        }
    }

    /** Where two objects give one plot, the casualty may have sunk. Returns the edge that is to have it. */
    private int sparingTheCasualty(int row, Track casualty) {
        Report plot = plots.get(row);
        for (int edge = assignment.firstEdge(row); edge < assignment.firstEdge(row + 1); edge++) {
            Track neighbour = columns.track(assignment.column(edge));
            if (!assignment.isTaken(assignment.column(edge))
                    && !tracks.detections.isTaken(neighbour, plot)
                    && Casualties.yieldsPlot(casualty, plot, neighbour)) {
                return edge;
            }
        }
        return assignment.chosenEdge(row);
    }

    /** True if the scan has another plot, for a track that could have had this one. */
    private boolean hasServedRival(int row) {
        return IntStream.range(assignment.firstEdge(row), assignment.firstEdge(row + 1))
                .anyMatch(edge -> edge != assignment.chosenEdge(row) && assignment.isTaken(assignment.column(edge)));
    }

    private void applyStray(Report plot) {
        Track lost = recovery.find(plot);
        if (lost == null) {
            births.start(plot, contest);
        } else {
            updater.apply(lost, plot, contest.unopposed(Recovery.EVIDENCE));
        }
    }

    private void learnOfSensor() {
        for (int row = 0; row < plots.size(); row++) {
            Report plot = plots.get(row);
            int chosen = assignment.chosenEdge(row);
            boolean isTaken = chosen != Assignment.NONE;
            learnOfSensor(
                    plot,
                    isTaken && columns.isLive(assignment.column(chosen)),
                    isTaken
                            && columns.wasEverLive(assignment.column(chosen))
                            && assignment.cost(chosen) < plot.costAt(GOOD_FIT_SQUARED));
        }
    }

    private void learnOfSensor(Report plot, boolean isOfLiveTrack, boolean fitsWell) {
        tracks.radarCover.notePlot(plot);
        if (!plot.isCoarse() && !plot.isLate()) {
            plot.sensor.clutterMap.count(plot, isOfLiveTrack);
        }
        calibration.watchForJump(plot, fitsWell);
    }

    /** Each stage fetches for many plots at once, so that their waits for memory overlap. */
    private void gatePlots(List<Report> all, int from, int to) {
        tracks.index.nearEach(all, from, to, NEAR_SIGMAS, candidates, firstCandidate);
        tracks.prefetch.forGating(candidates);
        if (all.get(from).isLate()) {
            tracks.prefetch.forTrails(candidates, false);
        }
        for (int i = 0; i < to - from; i++) {
            Report plot = all.get(from + i);
            double newTrackCost =
                    Math.min(newTrackCost(plot), coarsePlots.explain(plot, Tuning.GATE_SQUARED) + COARSE_MARGIN);
            int edgeCount = findNearest(plot, newTrackCost, candidates, firstCandidate[i], firstCandidate[i + 1]);
            if (edgeCount == 0 || !plot.fit.isAtEase || plot.fit.distanceSquared > NEAR_SIGMAS * NEAR_SIGMAS) {
                IntArrayList further = gate.candidates(plot);
                edgeCount = findNearest(plot, newTrackCost, further, 0, further.size());
            }
            if (edgeCount == 1 && isUncontested(nearest[0], plot)) {
                nearest[0].column = WON;
                wins.add(nearest[0], plot);
            } else {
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
            if (track == null || track.column == WON || plot.addsNothingTo(track)) {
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

    private void addRow(Report plot, double newTrackCost, int count) {
        plots.add(plot);
        boolean hasFlight = false;
        for (int i = 0; i < count; i++) {
            hasFlight |= nearest[i].isFlight();
        }
        assignment.addRow(hasFlight ? costWithoutFlight(plot, newTrackCost) : newTrackCost);
        for (int i = 0; i < count; i++) {
            boolean isBelow = hasFlight && mayLieBelow(nearest[i], plot);
            assignment.addEdge(
                    columns.numberOf(nearest[i]),
                    isBelow ? Math.max(nearestCosts[i], plot.chanceCost()) : nearestCosts[i]);
        }
    }

    /** True for a ship that a rough plot's sensor has not been seeing, so that the plot may be of an aircraft above it. */
    private boolean mayLieBelow(Track ship, Report plot) {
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

    private static double asClutter(Report plot, Track track) {
        if (track.isFlight()) {
            return plot.isCoarse() ? plot.chanceCost() : Math.max(plot.clutterCost(), plot.chanceCost());
        }
        return Math.max(plot.clutterCost(), plot.isInHeavyClutter() ? 0 : plot.costAt(GOOD_FIT_SQUARED));
    }

    /**
     * Radars that watch the sea never see most flights, and would each put a false plot in their gates. The sharper that
     * is, the further it leads a flight off. Call it with the two in the gate.
     */
    private double mostCostAloft(Track flight, Report plot, double newTrackCost) {
        if (!flight.wasEverLive || !tracks.detections.isStranger(flight, plot)) {
            return costWithoutFlight(plot, newTrackCost);
        }
        double scans = Math.max(1, flight.usualGapMs * plot.sensor.rhythm.scansPerMs());
        double sharpness = gate.residual.cost(0) - plot.costAt(0);
        return plot.chanceCost() - STRANGER_COST - Numbers.roughLog(scans) - sharpness;
    }

    /** A flight's gate is too wide for a patch to tell how seldom chance, or a ship below, puts a plot in it. */
    private static double costWithoutFlight(Report plot, double newTrackCost) {
        return Math.max(newTrackCost, plot.chanceCost() + CLUTTER_MARGIN);
    }

    /** However vague a report is, one that lies on a track must cost less there than as a new track. */
    private double newTrackCost(Report report) {
        if (report.isInHeavyClutter()) {
            return report.clutterCost() + HEAVY_CLUTTER_MARGIN;
        }
        double inThisClutter = Math.max(NEW_TRACK_COST, CLUTTER_MARGIN - Numbers.roughLog(report.clutterPerM2()));
        return Math.max(
                report.isLate() && !report.hasIdentity() ? LATE_BIRTH_COST : inThisClutter,
                report.costAt(Tuning.GATE_SQUARED / 2));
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

    /**
     * Finds what the scan would lose without each track. Its plot would then be clutter, or go to a neighbour, whose
     * own plot would move on in turn, until one reached a track that this scan missed. So a second track on one
     * object, or a spare one in a crowd, loses score even by the plots that it wins.
     */
    private void weighTracks() {
        if (worth.length < columns.size()) {
            worth = new double[2 * columns.size()];
        }
        Arrays.fill(worth, 0, columns.size(), -plots.getFirst().sensor.rhythm.missWeight() * SPARED_MISS_SHARE);
        contested.clear();
        for (int row = 0; row < plots.size(); row++) {
            int chosen = assignment.chosenEdge(row);
            if (chosen != Assignment.NONE) {
                worth[assignment.column(chosen)] =
                        asClutter(plots.get(row), columns.track(assignment.column(chosen))) - assignment.cost(chosen);
                if (assignment.firstEdge(row + 1) - assignment.firstEdge(row) > 1) {
                    contested.add(row);
                }
            }
        }
        boolean changed = true;
        for (int pass = 0; pass < LONGEST_CHAIN && changed; pass++) {
            changed = false;
            for (int i = 0; i < contested.size(); i++) {
                int row = contested.getInt(i);
                int chosen = assignment.chosenEdge(row);
                int column = assignment.column(chosen);
                for (int edge = assignment.firstEdge(row); edge < assignment.firstEdge(row + 1); edge++) {
                    double without = assignment.cost(edge) + worth[assignment.column(edge)] - assignment.cost(chosen);
                    if (without < worth[column]) {
                        worth[column] = without;
                        changed = true;
                    }
                }
            }
        }
    }

    private void countRivals(int row) {
        int rivals = 0;
        int shown = 0;
        double still = 0;
        for (int edge = assignment.firstEdge(row); edge < assignment.firstEdge(row + 1); edge++) {
            if (edge != assignment.chosenEdge(row)) {
                rivals++;
                if (columns.isLive(assignment.column(edge))) {
                    shown++;
                    still += columns.stillness(assignment.column(edge));
                }
            }
        }
        contest.crowding = rivals / (rivals + 1.0);
        contest.anchorage = still / (shown + OPEN_WATER_RIVALS);
    }

    private void applyChoice(int row, int chosen, Track track) {
        Report plot = plots.get(row);
        double rainPerM2 = track.isLive() ? plot.suspectedClutterPerM2() : 0;
        double odds = 1;
        for (int edge = assignment.firstEdge(row); edge < assignment.firstEdge(row + 1); edge++) {
            if (edge == chosen) {
                continue;
            }
            odds += Numbers.roughExp(assignment.fullCost(chosen) - assignment.fullCost(edge));
            if (!assignment.isTaken(assignment.column(edge))
                    && assignment.cost(edge) < assignment.cost(chosen) + COVER_MARGIN) {
                tracks.detections.recordCover(columns.track(assignment.column(edge)), plot);
            }
        }
        contest.evidence = worth[assignment.column(chosen)] + Score.doubt(track);
        contest.certainty = Math.max(1 / odds, LEAST_CERTAINTY);
        if (rainPerM2 > 0) {
            contest.certainty /= 1 + WRONG_PLOT_ODDS * rainPerM2 * Math.exp(assignment.cost(chosen));
        }
        if (edges.wasForwarded(plot)) {
            contest.allowForForwarding();
        }
        if (!track.isGhost() && mayTakeAnother(track, plot) && tracks.detections.isTaken(track, plot)) {
            updater.applyAnother(track, plot, contest);
        } else {
            updater.apply(track, plot, contest);
            boolean isUnproven =
                    (!track.wasEverLive && !track.isOnScreen()) || (track.isShownUnproven() && plot.signals());
            if (isUnproven && !track.isGhost() && track.timeMs == plot.timeMs) {
                births.noteUnshown(plot, track, contest.crowding > 0.5);
            }
        }
    }

    /** In rain, a track may have had a false plot from one piece of a scan before its own comes with the next. */
    private static boolean mayTakeAnother(Track track, Report plot) {
        return plot.isInDenseClutter() && track.isLive() && !plot.isLate();
    }
}
