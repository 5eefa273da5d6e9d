package harborwatch.checker.score;

import harborwatch.model.Identity;
import harborwatch.simulator.world.Truth;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/** Scores the names: whether each transponder's object is shown under its own, and whether a track changes hands. */
final class NameScorer {
    private final IntSet named = new IntOpenHashSet();
    private final LongSet passed = new LongOpenHashSet();
    private final Mean wrong = new Mean();
    private final Mean missing = new Mean();

    /** Notes a sound, timely fix. One on a track with no name is a claim, which the tracker has yet to believe. */
    void applied(SeenTrack track, int object) {
        if (track.identity != Identity.NONE) {
            named.add(object);
            follow(track, object);
        }
    }

    /** A merge gives the survivor the other's past, and so its transponder. */
    void merged(SeenTrack track, SeenTrack survivor) {
        if (track.transponder != Truth.NOBODY) {
            follow(survivor, track.transponder);
        }
    }

    /** Call it for each object that has a live track. */
    void shown(int object, SeenTrack track) {
        if (named.contains(object)) {
            missing.add(track.identity == Identity.NONE);
        }
        if (track.identity != Identity.NONE && track.transponder != Truth.NOBODY) {
            wrong.add(track.transponder != object);
        }
    }

    Score.Names score() {
        return new Score.Names(passed.size(), wrong.get(), missing.get());
    }

    private void follow(SeenTrack track, int object) {
        if (track.transponder != Truth.NOBODY && track.transponder != object) {
            passed.add(track.id);
        }
        track.transponder = object;
    }
}
