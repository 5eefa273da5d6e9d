package harborwatch.simulator.small;

import harborwatch.simulator.small.Voyage.Habit;
import java.util.Locale;

/** One craft, as it truly is. */
public final class Body {
    final Dice dice;
    final Habit habit;
    final double altM;
    final boolean isNamed;

    private final Build build;
    private final double lengthM;
    final long fromMs;
    private final long untilMs;
    private Voyage voyage;

    /** Halfway through the run, it is within {@code spreadM} of the origin each way. */
    Body(Dice dice, Build build, double spreadM, long durationMs) {
        this.dice = dice;
        this.build = build;
        lengthM = dice.nextDouble(build.shortestM, build.longestM);
        isNamed = dice.chance(build.namedShare);
        altM = build.floats() ? 0 : build == Build.DRONE ? dice.nextDouble(20, 150) : dice.nextDouble(300, 11_000);
        Habit drawn = dice.chance(0.45) ? Habit.UNDER_WAY : Habit.values()[dice.nextInt(Habit.values().length)];
        habit = build == Build.AIRCRAFT ? Habit.UNDER_WAY : drawn;
        double x = dice.nextDouble(-spreadM, spreadM);
        double y = dice.nextDouble(-spreadM, spreadM);
        voyage = Voyage.draw(dice, build, habit, lengthM, durationMs).map(pose -> pose.shifted(x, y));
        boolean visits = dice.suffers(Effect.COMES_AND_GOES);
        fromMs = visits ? dice.nextLong(durationMs / 2) : 0;
        untilMs = visits && dice.chance(0.5) ? dice.nextLong(fromMs + durationMs / 4, durationMs) : durationMs;
    }

    public String name() {
        return dice.name();
    }

    public Build build() {
        return build;
    }

    public double lengthM() {
        return lengthM;
    }

    public Pose at(long timeMs) {
        return voyage.at(timeMs);
    }

    public boolean isPresent(long timeMs) {
        return timeMs >= fromMs && timeMs <= untilMs;
    }

    /** Such as "nameless boat". */
    public String sort() {
        return (isNamed ? "named " : "nameless ") + build.name().toLowerCase(Locale.ROOT);
    }

    double beamM() {
        return 2 + lengthM / 7;
    }

    void keepAlongside(Body other) {
        double abeamM = (beamM() + other.beamM()) / 2 + dice.of("abeam").nextDouble(8, 50);
        voyage = other.voyage.map(pose -> pose.aboard(0, abeamM));
    }

    boolean collidesWith(Body other) {
        double clearM = (lengthM + other.lengthM) / 2 + 10;
        for (long timeMs = fromMs; timeMs < untilMs && Math.abs(altM - other.altM) < 15; timeMs += 500) {
            Pose theirs = other.at(timeMs);
            if (at(timeMs).distanceTo(theirs.x(), theirs.y()) < clearM) {
                return true;
            }
        }
        return false;
    }

    String describe() {
        Pose pose = at(fromMs);
        return dice.describe(String.format(
                Locale.ROOT,
                "%s, %.0f m long, %s, there from %d to %d s, first at (%.0f, %.0f) at %.1f m/s",
                sort(),
                lengthM,
                habit.name().toLowerCase(Locale.ROOT).replace('_', ' '),
                fromMs / 1000,
                untilMs / 1000,
                pose.x(),
                pose.y(),
                pose.speedMps()));
    }
}
