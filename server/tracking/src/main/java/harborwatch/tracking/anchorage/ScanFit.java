package harborwatch.tracking.anchorage;

import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.state.Track;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Shares one scan's plots among the berths, at most one to each, by belief propagation (Williams and Lau, 2014). Each
 * berth then hears how well the scan fits a ship there, and which way its plots pull it.
 */
final class ScanFit {
    private static final double SHARP_DETECTION = 0.85;
    /** A blurred radar merges more hulls: at this product of its errors, it gives half as many plots. */
    private static final double BLUR_M2 = 2_200;

    private static final double CLUTTER_PER_M2 = 1e-6;
    private static final double PASSING_PER_M2 = 1e-4;
    private static final double GATE_SQUARED = 11;
    /** A scan covers the berths that lie this near one of its plots. */
    private static final double COVER_SQUARED = 32;

    private static final double SEARCH_M2 = 20;
    private static final double PASSING_SQUARED = 6;
    private static final int PASSES = 3;
    /** Starting from 1, as is usual, takes ten times the passes, and until then every berth seems needed. */
    private static final double FIRST_OFFER = 0.01;

    private final Measurement plot = new Measurement();
    private final Measurement residual = new Measurement();
    private final List<Berth> covered = new ArrayList<>();
    private double detection;

    // By edge, which joins a plot to a berth.
    private int edges;
    private int[] column = new int[64];
    private double[] weight = new double[64];
    /** How freely the plot's other berths give it up. */
    private double[] offer = new double[64];
    /** How much the berth needs the plot. */
    private double[] claim = new double[64];

    private int[] firstEdge = new int[1];

    // By column, which is a covered berth.
    private double[] supply = new double[0];
    private boolean[] occupied = new boolean[0];

    void weigh(Scan scan, int radar, BerthGrid berths) {
        detection = SHARP_DETECTION / (1 + Math.sqrt(scan.plot(0, plot).determinant()) / BLUR_M2);
        edges = 0;
        covered.clear();
        firstEdge = firstEdge.length > scan.size ? firstEdge : new int[2 * scan.size];
        for (int row = 0; row < scan.size; row++) {
            link(scan, row, berths);
        }
        prepareColumns(scan.firstMs);
        for (int pass = 0; pass < PASSES; pass++) {
            for (int row = 0; row < scan.size; row++) {
                bargain(firstEdge[row], firstEdge[row + 1]);
            }
        }
        for (int row = 0; row < scan.size; row++) {
            share(scan, row);
        }
        for (Berth berth : covered) {
            berth.count(scan.firstMs, radar, detection, (supply[berth.column] - 1) * (1 - detection) / detection);
            berth.column = Track.NONE;
        }
    }

    private void link(Scan scan, int row, BerthGrid berths) {
        scan.plot(row, plot);
        double otherwise = scan.isPassing(row) ? PASSING_PER_M2 : CLUTTER_PER_M2;
        double scale = detection / ((1 - detection) * 2 * Math.PI * otherwise);
        IntArrayList near = berths.near(plot.east, plot.north, reachM(plot.ee), reachM(plot.nn));
        for (int i = 0; i < near.size(); i++) {
            Berth berth = berths.all.get(near.getInt(i));
            double squared = distanceSquared(berth);
            if (squared < COVER_SQUARED && berth.column == Track.NONE) {
                berth.column = covered.size();
                covered.add(berth);
            }
            if (squared < GATE_SQUARED) {
                addEdge(berth, scale * Numbers.roughExp(-squared / 2) / Math.sqrt(residual.determinant()));
            }
        }
        firstEdge[row + 1] = edges;
    }

    private double distanceSquared(Berth berth) {
        return residual.at(plot.east - berth.x, plot.north - berth.y)
                .spread(plot.ee + berth.variance, plot.en, plot.nn + berth.variance)
                .distanceSquared();
    }

    private void addEdge(Berth berth, double edgeWeight) {
        if (edges == column.length) {
            column = Arrays.copyOf(column, 2 * edges);
            weight = Arrays.copyOf(weight, 2 * edges);
            offer = new double[2 * edges];
            claim = new double[2 * edges];
        }
        column[edges] = berth.column;
        weight[edges++] = edgeWeight;
    }

    private void prepareColumns(long timeMs) {
        if (supply.length < covered.size()) {
            supply = new double[2 * covered.size()];
            occupied = new boolean[2 * covered.size()];
        }
        for (int at = 0; at < covered.size(); at++) {
            supply[at] = 1;
            occupied[at] = covered.get(at).isOccupiedAt(timeMs);
        }
        for (int edge = 0; edge < edges; edge++) {
            offer[edge] = FIRST_OFFER;
            supply[column[edge]] += weight[edge] * FIRST_OFFER;
        }
    }

    /** One plot hears what each of its berths could get elsewhere, and makes them new offers. */
    private void bargain(int from, int to) {
        double claims = 1;
        for (int edge = from; edge < to; edge++) {
            supply[column[edge]] -= weight[edge] * offer[edge];
            claim[edge] = occupied[column[edge]] ? weight[edge] / supply[column[edge]] : 0;
            claims += claim[edge];
        }
        for (int edge = from; edge < to; edge++) {
            offer[edge] = 1 / (claims - claim[edge]);
            supply[column[edge]] += weight[edge] * offer[edge];
        }
    }

    private void share(Scan scan, int row) {
        scan.plot(row, plot);
        for (int edge = firstEdge[row]; edge < firstEdge[row + 1]; edge++) {
            Berth berth = covered.get(column[edge]);
            if (occupied[column[edge]] || berth.state != Berth.State.HELD) {
                berth.pullTowards(plot, weight[edge] * offer[edge] / supply[column[edge]]);
            }
            if (scan.isPassing(row) && distanceSquared(berth) < PASSING_SQUARED) {
                // The probability that it is no berth's.
                berth.passingPlots += 1 / (1 / offer[edge] + claim[edge]);
            }
        }
    }

    private static double reachM(double variance) {
        return Math.sqrt(GATE_SQUARED * (variance + SEARCH_M2));
    }
}
