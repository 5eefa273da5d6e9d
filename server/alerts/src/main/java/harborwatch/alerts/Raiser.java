package harborwatch.alerts;

import harborwatch.model.Emergency;
import harborwatch.model.alert.Alert.Origin;
import harborwatch.model.alert.AlertDraft;
import harborwatch.model.alert.AlertOutcome.Result;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Fleet;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Priority;
import harborwatch.model.alert.Signal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Opens cases while there is {@link Room}. Beyond that, one alert for each source counts the calls that have none. */
final class Raiser {

    private static final long MINUTE_MS = 60_000;
    private static final String ALL_SOURCES = "";
    private static final int MOST_COUNTED = 100_000;

    /** It has the first of these that is known. */
    private record Caller(
            long track, @Nullable String identity, @Nullable Place place) {}

    private final Cases cases;
    private final Search search;
    private final LongSupplier newIds;
    private final Room room = new Room();
    private final Map<String, Case> storms = new HashMap<>();
    /** Those that a storm has counted. One that is forgotten only makes it sound again. */
    private final SequencedSet<Caller> counted = new LinkedHashSet<>();

    Raiser(Cases cases, Search search, LongSupplier newIds) {
        this.cases = cases;
        this.search = search;
        this.newIds = newIds;
    }

    void recount(List<Case> all) {
        room.recount(all);
        storms.clear();
        all.stream().filter(one -> one.isStorm() && one.isOpen()).forEach(storm -> storms.put(storm.source, storm));
    }

    /** If there is no room, the ruling is on the alert that counts the call. */
    Ruling raise(Signal signal, long track, String source, Fleet fleet, long nowMs) {
        if (!room.isLeftFor(source, signal.emergency())) {
            var caller = new Caller(
                    track,
                    track == 0 ? signal.identity() : null,
                    track == 0 && signal.identity() == null ? signal.place() : null);
            Case storm = countInStorm(caller, source, nowMs);
            storm.alert.sensor = storm.alert.sensor == null ? signal.sensor() : storm.alert.sensor;
            return new Ruling(Result.FULL, storm);
        }
        Case raised = open(signal.emergency(), track, source, nowMs);
        raised.alert.identity = signal.identity();
        raised.alert.sensor = signal.sensor();
        raised.made.add(signal);
        raised.trace.locate(signal, nowMs);
        raised.quote(signal, nowMs);
        raised.alert.priority = signal.priority();
        if (signal.type() == Signal.Type.MENTION) {
            raised.keepMention(signal);
        }
        raised.calledAs = signal.casualtyKey();
        raised.saidMs = signal.madeMs();
        raised.witnesses.add(signal, nowMs);
        long lateMinutes = (nowMs - signal.saidMs()) / MINUTE_MS;
        if (lateMinutes > 0) {
            raised.alert.calledMs = signal.saidMs();
            raised.notes.remark(
                    "This came %d min late. It is dated %s.".formatted(lateMinutes, dateOf(signal.saidMs())), nowMs);
        }
        search.askAtOnce(raised, fleet, nowMs);
        cases.touch(raised);
        return Ruling.standing(raised);
    }

    static String dateOf(long timeMs) {
        return Instant.ofEpochMilli(timeMs).truncatedTo(ChronoUnit.SECONDS).toString();
    }

    /** For a casualty whose call is not known: one of a release before alerts, or one that has its distress from another track. */
    void raiseFor(long track, Emergency emergency, long saidMs, long nowMs) {
        if (room.isLeftFor(ALL_SOURCES, emergency)) {
            open(emergency, track, ALL_SOURCES, nowMs).saidMs = saidMs;
        } else if (!counted.contains(new Caller(track, null, null))) {
            countInStorm(new Caller(track, null, null), ALL_SOURCES, nowMs);
        }
    }

    /** Counts a call for which there was no room. It may be the real one, so no acknowledgement covers a further caller. */
    private Case countInStorm(Caller caller, String source, long nowMs) {
        String flooder = room.isFull() ? ALL_SOURCES : source;
        Case storm = storms.get(flooder);
        if (storm == null || !storm.isOpen()) {
            storm = open(Emergency.DISTRESS, 0, flooder, nowMs);
            storm.alert.text = "More calls have come than can have alerts. Close some, or mute the sensor.";
            storms.put(flooder, storm);
        }
        if (counted.add(caller) || storm.alert.isStale) {
            storm.soundAgain(nowMs);
        }
        if (counted.size() > MOST_COUNTED) {
            counted.removeFirst();
        }
        storm.alert.isStale = false;
        storm.alert.count++;
        storm.heardMs = nowMs;
        cases.touch(storm);
        return storm;
    }

    private Case open(Emergency emergency, long track, String source, long nowMs) {
        var opened = new Case(
                new AlertDraft(newIds.getAsLong(), Cause.DISTRESS, Priority.WARNING, nowMs, new Origin(0, 0, nowMs)));
        opened.signal(emergency, nowMs);
        opened.track = track;
        opened.source = source;
        opened.heardMs = nowMs;
        cases.add(opened);
        room.count(opened);
        return opened;
    }
}
