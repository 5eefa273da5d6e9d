package harborwatch.simulator.small;

import java.util.Collection;
import java.util.Set;

/**
 * All that decides a small world. Whatever it keeps stays as the seed draws it.
 *
 * @param names of craft, sensors and effects
 * @param keepsThem whether these are the only ones kept, or the only ones left out
 */
public record Recipe(long seed, Set<String> names, boolean keepsThem) {
    public static Recipe of(long seed) {
        return without(seed, Set.of());
    }

    public static Recipe without(long seed, Collection<String> names) {
        return new Recipe(seed, Set.copyOf(names), false);
    }

    public static Recipe only(long seed, Collection<String> names) {
        return new Recipe(seed, Set.copyOf(names), true);
    }

    public boolean keeps(String name) {
        return names.contains(name) == keepsThem;
    }
}
