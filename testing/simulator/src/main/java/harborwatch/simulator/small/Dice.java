package harborwatch.simulator.small;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.EnumSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** The draws of one part of a world. No part shares a stream with another, so leaving one out changes no other. */
final class Dice implements RandomGenerator {
    private final Recipe recipe;
    private final String name;
    private final SplittableRandom random;
    private final Set<Effect> suffered = EnumSet.noneOf(Effect.class);

    Dice(Recipe recipe, String name) {
        this.recipe = recipe;
        this.name = name;
        random = new SplittableRandom(Hashing.farmHashFingerprint64()
                .hashString(recipe.seed() + "/" + name, UTF_8)
                .asLong());
    }

    String name() {
        return name;
    }

    boolean isLeftOut() {
        return !recipe.keeps(name);
    }

    /** Dice for another part of the same world. */
    Dice part(String otherName) {
        return new Dice(recipe, otherName);
    }

    /** A stream of its own, for one purpose. */
    Dice of(Object purpose) {
        return part(name + "/" + purpose);
    }

    boolean suffers(Effect effect) {
        if (recipe.keeps(effect.label()) && of(effect + "?").chance(effect.chance())) {
            suffered.add(effect);
        }
        return suffered.contains(effect);
    }

    Set<Effect> suffered() {
        return suffered;
    }

    String describe(String details) {
        return name + ": " + details
                + suffered.stream().map(effect -> ", " + effect.label()).collect(Collectors.joining());
    }

    boolean chance(double probability) {
        return nextDouble() < probability;
    }

    /** Each order of magnitude is as likely as another. */
    double scale(double least, double most) {
        return least * Math.pow(most / least, nextDouble());
    }

    double angle() {
        return nextDouble(2 * Math.PI);
    }

    @Override
    public long nextLong() {
        return random.nextLong();
    }
}
