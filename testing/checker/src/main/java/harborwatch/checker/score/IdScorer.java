package harborwatch.checker.score;

import harborwatch.checker.score.Sample.Shown;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Status;
import harborwatch.simulator.world.Truth;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Follows nameless vessels' ids across each outage, which it knows by a gap in the samples. A track's object is that of its reports. */
public final class IdScorer {
    private static final long OUTAGE_MS = 20_000;
    /** How long after an outage the ids are judged. */
    public static final long JUDGED_AFTER_MS = 30_000;

    private static final double UNDER_WAY_MPS = 2;
    /** A steady ship stays within the gate of her dead reckoning, and within this of her velocity, from so long before the outage until she is judged. */
    private static final double STEADY_MPS = 1;

    private static final long STEADY_BEFORE_MS = 20_000;

    private final List<Voyage> voyages = new ArrayList<>();
    private List<Owned> owned = List.of();
    private final List<Truth> recent = new ArrayList<>();
    private long judgedAtMs;
    private Score.Ids ids = new Score.Ids(0, 0, 0, 0, 0, 0);

    private record Owned(SeenTrack track, int object) {}

    private record Motion(long timeMs, double x, double y, double vx, double vy) {
        static Motion of(Truth before, Truth now, int slot) {
            double seconds = (now.timeMs() - before.timeMs()) * 1e-3;
            double x = now.x()[slot];
            double y = now.y()[slot];
            return new Motion(now.timeMs(), x, y, (x - before.x()[slot]) / seconds, (y - before.y()[slot]) / seconds);
        }

        boolean leadsTo(Motion later) {
            double seconds = (later.timeMs - timeMs) * 1e-3;
            return Math.hypot(later.x - x - vx * seconds, later.y - y - vy * seconds) < Sample.SURFACE_GATE_M
                    && Math.hypot(later.vx - vx, later.vy - vy) < STEADY_MPS;
        }
    }

    private record Voyage(SeenTrack track, int object, Motion motion, boolean isSteady) {}

    void add(Truth truth, List<Shown> onScreen) {
        if (!recent.isEmpty()) {
            Truth last = recent.getLast();
            if (recent.size() > 2 && truth.timeMs() - last.timeMs() > OUTAGE_MS) {
                begin();
                judgedAtMs = truth.timeMs() + JUDGED_AFTER_MS;
            }
            voyages.replaceAll(one -> one.isSteady && !holdsOn(one, last, truth)
                    ? new Voyage(one.track, one.object, one.motion, false)
                    : one);
        }
        if (truth.timeMs() >= judgedAtMs) {
            voyages.forEach(this::judge);
            voyages.clear();
        }
        recent.addLast(truth);
        while (truth.timeMs() - recent.getFirst().timeMs() > STEADY_BEFORE_MS) {
            recent.removeFirst();
        }
        owned = onScreen.stream()
                .map(Shown::track)
                .filter(track -> track.status == Status.LIVE && track.identity == Identity.NONE)
                .filter(track -> track.owner().equals(new SeenTrack.Owner(track.object, true)))
                .map(track -> new Owned(track, track.object))
                .toList();
    }

    Score.Ids score() {
        return ids;
    }

    private void begin() {
        Truth before = recent.get(recent.size() - 2);
        Truth now = recent.getLast();
        voyages.clear();
        for (Owned one : owned) {
            int slot = now.slotOf(one.object);
            if (before.isPresent(one.object) && now.kinds()[slot] == Kind.VESSEL) {
                Motion motion = Motion.of(before, now, slot);
                var voyage = new Voyage(one.track, one.object, motion, false);
                boolean isSteady = Math.hypot(motion.vx, motion.vy) > UNDER_WAY_MPS
                        && !now.inHarbor()[slot]
                        && IntStream.range(1, recent.size())
                                .allMatch(i -> holdsOn(voyage, recent.get(i - 1), recent.get(i)));
                voyages.add(new Voyage(one.track, one.object, motion, isSteady));
            }
        }
    }

    private static boolean holdsOn(Voyage voyage, Truth before, Truth now) {
        return now.isPresent(voyage.object) && voyage.motion.leadsTo(Motion.of(before, now, now.slotOf(voyage.object)));
    }

    private void judge(Voyage voyage) {
        SeenTrack now = voyage.track.survivor();
        int object = now.isOnScreen ? now.owner().object() : Truth.NOBODY;
        boolean isKept = object == voyage.object && voyage.track.isOnScreen;
        boolean hasPassed = object != Truth.NOBODY && object != voyage.object;
        ids = new Score.Ids(
                ids.steady() + (voyage.isSteady ? 1 : 0),
                ids.kept() + (voyage.isSteady && isKept ? 1 : 0),
                ids.steadyPassed() + (voyage.isSteady && hasPassed ? 1 : 0),
                ids.followed() + 1,
                ids.wentOn() + (object != Truth.NOBODY ? 1 : 0),
                ids.passed() + (hasPassed ? 1 : 0));
    }
}
