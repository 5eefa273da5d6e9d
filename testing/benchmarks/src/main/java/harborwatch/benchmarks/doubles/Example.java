package harborwatch.benchmarks.doubles;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/** One track at one second. The weight makes up for sampling, or says how much the double mattered. */
@SuppressWarnings("ArrayRecordComponent")
record Example(boolean isDouble, double weight, double[] features) {
    static Example parse(String line) {
        double[] numbers = Arrays.stream(line.split(" ", -1))
                .mapToDouble(Double::parseDouble)
                .toArray();
        return new Example(numbers[0] > 0, numbers[1], Arrays.copyOfRange(numbers, 2, numbers.length));
    }

    String toLine() {
        return Arrays.stream(features)
                .mapToObj(value -> String.format(Locale.ROOT, "%.2f", value))
                .collect(Collectors.joining(" ", (isDouble ? "1 " : "0 ") + (float) weight + " ", ""));
    }
}
