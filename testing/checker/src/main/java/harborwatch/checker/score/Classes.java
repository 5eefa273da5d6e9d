package harborwatch.checker.score;

import harborwatch.checker.score.Score.Figure;
import harborwatch.simulator.world.Truth;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Completeness for each class of object, so that a small class cannot hide in the total. */
final class Classes {
    private static final double LONG_HULL_M = 100;
    private static final double LEAST_ON_SCREEN_PERCENT = 99;
    private static final List<String> NAMES = Stream.of("vessels", "hulls over 100 m", "aircraft", "drones")
            .flatMap(sort -> Stream.of("named " + sort, "nameless " + sort))
            .toList();

    private final double leastPercent;
    private final IntSet named = new IntOpenHashSet();
    private final List<Mean> onScreen = NAMES.stream().map(_ -> new Mean()).toList();
    private final List<Mean> live = NAMES.stream().map(_ -> new Mean()).toList();

    /** The target is for a coast with real effects, and no storm. */
    Classes(boolean hasTarget) {
        leastPercent = hasTarget ? LEAST_ON_SCREEN_PERCENT : Double.NaN;
    }

    /** An object is named from its transponder's first sound fix on. */
    void noteFixOf(int object) {
        named.add(object);
    }

    void add(Truth truth, int slot, boolean isOnScreen, boolean isLive) {
        int sort = switch (truth.kinds()[slot]) {
            case VESSEL, UNKNOWN -> truth.lengthsM()[slot] > LONG_HULL_M ? 1 : 0;
            case AIRCRAFT -> 2;
            case DRONE -> 3;
        };
        int index = 2 * sort + (named.contains(truth.ids()[slot]) ? 0 : 1);
        onScreen.get(index).add(isOnScreen);
        live.get(index).add(isLive);
    }

    List<Figure> onScreen() {
        return figures(onScreen, leastPercent);
    }

    List<Figure> live() {
        return figures(live, Double.NaN);
    }

    private static List<Figure> figures(List<Mean> shares, double leastPercent) {
        return IntStream.range(0, NAMES.size())
                .mapToObj(index -> new Figure(
                        "  of " + NAMES.get(index), 100 * shares.get(index).get(), true, leastPercent))
                .toList();
    }
}
