package harborwatch.checker.score;

import harborwatch.checker.score.Sample.Shown;
import harborwatch.checker.score.Score.Screen;
import harborwatch.model.Kind;
import harborwatch.model.Status;
import harborwatch.simulator.world.Truth;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Scores all that an officer sees: the live and the unconfirmed tracks together. */
final class ScreenScorer {
    private final Doubles doubles = new Doubles();
    private final IntOpenHashSet objectsOfLeavers = new IntOpenHashSet();
    private final Mean complete = new Mean();
    private final Mean harborComplete = new Mean();
    private final Mean aircraftComplete = new Mean();
    private final Mean unconfirmed = new Mean();
    private final Mean unmatchedUnconfirmed = new Mean();
    private final Mean losses = new Mean();

    private final Map<Integer, Double> completeBySecond = new HashMap<>();
    private Set<Long> surplusTracks = Set.of();

    Set<Long> surplusTracks() {
        return surplusTracks;
    }

    void noteLeaving(SeenTrack track) {
        objectsOfLeavers.add(track.lastObjectOnScreen);
    }

    void add(Truth truth, List<Shown> shown, Sample sample, Careers careers, long elapsedMs, boolean warm) {
        doubles.add(truth, sample, elapsedMs);
        surplusTracks = sample.surplusTracks();
        for (Shown one : shown) {
            SeenTrack track = one.track();
            track.objectOnScreen = track.object;
            track.lastObjectOnScreen = track.object == Truth.NOBODY ? track.lastObjectOnScreen : track.object;
            if (warm) {
                unconfirmed.add(track.status != Status.LIVE);
            }
            if (track.status != Status.LIVE) {
                if (warm) {
                    unmatchedUnconfirmed.add(track.object == Truth.NOBODY);
                }
                track.object = Truth.NOBODY;
            }
        }
        var completeNow = new Mean();
        for (int slot = 0; slot < truth.ids().length; slot++) {
            if (truth.ids()[slot] != Truth.NOBODY && careers.wasReported(truth.ids()[slot])) {
                completeNow.add(sample.trackOf(slot) != null);
                if (warm) {
                    countObject(truth, slot, sample.trackOf(slot) != null);
                }
            }
        }
        completeBySecond.put((int) (elapsedMs / 1_000), completeNow.get());
        objectsOfLeavers.clear();
    }

    Screen score() {
        return new Screen(
                complete.get(),
                harborComplete.get(),
                aircraftComplete.get(),
                unconfirmed.get(),
                unmatchedUnconfirmed.get(),
                losses.get() * 3_600,
                doubles.spells(),
                Map.copyOf(completeBySecond));
    }

    private void countObject(Truth truth, int slot, boolean isShown) {
        complete.add(isShown);
        if (truth.inHarbor()[slot]) {
            harborComplete.add(isShown);
        }
        if (truth.kinds()[slot] == Kind.AIRCRAFT) {
            aircraftComplete.add(isShown);
        }
        losses.add(!isShown && objectsOfLeavers.contains(truth.ids()[slot]));
    }
}
