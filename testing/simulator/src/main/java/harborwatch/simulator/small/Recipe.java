package harborwatch.simulator.small;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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

    /** The effects that come only on request are left out too. */
    public static Recipe without(long seed, Collection<String> names) {
        Stream<String> unasked =
                Stream.of(Effect.values()).filter(Effect::isOnRequest).map(Effect::label);
        return new Recipe(seed, Stream.concat(names.stream(), unasked).collect(Collectors.toUnmodifiableSet()), false);
    }

    public static Recipe only(long seed, Collection<String> names) {
        return new Recipe(seed, Set.copyOf(names), true);
    }

    public Recipe with(Set<String> more) {
        return new Recipe(
                seed, Set.copyOf(keepsThem ? Sets.union(names, more) : Sets.difference(names, more)), keepsThem);
    }

    public boolean keeps(String name) {
        return names.contains(name) == keepsThem;
    }
}
