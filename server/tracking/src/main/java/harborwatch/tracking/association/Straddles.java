package harborwatch.tracking.association;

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

    /** Plots are in the order of the beam, so the other end is among the next few. */
    private static final int ROWS_APART = 24;

    /** With more plots than this around one, it lies in a crowd, where no search for a hull is worth its time. */
    private static final int MOST_NEAR = 2;

    private static final double SHORTEST_M = 35;
    private static final double LONGEST_M = 1.6 * Hull.HALF_LONGEST_M;
    private static final int LONGEST_LAT_E7 = (int) (LONGEST_M / 0.011);
    private static final double FITTING_SQUARED = 8;
    private static final double BETTER_SQUARED = 1.5;

    /** The two plots of one hull. The first has been moved to the middle. */
    record Straddle(Track track, Report middle, Report spare) {}

    private final Tracks tracks;
    private final Assignment assignment;
    private final Columns columns;
    private final Gate gate;
    private final Offset apart = new Offset();
    private final Measurement span = new Measurement();
    private final Room room;
    private final IntArrayList near = new IntArrayList();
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
        // In a busy radar's first turn, every plot is unclaimed.
        if (plots.size() > ROWS_APART && plots.getFirst().sensor.rhythm.periodMs() == 0) {
            return found;
        }
        for (int row = 0; row < plots.size(); row++) {
            Report plot = plots.get(row);
            if (!isUnclaimed(row) || plot.clutter != null || plot.isCoarse()) {
                continue;
            }
            findNear(plots, row);
            for (int i = 0; i < near.size() && !plot.isFused; i++) {
                Report mate = plots.get(near.getInt(i));
                Track track = mate.isFused ? null : straddled(plot, mate, row, near.getInt(i), found);
                if (track != null) {
                    found = found.isEmpty() ? new ArrayList<>() : found;
                    found.add(new Straddle(track, plot, mate));
                    plot.isFused = mate.isFused = true;
                    plot.fit.slot = Track.NONE;
                }
            }
        }
        return found;
    }

    private void findNear(List<Report> plots, int row) {
        Position at = plots.get(row).position;
        int lonE7 = (int) Math.min(LONGEST_M / Earth.metresPerLonE7(at.latE7), Earth.POLE_E7);
        near.clear();
        for (int other = Math.max(row - ROWS_APART, 0); other <= row + ROWS_APART && other < plots.size(); other++) {
            Position there = plots.get(other).position;
            if (Math.abs(there.latE7 - at.latE7) < LONGEST_LAT_E7
                    && Math.abs((long) there.lonE7 - at.lonE7) < lonE7
                    && other != row) {
                near.add(other);
            }
        }
    }

    private boolean isUnclaimed(int row) {
        int chosen = assignment.chosenEdge(row);
        if (chosen == Assignment.NONE) {
            return true;
        }
        int column = assignment.column(chosen);
        return !columns.isLive(column) && !room.wasCrowded(columns.track(column));
    }

    private @Nullable Track winner(int row) {
        int chosen = assignment.chosenEdge(row);
        return chosen == Assignment.NONE ? null : columns.track(assignment.column(chosen));
    }

    /** If there is a track between two plots, moves the first there. */
    private @Nullable Track straddled(Report plot, Report mate, int row, int mateRow, List<Straddle> found) {
        apart.between(plot.position.latE7, plot.position.lonE7, mate.position.latE7, mate.position.lonE7);
        if (apart.length() < SHORTEST_M || apart.length() > LONGEST_M) {
            return null;
        }
        span.at(apart.east, apart.north);
        Track own = winner(row);
        Track mates = winner(mateRow);
        end.set(plot.position.latE7, plot.position.lonE7);
        plot.position.move(apart.east / 2, apart.north / 2);
        Track between = null;
        if (mates != null && mates.isLive()) {
            between = liesBetween(mates, plot, own, mates) ? mates : null;
        } else if (near.size() <= MOST_NEAR && row < mateRow && isUnclaimed(mateRow)) {
            IntArrayList slots = gate.candidates(plot);
            for (int i = 0; i < slots.size() && between == null; i++) {
                Track track = tracks.at(slots.getInt(i));
                boolean isBetween = track != null && liesBetween(track, plot, own, mates);
                between = isBetween && found.stream().noneMatch(one -> one.track == track) ? track : null;
            }
        }
        if (between != null && room.allowsLong(between)) {
            return between;
        }
        plot.position.set(end.latE7, end.lonE7);
        return null;
    }

    private boolean liesBetween(Track track, Report middle, @Nullable Track own, @Nullable Track mates) {
        boolean hasAnotherPlot =
                track != own && track != mates && track.column != Track.NONE && assignment.isTaken(track.column);
        if (hasAnotherPlot
                || !Hull.mayBeShip(track)
                || !room.mayAllowLong(track)
                || track.isBeacon()
                || Casualties.excludes(track, middle)
                || !isBetterKnown(track, own)
                || !isBetterKnown(track, mates)
                || !Hull.liesAlong(track, span)
                || tracks.detections.isTaken(track, middle)) {
            return false;
        }
        gate.compare(track, middle);
        Measurement residual = gate.residual;
        double pull = residual.weigh(residual.east, residual.north, span.east, span.north);
        // How much worse the nearer end fits than the middle does.
        double gain = residual.weigh(span.east, span.north, span.east, span.north) / 4 - Math.abs(pull);
        return gate.distanceSquared < FITTING_SQUARED && gain > BETTER_SQUARED;
    }

    private static boolean isBetterKnown(Track track, @Nullable Track rival) {
        return rival == null || rival == track || (!rival.wasEverLive && rival.hits <= track.hits);
    }
}
