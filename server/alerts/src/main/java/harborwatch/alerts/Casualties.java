package harborwatch.alerts;

import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.alert.Craft;
import harborwatch.model.alert.Fleet;
import java.util.HashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps alerts and tracks in step: a casualty has exactly one active alert, and a track shows the emergency of that. */
final class Casualties {
    /** An unanswered call is repeated about every four minutes. */
    static final long HOLD_MS = 900_000;

    /** A plot cannot say that a transponder has stopped signalling. */
    private static final long HOLD_ON_PLOTS_MS = 1_800_000;

    private final Cases cases;
    private final Raiser raiser;

    Casualties(Cases cases, Raiser raiser) {
        this.cases = cases;
        this.raiser = raiser;
    }

    /** For a case that may have lost its track. Its alert then stays on the list, and names the track that it had. */
    void noteAnchor(Case one) {
        if (one.track == 0 && one.alert.track != 0 && one.isActive()) {
            one.alert.isActive = false;
            one.alert.isLost = true;
        }
        cases.touchLazily(one);
    }

    /** Of one craft's alerts, leaves one that stands, and one for each cancellation. */
    void unite(List<Case> related, long nowMs) {
        var oldest = new HashMap<Long, Case>();
        List<Case> candidates = related.stream()
                .filter(one -> one.stands() || (one.isOpen() && one.cancelledMs != 0))
                .sorted(Case.OLDEST_FIRST)
                .toList();
        for (Case one : candidates) {
            Case older = oldest.putIfAbsent(one.cancelledMs, one);
            if (older != null) {
                absorb(older, one, nowMs);
            }
        }
    }

    /** @param isAnswered a signal of this step accounts for the track's emergency, though it has raised nothing */
    void reconcile(long track, boolean isAnswered, Fleet fleet, long nowMs) {
        unite(cases.onTrack(track), nowMs);
        Craft craft = fleet.craft(track);
        if (craft != null
                && craft.emergency() != Emergency.NONE
                && !isAnswered
                && cases.onTrack(track).isEmpty()) {
            raiser.raiseFor(track, craft.emergency(), craft.timeMs(), nowMs);
        }
        List<Case> own = cases.onTrack(track);
        own.stream()
                .filter(one -> one.isActive() || (one.isOpen() && one.alert.track != track))
                .forEach(one -> describe(one, craft));
        if (craft != null && (isAnswered || !own.isEmpty())) {
            Case shown =
                    own.stream().filter(one -> signals(one, craft)).findAny().orElse(null);
            fleet.mark(
                    track, shown == null ? Emergency.NONE : shown.alert.emergency, shown == null ? 0 : shown.heardMs);
        }
    }

    private void describe(Case one, @Nullable Craft craft) {
        one.alert.track = one.track;
        if (craft != null) {
            one.alert.identity = craft.identity() == null ? one.alert.identity : craft.identity();
            one.alert.place = one.alert.place == null ? craft.place() : one.alert.place;
            one.sends = craft.sentIdentity();
            one.calledAs = one.calledAs == Identity.NONE ? one.sends : one.calledAs;
            one.given = craft.identity() == null ? Identity.NONE : Identity.keyOf(craft.identity());
        }
        cases.touchLazily(one);
    }

    /** Most calls are sent once, and not every sensor passes them on, so it takes calm reports over a long time to end one. */
    private static boolean signals(Case one, Craft craft) {
        long calmMs = craft.timeMs() - one.heardMs;
        boolean hasLapsed = craft.sentIdentity() == Identity.NONE
                ? calmMs >= HOLD_MS
                : craft.namedMs() - one.heardMs >= HOLD_MS || calmMs >= HOLD_ON_PLOTS_MS;
        return one.isActive() && !hasLapsed && (one.alert.doubt == null || craft.isOnlyCalled());
    }

    private void absorb(Case older, Case younger, long nowMs) {
        if (younger.alert.emergency != Emergency.NONE
                && (younger.saidMs > older.saidMs || older.isGraver(younger.alert.emergency))) {
            older.show(younger.alert.emergency, nowMs);
        }
        boolean isNews = (older.alert.isStale && !younger.alert.isStale)
                || (older.alert.doubt != null && younger.alert.doubt == null);
        if (isNews) {
            older.soundAgain(nowMs);
        }
        if (older.alert.acknowledged == null && older.alert.emergency == younger.alert.emergency) {
            older.alert.acknowledged = younger.alert.acknowledged;
        }
        older.alert.isActive |= younger.alert.isActive;
        older.alert.isLost &= younger.alert.isLost;
        older.alert.isStale &= younger.alert.isStale;
        older.alert.doubt = younger.alert.doubt == null ? null : older.alert.doubt;
        older.alert.text = older.alert.text == null ? younger.alert.text : older.alert.text;
        older.alert.place = older.alert.place == null ? younger.alert.place : older.alert.place;
        older.calledAs = older.calledAs == Identity.NONE ? younger.calledAs : older.calledAs;
        older.saidMs = Math.max(older.saidMs, younger.saidMs);
        older.heardMs = Math.max(older.heardMs, younger.heardMs);
        older.witnesses.addAll(younger.witnesses);
        cases.merge(younger, older, nowMs);
    }
}
