package harborwatch.alerts.patrol;

/** Fits a line to a track's latest altitudes, since its updates carry no rate of climb. */
final class Climb {
    private static final double MEMORY_S = 15;
    /** So that seldom updates still make a line. */
    private static final double LEAST_KEPT = 0.85;

    private static final double LEAST_UPDATES = 4;
    /** In standard errors. A lesser slope counts as none, since radars' heights are rough. */
    private static final double SIGNIFICANT = 5;

    private long lastMs;

    // The weighted means, and sums of deviations' products. Time is in seconds from the last update.
    private double weight;
    private double meanS;
    private double meanM;
    private double timeByTime;
    private double timeByHeight;
    private double heightByHeight;

    /** Returns metres a second, or NaN while there are too few altitudes. */
    float add(long timeMs, double altM) {
        double passedS = weight == 0 ? 0 : (timeMs - lastMs) / 1e3;
        double kept = Math.clamp(1 - passedS / MEMORY_S, LEAST_KEPT, 1);
        double lateS = passedS - meanS;
        double aboveM = altM - meanM;
        lastMs = timeMs;
        weight = kept * weight + 1;
        double rest = 1 - 1 / weight;
        meanS = -rest * lateS;
        meanM = altM - rest * aboveM;
        timeByTime = kept * timeByTime + rest * lateS * lateS;
        timeByHeight = kept * timeByHeight + rest * lateS * aboveM;
        heightByHeight = kept * heightByHeight + rest * aboveM * aboveM;
        if (weight < LEAST_UPDATES || timeByTime < weight) {
            return Float.NaN;
        }
        double mps = timeByHeight / timeByTime;
        double variance = (heightByHeight - mps * timeByHeight) / (weight - 2) / timeByTime;
        return mps * mps > SIGNIFICANT * SIGNIFICANT * variance ? (float) mps : 0;
    }
}
