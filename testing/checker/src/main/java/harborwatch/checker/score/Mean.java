package harborwatch.checker.score;

/** A running mean, which is NaN until it has a case. */
final class Mean {
    private double sum;
    private long count;

    void add(double value, long cases) {
        sum += value;
        count += cases;
    }

    void add(boolean value) {
        add(value ? 1 : 0, 1);
    }

    double get() {
        return sum / count;
    }
}
