package harborwatch.tracking.jipda;

import java.util.Arrays;

/**
 * The marginal probabilities of one look's associations, by loopy belief propagation (Williams and Lau, 2014). An edge
 * joins a plot to a track. Its weight is the odds that the track gave the plot, against a miss and a false plot.
 */
final class Beliefs {
    private static final int PASSES = 4;

    int edges;
    int[] columns = new int[256];
    /** The likelihood of the plot under the track, over the density of false plots. */
    float[] ratios = new float[256];

    float[] weights = new float[256];
    /** How free the plot is for this track. */
    float[] toTrack = new float[256];
    /** The track's bid for the plot. */
    float[] toPlot = new float[256];

    private float[] sums = new float[256];

    void add(int column, float ratio, float weight) {
        if (edges == columns.length) {
            columns = Arrays.copyOf(columns, 2 * edges);
            ratios = Arrays.copyOf(ratios, 2 * edges);
            weights = Arrays.copyOf(weights, 2 * edges);
            toTrack = new float[2 * edges];
            toPlot = new float[2 * edges];
            sums = new float[2 * edges];
        }
        columns[edges] = column;
        ratios[edges] = ratio;
        weights[edges++] = weight;
    }

    /** Each plot's edges run from its entry in {@code firstEdges} to the next. */
    void propagate(int[] firstEdges, int plots, int tracks) {
        Arrays.fill(sums, 0, tracks, 1);
        Arrays.fill(toTrack, 0, edges, 0);
        int passes = edges == tracks ? 1 : PASSES;
        for (int pass = 0; pass < passes; pass++) {
            for (int plot = 0; plot < plots; plot++) {
                float bids = 1;
                for (int edge = firstEdges[plot]; edge < firstEdges[plot + 1]; edge++) {
                    float others = Math.max(1, sums[columns[edge]] - weights[edge] * toTrack[edge]);
                    sums[columns[edge]] = others;
                    toPlot[edge] = weights[edge] / others;
                    bids += toPlot[edge];
                }
                for (int edge = firstEdges[plot]; edge < firstEdges[plot + 1]; edge++) {
                    toTrack[edge] = 1 / Math.max(1, bids - toPlot[edge]);
                    sums[columns[edge]] += weights[edge] * toTrack[edge];
                }
            }
        }
    }
}
