package harborwatch.tracking.anchorage;

import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Numbers;
import java.util.Arrays;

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
    private static final float GATE_SQUARED = 11;
    /** A scan covers the berths that lie this near one of its plots. */
    private static final float COVER_SQUARED = 32;

    private static final double SEARCH_M2 = 20;
    private static final double PASSING_SQUARED = 6;
    private static final int PASSES = 3;
    private static final int PULL = 5;
    /** Starting from 1, as is usual, takes ten times the passes, and until then every berth seems needed. */
    private static final double FIRST_OFFER = 0.01;

    private final Measurement plot = new Measurement();
    private double detection;
    /** See {@code Prefetch}. */
    double checksum;

    // By edge, which joins a plot to a berth.
    private int edges;
    private int[] column = {};
    /** The determinant of the covariance between the two, and their squared distance times that. */
    private float[] determinant = {};

    private float[] scaledDistance = {};
    private double[] weight = {};
    /** How freely the plot's other berths give it up. */
    private double[] offer = {};
    /** How much the berth needs the plot. */
    private double[] claim = {};

    private int[] firstEdge = new int[1];

    // By column, which is a berth's place in the grid's lists. Flags are numbers, since no branch on them can be
    // foreseen.
    private int[] isCovered = {};
    private double[] isOccupied = {};
    private double[] supply = {};
    /** The sums for {@link Berth#pull}, times the supply. */
    private double[] pulls = {};

    private int[] covered = {};
    private int coveredCount;

    void weigh(Scan scan, int radar, BerthGrid berths) {
        detection = SHARP_DETECTION / (1 + Math.sqrt(scan.plot(0, plot).determinant()) / BLUR_M2);
        prepare(scan, berths);
        for (int row = 0; row < scan.size; row++) {
            link(scan.plot(row, plot), berths);
            firstEdge[row + 1] = edges;
        }
        for (int i = 0; i < coveredCount; i++) {
            open(covered[i], berths.listed[covered[i]], scan.firstMs);
        }
        makeFirstOffers(scan);
        for (int pass = 0; pass < PASSES; pass++) {
            for (int row = 0; row < scan.size; row++) {
                bargain(firstEdge[row], firstEdge[row + 1]);
            }
        }
        for (int row = 0; row < scan.size; row++) {
            share(scan, row, berths);
        }
        double missOdds = (1 - detection) / detection;
        for (int i = 0; i < coveredCount; i++) {
            Berth berth = berths.listed[covered[i]];
            berth.count(scan.firstMs, radar, detection, (supply[covered[i]] - 1) * missOdds);
            close(covered[i], berth);
        }
    }

    private void prepare(Scan scan, BerthGrid berths) {
        berths.listAdded();
        edges = coveredCount = 0;
        firstEdge = firstEdge.length > scan.size ? firstEdge : new int[2 * scan.size];
        if (supply.length < berths.listed.length) {
            isCovered = new int[berths.listed.length];
            isOccupied = new double[berths.listed.length];
            supply = new double[berths.listed.length];
            pulls = new double[PULL * berths.listed.length];
            covered = new int[berths.listed.length + 1];
        }
    }

    private void open(int at, Berth berth, long timeMs) {
        checksum += berth.fetch();
        supply[at] = 1;
        isOccupied[at] = berth.isOccupiedAt(timeMs) ? 1 : 0;
    }

    private void close(int at, Berth berth) {
        int sum = PULL * at;
        if (isOccupied[at] > 0 || berth.state != Berth.State.HELD) {
            double share = 1 / supply[at];
            berth.pull(
                    share * pulls[sum],
                    share * pulls[sum + 1],
                    share * pulls[sum + 2],
                    share * pulls[sum + 3],
                    share * pulls[sum + 4]);
        }
        pulls[sum] = pulls[sum + 1] = pulls[sum + 2] = pulls[sum + 3] = pulls[sum + 4] = 0;
        isCovered[at] = 0;
    }

    private void link(Measurement plot, BerthGrid berths) {
        double halfWidthM = reachM(plot.ee);
        double halfHeightM = reachM(plot.nn);
        int runs = berths.findRuns(plot.east, plot.north, halfWidthM, halfHeightM);
        for (int run = 0; run < runs; run++) {
            reserveEdges(berths.endOf(run) - berths.startOf(run));
            linkRun(plot, berths, berths.startOf(run), berths.endOf(run), (float) halfWidthM, (float) halfHeightM);
        }
    }

    private void linkRun(Measurement plot, BerthGrid berths, int from, int to, float halfWidthM, float halfHeightM) {
        float x = (float) plot.east;
        float y = (float) plot.north;
        float ee = (float) plot.ee;
        float en = (float) plot.en;
        float nn = (float) plot.nn;
        int edge = edges;
        int count = coveredCount;
        for (int at = from; at < to; at++) {
            float east = x - berths.east[at];
            float north = y - berths.north[at];
            float wide = ee + berths.variance[at];
            float high = nn + berths.variance[at];
            float area = wide * high - en * en;
            float distance = east * (east * high - 2 * north * en) + north * north * wide;
            int inBox = isNegative(Math.abs(east) - halfWidthM) & isNegative(Math.abs(north) - halfHeightM);
            int covers = inBox & isNegative(distance - COVER_SQUARED * area);
            covered[count] = at;
            count += covers & ~isCovered[at];
            isCovered[at] |= covers;
            column[edge] = at;
            determinant[edge] = area;
            scaledDistance[edge] = distance;
            edge += inBox & isNegative(distance - GATE_SQUARED * area);
        }
        edges = edge;
        coveredCount = count;
    }

    private void reserveEdges(int more) {
        if (edges + more >= column.length) {
            int length = 2 * (edges + more) + 1;
            column = Arrays.copyOf(column, length);
            determinant = Arrays.copyOf(determinant, length);
            scaledDistance = Arrays.copyOf(scaledDistance, length);
            weight = new double[length];
            offer = new double[length];
            claim = new double[length];
        }
    }

    private void makeFirstOffers(Scan scan) {
        double scale = detection / ((1 - detection) * 2 * Math.PI);
        for (int edge = 0; edge < edges; edge++) {
            float inverse = 1 / determinant[edge];
            weight[edge] = Numbers.roughExp(-0.5f * scaledDistance[edge] * inverse) * (float) Math.sqrt(inverse);
        }
        for (int row = 0; row < scan.size; row++) {
            double odds = scale * (scan.isPassing(row) ? 1 / PASSING_PER_M2 : 1 / CLUTTER_PER_M2);
            for (int edge = firstEdge[row]; edge < firstEdge[row + 1]; edge++) {
                weight[edge] *= odds;
                offer[edge] = FIRST_OFFER;
                supply[column[edge]] += weight[edge] * FIRST_OFFER;
            }
        }
    }

    /** One plot hears what each of its berths could get elsewhere, and makes them new offers. */
    private void bargain(int from, int to) {
        double claims = 1;
        for (int edge = from; edge < to; edge++) {
            supply[column[edge]] -= weight[edge] * offer[edge];
            claim[edge] = isOccupied[column[edge]] * weight[edge] / supply[column[edge]];
            claims += claim[edge];
        }
        for (int edge = from; edge < to; edge++) {
            offer[edge] = 1 / (claims - claim[edge]);
            supply[column[edge]] += weight[edge] * offer[edge];
        }
    }

    private void share(Scan scan, int row, BerthGrid berths) {
        double scale = 1 / scan.plot(row, plot).determinant();
        double ee = plot.nn * scale;
        double en = -plot.en * scale;
        double nn = plot.ee * scale;
        boolean isPassing = scan.isPassing(row);
        for (int edge = firstEdge[row]; edge < firstEdge[row + 1]; edge++) {
            double given = weight[edge] * offer[edge];
            double east = given * (plot.east - berths.east[column[edge]]);
            double north = given * (plot.north - berths.north[column[edge]]);
            int sum = PULL * column[edge];
            pulls[sum] += given * ee;
            pulls[sum + 1] += given * en;
            pulls[sum + 2] += given * nn;
            pulls[sum + 3] += ee * east + en * north;
            pulls[sum + 4] += en * east + nn * north;
            if (isPassing && scaledDistance[edge] < PASSING_SQUARED * determinant[edge]) {
                // The probability that it is no berth's.
                berths.listed[column[edge]].passingPlots += 1 / (1 / offer[edge] + claim[edge]);
            }
        }
    }

    private static int isNegative(float value) {
        return Float.floatToRawIntBits(value) >>> 31;
    }

    private static double reachM(double variance) {
        return Math.sqrt(GATE_SQUARED * (variance + SEARCH_M2));
    }
}
