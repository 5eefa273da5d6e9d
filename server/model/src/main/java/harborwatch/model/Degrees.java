package harborwatch.model;

/** Positions are held as whole numbers of 1e-7 degrees (about 1 cm), so every encoding routes them alike. */
public final class Degrees {
    private static final double UNITS_PER_DEGREE = 1e7;

    private Degrees() {}

    public static int toE7(double degrees) {
        return (int) Math.round(degrees * UNITS_PER_DEGREE);
    }

    public static double fromE7(int units) {
        return units / UNITS_PER_DEGREE;
    }
}
