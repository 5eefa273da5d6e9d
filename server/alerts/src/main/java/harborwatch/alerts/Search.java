package harborwatch.alerts;

import com.google.common.collect.HashBasedTable;
import harborwatch.alerts.Mail.Letter;
import harborwatch.model.Bbox;
import harborwatch.model.Degrees;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.alert.Craft;
import harborwatch.model.alert.Fleet;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Sighting;
import harborwatch.model.alert.Signal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes an alert that has no track, has lost it, or is on one that is only near, to its craft. Its shard asks all others again and again, and sends the alert to one that has
 * found a craft which fits it. Nothing here has to outlast a takeover.
 */
final class Search {
    private static final long ASKS_EVERY_MS = 1_000;
    private static final long ASKS_FOR_STALE_EVERY_MS = 10_000;

    private static final long CANCELLED_FOR_MS = 60_000;

    /** An alert that is sent for comes well within this time, unless its shard is changing its worker. */
    private static final long HOLD_MS = 2_000;

    /** Within this time a new worker hears of its neighbours' casualties, and of those that other shards seek. */
    private static final long UNINFORMED_MS = 1_200;

    /** Within this time comes an alert that is sent for, or word of one that the sender of a stalled report has raised meanwhile. */
    private static final long LETTER_MS = 500;

    /** A neighbour's casualty has no double further than this from the edge. */
    private static final double EDGE_M = 500;

    private record Request(List<Sighting> sought, long askedMs) {}

    private final int shard;
    private final Cases cases;
    private final Mail mail;
    /** By identity, and by the shard that seeks it. */
    private final HashBasedTable<Long, Integer, Request> requests = HashBasedTable.create();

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

    /** For a case that has come: those which may be for the same call, and which no track will unite with it. */
    List<Case> peersOf(Case arrived, Fleet fleet, long nowMs) {
        if (!isOnlyAPlace(arrived)) {
            return seeking(arrived.calledAs, nowMs);
        }
        List<Case> peers = cases.answeringTo(Identity.NONE).stream()
                .filter(one -> one.stands() && one.trace.fits(arrived.trace.last(fleet), fleet))
                .collect(Collectors.toCollection(ArrayList::new));
        if (peers.stream().allMatch(one -> one.track == 0)) {
            peers.addAll(takersOf(arrived.alert.sensor, arrived.alert.emergency, arrived.trace.last(fleet), fleet));
        }
        peers.stream().filter(one -> one.track != 0).findFirst().ifPresent(tracked -> arrived.placeOn(tracked.track));
        return peers;
    }

    /** The cases on tracks that have taken a nameless report, and so may since have got a name. */
    private List<Case> takersOf(@Nullable String sensor, Emergency kind, Sighting place, Fleet fleet) {
        return cases.matching(one -> one.stands()
                && one.track != 0
                && !one.isOfficers()
                && one.witnesses.sensors().contains(sensor)
                && one.gist.includes(kind)
                && place.mayBe(one.trace.last(fleet).nameless()));
    }

    /** A nameless report that was long on its way here has an alert at its sender, which is sent for. */
    void claim(Signal report, int sender, Fleet fleet) {
        if (report.identity() == null) {
            for (Case taker : takersOf(report.sensor(), report.emergency(), report.sighting(), fleet)) {
                mail.to(sender).found.put(Identity.NONE, report.sighting());
                taker.heldUntilMs = taker.alert.raisedMs + HOLD_MS;
            }
        }
    }

    /** The shard that has passed an old report on may have raised its alert meanwhile, so a new case waits for word of that. */
    void awaitSender(Case called, Signal report, Fleet fleet, long nowMs) {
        if (called.published == null
                && nowMs - report.madeMs() >= Signal.STALLED_MS
                && report.place() != null
                && fleet.isAnotherShards(report.place())) {
            called.heldUntilMs = Math.max(called.heldUntilMs, called.alert.raisedMs + LETTER_MS);
        }
    }

    /** For a case that is not yet published: it waits a moment, if its casualty may have an alert on another shard. */
    void holdBack(Case raised, Fleet fleet, long nowMs) {
        long heldUntilMs = raised.heldUntilMs;
        // A gateway has asked every shard before it brings a call, but a report is heard wherever it falls.
        boolean isByReport = raised.track != 0 && !raised.trace.isByIdentityAlone;
        if ((raised.track != 0 && sendFor(raised.calledAs, raised.trace.last(fleet)))
                || (isByReport && fleet.mayBeANeighboursCasualty(raised.track))) {
            raised.heldUntilMs = raised.alert.raisedMs + HOLD_MS;
        } else if (isByReport && raised.alert.raisedMs == nowMs && fleet.wasTakenOverWithin(UNINFORMED_MS)) {
            long waitMs = inquire(raised, fleet);
            // The takeover may have held the report up, and that counts.
            raised.heldUntilMs = Math.max(heldUntilMs, Math.min(nowMs + waitMs, raised.saidMs + HOLD_MS));
        }
        if (raised.heldUntilMs != heldUntilMs || raised.heldUntilMs <= nowMs) {
            cases.touch(raised);
        }
    }

    /** For a new worker, which may not have heard of a twin yet. Returns how long word of one may take. */
    private long inquire(Case raised, Fleet fleet) {
        Sighting craft = raised.trace.last(fleet);
        if (raised.calledAs != Identity.NONE) {
            mail.toAll().forEach(letter -> letter.found.put(raised.calledAs, craft));
        }
        if (craft.place() == null || isNearAnEdge(craft.place(), fleet)) {
            return UNINFORMED_MS;
        }
        return raised.calledAs == Identity.NONE ? 0 : LETTER_MS;
    }

    private static boolean isNearAnEdge(Place place, Fleet fleet) {
        Bbox near = new Bbox(place.lonE7(), place.latE7(), place.lonE7(), place.latE7())
                .widened(EDGE_M / Degrees.METRES_PER_DEGREE);
        return IntStream.of(near.southE7(), place.latE7(), near.northE7())
                .anyMatch(latE7 -> IntStream.of(near.westE7(), place.lonE7(), near.eastE7())
                        .anyMatch(lonE7 -> fleet.isAnotherShards(new Place(latE7, lonE7, 0))));
    }

    private static boolean isOnlyAPlace(Case one) {
        return one.stands() && one.answersTo(Identity.NONE) && one.track == 0 && one.alert.track == 0;
    }

    private List<Case> seeking(long identity, long nowMs) {
        return identity == Identity.NONE
                ? List.of()
                : cases.answeringTo(identity).stream()
                        .filter(one -> seeks(one, nowMs) && one.sought == null)
                        .toList();
    }

    private static boolean seeksABetter(Case one, Fleet fleet) {
        return one.stands() && one.calledAs != Identity.NONE && one.trace.isOnlyNear(fleet);
    }

    /** Takes a case off its track if one of these is on the spot of its calls. */
    private boolean leavesFor(Collection<Sighting> found, Case one, Fleet fleet) {
        if (found.stream().anyMatch(one.trace::prefers)) {
            fleet.mark(one.track, Emergency.NONE, 0);
            one.leaveTrack();
            cases.touch(one);
            return true;
        }
        for (Sighting craft : found) {
            if (craft.track() != one.track && one.trace.noteNamesake(craft.track())) {
                cases.touchLazily(one);
            }
        }
        return false;
    }

    /** Gives a case the track of its craft, if that is here. */
    void lookHere(Case one, Fleet fleet, long nowMs) {
        if (seeksABetter(one, fleet)) {
            List<Sighting> here = fleet.answeringTo(one.calledAs).stream()
                    .filter(craft -> craft.suppressedFor() == 0)
                    .map(Craft::sighting)
                    .toList();
            var _ = leavesFor(here, one, fleet);
        }
        if (!seeks(one, nowMs)) {
            return;
        }
        List<Craft> fitting = fleet.answeringTo(one.calledAs).stream()
                .filter(craft -> recognises(one, craft.sighting(), fleet))
                .toList();
        List<Sighting> found = one.trace.last(fleet).candidatesAmong(fitting, List.of());
        if (!found.isEmpty()) {
            one.placeOn(found.getFirst().track());
            cases.touch(one);
        }
    }

    private boolean recognises(Case one, Sighting found, Fleet fleet) {
        boolean fits = one.trace.fits(found, fleet);
        if (!fits && one.trace.noteNamesake(found.track())) {
            cases.touchLazily(one);
        }
        return fits;
    }

    void ask(List<Case> all, Fleet fleet, long nowMs) {
        requests.values().removeIf(request -> nowMs - request.askedMs > 2 * ASKS_FOR_STALE_EVERY_MS);
        List<Case> seeking = all.stream()
                .filter(one -> seeks(one, nowMs) || seeksABetter(one, fleet))
                .toList();
        boolean isUrgent = seeking.stream().anyMatch(one -> nowMs - one.heardMs < Casualties.HOLD_MS);
        if (!seeking.isEmpty() && nowMs - askedMs >= (isUrgent ? ASKS_EVERY_MS : ASKS_FOR_STALE_EVERY_MS)) {
            askedMs = nowMs;
            for (Letter letter : mail.toAll()) {
                letter.sought.clear();
                seeking.forEach(one ->
                        letter.sought.put(one.calledAs, one.track == 0 ? one.trace.last(fleet) : one.trace.spot()));
            }
        }
    }

    void askAtOnce(Case raised, Fleet fleet, long nowMs) {
        if (seeks(raised, nowMs)) {
            mail.toAll().forEach(letter -> letter.sought.put(raised.calledAs, raised.trace.last(fleet)));
        }
    }

    void read(Letter letter, Fleet fleet, long nowMs) {
        letter.sought.asMap().forEach((identity, sought) -> {
            requests.put(identity, letter.from, new Request(List.copyOf(sought), nowMs));
            var here = new ArrayList<Sighting>();
            fleet.answeringTo(identity).forEach(craft -> here.add(craft.sighting()));
            if (shard < letter.from) {
                // Two shards that seek one craft have alerts for one call, which meet on the lower.
                seeking(identity, nowMs).forEach(one -> here.add(one.trace.last(fleet)));
            }
            if (!here.isEmpty()) {
                mail.to(letter.from).found.replaceValues(identity, here);
            }
        });
        for (Map.Entry<Long, Collection<Sighting>> found : letter.found.asMap().entrySet()) {
            for (Case one : cases.answeringTo(found.getKey())) {
                boolean isWanted = seeksABetter(one, fleet)
                        ? leavesFor(found.getValue(), one, fleet)
                        : (seeks(one, nowMs) || isOnlyAPlace(one))
                                && found.getValue().stream().anyMatch(craft -> recognises(one, craft, fleet));
                if (isWanted) {
                    cases.send(one, letter.from);
                }
            }
        }
    }

    /** Sends for the alerts that other shards have for this craft. Returns false if none is known. */
    private boolean sendFor(long identity, Sighting craft) {
        List<Integer> seekers = requests.row(identity).entrySet().stream()
                .filter(request -> request.getValue().sought.stream().anyMatch(craft::mayBe))
                .map(Map.Entry::getKey)
                .toList();
        for (int seeker : seekers) {
            requests.remove(identity, seeker);
            mail.to(seeker).found.put(identity, craft);
        }
        return !seekers.isEmpty();
    }

    /** No new alert need wait for one that has come. */
    void noteArrival(Case arrived) {
        if (arrived.calledAs != Identity.NONE) {
            requests.row(arrived.calledAs).clear();
            cases.answeringTo(arrived.calledAs).stream()
                    .filter(one -> one.published == null)
                    .forEach(held -> {
                        held.heldUntilMs = 0;
                        cases.touch(held);
                    });
        }
    }
}
