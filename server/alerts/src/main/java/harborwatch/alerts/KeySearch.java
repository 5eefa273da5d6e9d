package harborwatch.alerts;

import harborwatch.alerts.Mail.Letter;
import harborwatch.model.alert.Craft;
import harborwatch.model.alert.Fleet;
import java.util.List;

/**
 * Does by a call's key what {@link Search} does by an identity. It takes an alert to the track that its call names, and brings
 * together the alerts that two shards have raised for one call and its resend. Those meet at a track, or else on the lower shard.
 */
final class KeySearch {
    private static final long ASKS_EVERY_MS = 1_000;

    private final int shard;
    private final Cases cases;
    private final Mail mail;
    private long askedMs;

    KeySearch(int shard, Cases cases, Mail mail) {
        this.shard = shard;
        this.cases = cases;
        this.mail = mail;
    }

    /** For a case that is new here. Once is enough to find a twin: a letter waits for its shard, and the later one's finds the earlier. */
    void announce(Case one) {
        if (one.isKnownOnlyByKey()) {
            long track = one.sought == null ? 0 : one.sought.id;
            mail.toAll().forEach(letter -> one.made.keys().forEach(key -> letter.keys.put(key, track)));
        }
    }

    /** For a case that has come: those which have one of its calls, itself included. */
    List<Case> twinsOf(Case arrived) {
        if (!arrived.isKnownOnlyByKey()) {
            return List.of();
        }
        List<Case> twins = arrived.made.keys().stream()
                .flatMap(key -> cases.withKey(key).stream())
                .filter(Case::stands)
                .distinct()
                .toList();
        twins.stream().filter(one -> one.track != 0).findFirst().ifPresent(tracked -> arrived.placeOn(tracked.track));
        return twins;
    }

    void lookHere(Case one, Fleet fleet, long nowMs) {
        SoughtTrack sought = one.sought;
        if (sought == null) {
            return;
        }
        if (one.stands() && fleet.craft(sought.id) != null) {
            one.placeOn(sought.id);
            cases.touch(one);
        } else if (sought.isNotAt(shard, nowMs) || sought.hasEnded(nowMs)) {
            one.sought = sought.hasEnded(nowMs) ? null : sought;
            cases.touch(one);
        }
    }

    void ask(List<Case> open, Fleet fleet, long nowMs) {
        if (Math.abs(nowMs - askedMs) >= ASKS_EVERY_MS) {
            askedMs = nowMs;
            open.stream().filter(one -> one.sought != null).forEach(this::announce);
            open.stream()
                    .filter(one -> SharedTrack.hasLostItsFormerCraft(one, fleet))
                    .flatMap(one -> one.made.officers().stream())
                    .filter(call -> call.track() != 0)
                    .forEach(call -> mail.toAll().forEach(letter -> letter.hidden.put(call.key(), call.track())));
        }
    }

    void read(Letter letter, Fleet fleet, long nowMs) {
        letter.keys.forEach((key, track) -> {
            List<Case> twins = cases.withKey(key).stream().filter(Case::stands).toList();
            boolean staysHere = twins.stream().anyMatch(one -> one.track != 0 || shard < letter.from);
            if (staysHere || fleet.craft(track) != null) {
                mail.to(letter.from).wantedKeys.add(key);
            } else if (track == 0) {
                send(key, letter.from);
            }
            if (track != 0 && fleet.craft(track) == null) {
                mail.to(letter.from).tracklessKeys.add(key);
            }
        });
        letter.hidden.forEach((key, track) -> {
            Craft heir = fleet.craft(fleet.heirOf(track));
            if (heir != null && heir.isOnScreen()) {
                mail.to(letter.from).shownAgain.put(key, heir.track());
            }
        });
        for (long key : letter.tracklessKeys) {
            cases.withKey(key).stream()
                    .filter(one -> one.sought != null && one.sought.isNotAt(letter.from, nowMs))
                    .forEach(cases::touch);
        }
        letter.wantedKeys.forEach(key -> send(key, letter.from));
    }

    private void send(long key, int toShard) {
        cases.withKey(key).stream().filter(Case::isKnownOnlyByKey).forEach(one -> cases.send(one, toShard));
    }
}
