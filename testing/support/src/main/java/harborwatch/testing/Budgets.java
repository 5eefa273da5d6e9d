package harborwatch.testing;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;

/** Holds what the product costs to {@code testing/budgets.properties}. */
public final class Budgets {
    /** From a module's folder. */
    private static final Path FILE = Path.of("../../testing/budgets.properties");

    /** So a gain is kept, and a count that has stopped counting is noticed. */
    private static final double LEAST_SHARE = 0.75;

    private Budgets() {}

    public static double of(String name) {
        var budgets = new Properties();
        try (Reader in = Files.newBufferedReader(FILE)) {
            budgets.load(in);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Double.parseDouble(Objects.requireNonNull(budgets.getProperty(name), name));
    }

    /** For figures that are the same in every run. Each must be within its budget, and not far below it. */
    public static void assertMet(Map<String, Double> figures) {
        assertAll(figures.entrySet().stream().map(figure -> () -> {
            assertWithin(figure.getKey(), figure.getValue());
            assertTrue(
                    figure.getValue() >= LEAST_SHARE * of(figure.getKey()),
                    () -> describe(figure.getKey(), figure.getValue()) + ": lower the budget, if the gain is real");
        }));
    }

    /** It prints the figure too, for whoever sets the budget. */
    public static void assertWithin(String name, double figure) {
        System.out.println(describe(name, figure));
        assertTrue(figure <= of(name), () -> describe(name, figure));
    }

    private static String describe(String name, double figure) {
        return String.format(Locale.ROOT, "%s is %.2f, and its budget is %s", name, figure, of(name));
    }
}
