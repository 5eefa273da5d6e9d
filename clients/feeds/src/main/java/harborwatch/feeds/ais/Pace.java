package harborwatch.feeds.ais;

/** How much time each report of a log stands for, judged by how far ships sail between their own reports. */
final class Pace {
    /** With less for each report, the next report is never in another minute. */
    private static final double DENSE_BELOW_MS = 1_500;

    private static final double LONGEST_ERROR_MS = 15_000;
    private static final double KEPT_SHARE = 0.9;
    /** A log may fall quiet when no ship is under way to tell. */
    private static final int HOLDS_FOR_REPORTS = 200;
    /** Two receivers' copies of a few reports make no busy log. */
    private static final int FEWEST_REPORTS = 10;

    private long reports;
    private long judgedAt;
    private double sailedMs;
    private double reportsMeanwhile;

    /** Counts a report and gives its number. */
    long next() {
        return ++reports;
    }

    /** The ship of the latest report has sailed this since its report of that number. */
    void onRun(AisClock.Run run, long since) {
        if (run.ms() > 0 && run.errorMs() < Math.max(LONGEST_ERROR_MS, run.ms() / 2)) {
            sailedMs = KEPT_SHARE * sailedMs + run.ms();
            reportsMeanwhile = KEPT_SHARE * reportsMeanwhile + (double) (reports - since);
            judgedAt = reports;
        }
    }

    boolean isDense() {
        return reportsMeanwhile >= FEWEST_REPORTS && reports - judgedAt < HOLDS_FOR_REPORTS && ms() < DENSE_BELOW_MS;
    }

    double ms() {
        return sailedMs / reportsMeanwhile;
    }
}
