package harborwatch.alerts;

import harborwatch.alerts.Mail.Letter;
import harborwatch.model.Identity;
import harborwatch.model.alert.Craft;
import harborwatch.model.alert.Fleet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Takes an alert that has no track, or has lost it, to its craft. Its shard asks all others again and again, and sends the alert to one that has
 * found the identity. Nothing here has to outlast a takeover.
 */
final class Search {
    private static final long ASKS_EVERY_MS = 1_000;
    private static final long ASKS_FOR_STALE_EVERY_MS = 10_000;

    private static final long CANCELLED_FOR_MS = 60_000;

    private record Seeker(int shard, long askedMs) {}

    private final int shard;
    private final Cases cases;
    private final Mail mail;
    private final Map<Long, Seeker> seekers = new HashMap<>();
    private long askedMs;

    Search(int shard, Cases cases, Mail mail) {
        this.shard = shard;
        this.cases = cases;
        this.mail = mail;
    }

    /** One that was cancelled before it was placed goes on for a while, in case its craft's shard has raised the same call. */
    static boolean seeks(Case one, long nowMs) {
        boolean isJustCancelled =
                one.isOpen() && one.cancelledMs != 0 && one.alert.track == 0 && nowMs - one.heardMs < CANCELLED_FOR_MS;
        return one.track == 0
                && one.calledAs != Identity.NONE
                && (isJustCancelled || (one.stands() && !one.isGivenUp()));
    }

    List<Case> seeking(long identity, long nowMs) {
        return cases.answeringTo(identity).stream()
                .filter(one -> seeks(one, nowMs))
                .toList();
    }

    /** Gives a case the track of its craft, if that is here. */
    void lookHere(Case one, Fleet fleet, long nowMs) {
        List<Craft> found = seeks(one, nowMs) ? Craft.distinct(fleet.answeringTo(one.calledAs)) : List.of();
        if (!found.isEmpty()) {
            one.placeOn(found.getFirst().track());
            cases.touch(one);
        }
    }

    void ask(List<Case> all, long nowMs) {
        seekers.values().removeIf(seeker -> nowMs - seeker.askedMs > 2 * ASKS_FOR_STALE_EVERY_MS);
        List<Case> seeking = all.stream().filter(one -> seeks(one, nowMs)).toList();
        boolean isUrgent = seeking.stream().anyMatch(one -> !one.alert.isStale);
        if (!seeking.isEmpty() && nowMs - askedMs >= (isUrgent ? ASKS_EVERY_MS : ASKS_FOR_STALE_EVERY_MS)) {
            askedMs = nowMs;
            for (Letter letter : mail.toAll()) {
                letter.sought.clear();
                seeking.forEach(one -> letter.sought.add(one.calledAs));
            }
        }
    }

    void askAtOnce(Case raised, long nowMs) {
        if (seeks(raised, nowMs)) {
            mail.toAll().forEach(letter -> letter.sought.add(raised.calledAs));
        }
    }

    void read(Letter letter, Fleet fleet, long nowMs) {
        for (long identity : letter.sought) {
            seekers.put(identity, new Seeker(letter.from, nowMs));
            // Two shards that seek one craft have alerts for one call, which meet on the lower.
            boolean seeksToo = shard < letter.from && !seeking(identity, nowMs).isEmpty();
            if (seeksToo || !fleet.answeringTo(identity).isEmpty()) {
                mail.to(letter.from).found.add(identity);
            }
        }
        for (long identity : letter.found) {
            seeking(identity, nowMs).forEach(one -> cases.send(one, letter.from));
        }
    }

    /** Sends for the alert that another shard has for this identity. Returns false if none is known. */
    boolean sendFor(long identity) {
        Seeker seeker = seekers.remove(identity);
        if (seeker != null) {
            mail.to(seeker.shard).found.add(identity);
        }
        return seeker != null;
    }
}
