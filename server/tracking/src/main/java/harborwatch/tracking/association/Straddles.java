package harborwatch.tracking.association;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.existence.Casualties;
import harborwatch.tracking.existence.Hull;
import harborwatch.tracking.existence.Room;
import harborwatch.tracking.gating.Gate;
import harborwatch.tracking.geometry.Earth;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.Track;
import harborwatch.tracking.state.Tracks;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the scans in which a long hull gave a plot at each end, and none in the middle. Either plot would throw the track
 * off its course, and the other would start a second. Together they are one plot, halfway between them.
 */
final class Straddles {
    static final double EVIDENCE = 4;

    /** In the first turn of a radar with more plots than this, every one is unclaimed. */
    private static final int BUSY_PLOTS = 24;
    /** With more tracks than this around a plot, no long hull has room there. */
    private static final int MOST_NEAR = 12;

    private static final double SHORTEST_M = 35;
    private static final double LONGEST_M = 1.6 * Hull.HALF_LONGEST_M;
    private static final double FITTING_SQUARED = 8;
    private static final double BETTER_SQUARED = 1.5;
    /** In a crowd, a plot beside a track's own is more often a newcomer's. */
    private static final double BETTER_IN_A_CROWD_SQUARED = 6;

    private static final double SLID_SHARE = 0.5;
    private static final double EVEN_SHARE = 0.35;
    private static final double BLURRED_ERRORS = 8;

    /** The two plots of one hull. The first has been moved to the middle, or is missing. */
    record Straddle(Track track, @Nullable Report middle, Report spare) {}

    private final Tracks tracks;
    private final Assignment assignment;
    private final Columns columns;
    private final Gate gate;
    private final Room room;
    private final Offset apart = new Offset();
    private final Measurement span = new Measurement();
    private final Measurement reach = new Measurement().spread(square(LONGEST_M / 2), 0, square(LONGEST_M / 2));
    private final Position end = new Position();

    Straddles(Tracks tracks, Assignment assignment, Columns columns) {
        this.tracks = tracks;
        this.assignment = assignment;
        this.columns = columns;
        gate = new Gate(tracks);
        room = new Room(tracks);
    }

    /** Call it once the scan is assigned. The plots that it returns are marked as fused, and their winners go without. */
    List<Straddle> find(List<Report> plots) {
        List<Straddle> found = List.of();
        if (plots.size() < 2
                || (plots.size() > BUSY_PLOTS && plots.getFirst().sensor.rhythm.periodMs() == 0)) {
            return found;
        }
        for (int row = 0; row < plots.size(); row++) {
            Report plot = plots.get(row);
            if (plot.isFused || isClaimed(row) || plot.clutter != null || plot.isCoarse()) {
                continue;
            }
            IntArrayList slots = tracks.index.near(plot.position, plot.timeMs, reach, 1);
            for (int i = 0; i < slots.size() && slots.size() <= MOST_NEAR && !plot.isFused; i++) {
                Track track = tracks.at(slots.getInt(i));
                if (track != null && mayHaveEndAt(track, plot, winner(row))) {
                    Straddle straddle = take(plots, row, track, found);
                    if (straddle != null) {
                        found = found.isEmpty() ? new ArrayList<>() : found;
                        found.add(straddle);
                    }
                }
            }
        }
        return found;
    }

    /** Call it with the way from the track to the row's plot in the gate. */
    private @Nullable Straddle take(List<Report> plots, int row, Track track, List<Straddle> found) {
        if (found.stream().anyMatch(one -> one.track == track)) {
            return null;
        }
        Report plot = plots.get(row);
        // The other end may come in another packet, or fall in a neighbour's cell.
        boolean isAnEnd = !hasPlot(track)
                && Hull.hasEndsApart(track, 2 * gate.residual.length(), plot.timeMs)
                && Hull.liesAlong(track, gate.residual)
                && !plot.signals();
        int mate = otherEnd(plots, row, track);
        if (mate >= 0 && fuse(track, plot, plots.get(mate))) {
            return new Straddle(track, plot, plots.get(mate));
        }
        plot.isFused = isAnEnd;
        return isAnEnd ? new Straddle(track, null, plot) : null;
    }

    private boolean hasPlot(Track track) {
        return track.column >= 0 && assignment.isTaken(track.column);
    }

    /** A track that scans often miss may itself be living on a hull's end. */
    private boolean isClaimed(int row) {
        Track winner = winner(row);
        return winner != null && isWellKnown(winner);
    }

    private static boolean isWellKnown(Track track) {
        return track.isLive() && ((track.hits >= Tuning.SETTLED_HITS && !track.isLean) || track.mooring != null);
    }

    private @Nullable Track winner(int row) {
        int chosen = assignment.chosenEdge(row);
        return chosen == Assignment.NONE ? null : columns.track(assignment.column(chosen));
    }

    /** Leaves the way from the track to the plot in the gate. */
    private boolean mayHaveEndAt(Track track, Report plot, @Nullable Track winner) {
        if (track == winner
                || !Room.mayBeLong(track)
                || !Hull.mayBeShip(track)
                || track.isBeacon()
                || !isBetterKnown(track, winner)
                || (track.hits < Tuning.CONVERGED_HITS && !room.mayAllowLong(track))
                || tracks.detections.isTaken(track, plot)) {
            return false;
        }
        gate.compare(track, plot);
        return gate.residual.length() < Math.max(LONGEST_M / 2, track.endsApartM) + 2 * track.errM;
    }

    /** The row of the plot that lies most nearly opposite, if it is the track's own or nobody better has it. */
    private int otherEnd(List<Report> plots, int row, Track track) {
        Position at = plots.get(row).position;
        end.set(at.latE7, at.lonE7).move(-2 * gate.residual.east, -2 * gate.residual.north);
        double nearestM = gate.residual.length() + SHORTEST_M;
        int latE7 = (int) (nearestM / Earth.metresPerLatE7(at.latE7));
        boolean hasPlot = hasPlot(track);
        int nearest = -1;
        for (int other = 0; other < plots.size(); other++) {
            Position there = plots.get(other).position;
            if (Math.abs(there.latE7 - end.latE7) < latE7
                    && other != row
                    && apart.between(end.latE7, end.lonE7, there.latE7, there.lonE7)
                                    .length()
                            < nearestM
                    && !plots.get(other).isFused
                    && (hasPlot ? winner(other) == track : isBetterKnown(track, winner(other)))) {
                nearestM = apart.length();
                nearest = other;
            }
        }
        return nearest;
    }

    /** If the track lies between two plots, moves the first there. */
    private boolean fuse(Track track, Report plot, Report mate) {
        apart.between(plot.position.latE7, plot.position.lonE7, mate.position.latE7, mate.position.lonE7);
        span.at(apart.east, apart.north);
        boolean isLoneCasualty = Casualties.isAlone(track) && !plot.signals() && !mate.signals();
        // Noise hides the length and the lie of a short hull.
        boolean isBlurred = isLoneCasualty && span.length() < BLURRED_ERRORS * Math.min(plot.errorM, SHORTEST_M / 2);
        if (span.length() > Math.min(LONGEST_M, Hull.longestM(track) + 2 * plot.errorM)
                || (!isBlurred && (span.length() < SHORTEST_M || !(isLoneCasualty || Hull.liesAlong(track, span))))) {
            return false;
        }
        end.set(plot.position.latE7, plot.position.lonE7);
        plot.position.move(span.east / 2, span.north / 2);
        gate.compare(track, plot);
        Measurement residual = gate.residual;
        double pull = residual.weigh(residual.east, residual.north, span.east, span.north);
        // How much worse the nearer end fits than the middle does.
        double gain = residual.weigh(span.east, span.north, span.east, span.north) / 4 - Math.abs(pull);
        boolean isPlain = gain > BETTER_IN_A_CROWD_SQUARED
                && track.hits >= Tuning.CONVERGED_HITS
                && (Hull.hasAxis(track) || Hull.isKnownLong(track));
        boolean liesBetween =
                gate.distanceSquared < FITTING_SQUARED && gain > BETTER_SQUARED && (isPlain || room.allowsLong(track));
        // A few unfused scans draw a track towards one end.
        boolean hasSlid =
                Hull.hasEndsApart(track, span.length(), plot.timeMs) && residual.length() < SLID_SHARE * span.length();
        boolean liesEvenly = isLoneCasualty && residual.length() < EVEN_SHARE * span.length();
        if (!(liesBetween || hasSlid || isBlurred || liesEvenly)
                || Casualties.excludes(track, plot)
                || !Hull.mayBeSplitAgain(track)) {
            plot.position.set(end.latE7, end.lonE7);
            return false;
        }
        plot.isFused = mate.isFused = true;
        plot.fit.slot = Track.NONE;
        track.splitsInARow++;
        if (liesBetween && (isPlain || !room.wasCrowded(track))) {
            Hull.noteEnds(track, span.length(), plot.timeMs);
        }
        return true;
    }

    private static boolean isBetterKnown(Track track, @Nullable Track rival) {
        return rival == null
                || (!rival.wasEverLive && rival.hits <= track.hits)
                || (Hull.isKnownLong(track)
                        && isWellKnown(track)
                        && !isWellKnown(rival)
                        && !rival.hasIdentity()
                        && !rival.isInDistress());
    }
}
