package harborwatch.checker.score;

import harborwatch.checker.score.Score.Spell;
import harborwatch.simulator.world.Truth;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The spells in which an object is shown twice. They follow the object, whatever the tracks, and bridge gaps. They are
 * measured in samples, a second each, so an outage with no picture neither lengthens nor ends one.
 */
final class Doubles {
    private static final int BRIDGED_GAP_S = 2;
    private static final int BRIEF_S = 3;

    private final Int2ObjectOpenHashMap<Spell> open = new Int2ObjectOpenHashMap<>();
    private final Int2IntOpenHashMap firstSamples = new Int2IntOpenHashMap();
    private final List<Spell> closed = new ArrayList<>();
    private long spells;
    private int samples;

    void add(Truth truth, Sample sample, long elapsedMs) {
        samples++;
        sample.doubledSlots().stream().forEach(slot -> {
            int object = truth.ids()[slot];
            Spell before = open.get(object);
            long startMs = before == null ? elapsedMs : before.startMs();
            if (before == null) {
                firstSamples.put(object, samples);
            }
            int seconds = samples - firstSamples.get(object) + 1;
            String known = before == null ? "" : before.tracks();
            boolean breaksPromise = known.isEmpty() && seconds > Score.PROMISED_S;
            String tracks = breaksPromise ? sample.describeTracksOf(slot) : known;
            boolean isWild = breaksPromise ? sample.hasWildTrack(object) : before != null && before.isWild();
            spells += before == null ? 1 : 0;
            open.put(
                    object,
                    new Spell(
                            object,
                            truth.kinds()[slot],
                            startMs,
                            seconds,
                            truth.x()[slot],
                            truth.y()[slot],
                            tracks,
                            isWild));
        });
        open.values().removeIf(spell -> {
            boolean over = samples >= firstSamples.get(spell.object()) + spell.seconds() + BRIDGED_GAP_S;
            if (over && (spell.seconds() > BRIEF_S || closed.size() < 100)) {
                closed.add(spell);
            }
            return over;
        });
    }

    long count() {
        return spells;
    }

    /** Longest first. Most of the brief ones are left out. */
    List<Spell> spells() {
        return Stream.concat(closed.stream(), open.values().stream())
                .sorted(Comparator.comparingInt(Spell::seconds).reversed().thenComparingInt(Spell::object))
                .toList();
    }
}
