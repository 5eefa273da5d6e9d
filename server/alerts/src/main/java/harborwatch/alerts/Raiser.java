package harborwatch.alerts;

import harborwatch.model.Emergency;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.Alert.Origin;
import harborwatch.model.alert.AlertDraft;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Priority;
import harborwatch.model.alert.Signal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Opens cases while there is {@link Room}. Beyond that, one alert for each source counts the calls that have none. */
final class Raiser {
    /** An alert that is sent for comes well within this time, unless its shard is changing its worker. */
    private static final long HOLD_MS = 2_000;

    private static final long MINUTE_MS = 60_000;
    private static final String ALL_SOURCES = "";

    private final Cases cases;
    private final Search search;
    private final LongSupplier newIds;
    private final Room room = new Room();
    private final Map<String, Case> storms = new HashMap<>();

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

    /** Null if there is no room. */
    @Nullable
    Case raise(Signal signal, long track, String source, long nowMs) {
        if (!room.isLeftFor(source, signal.emergency())) {
            return null;
        }
        Case raised = open(signal.emergency(), track, source, nowMs);
        raised.alert.identity = signal.identity();
        raised.alert.sensor = signal.sensor();
        raised.alert.place = signal.place();
        raised.alert.text = signal.text();
        if (!signal.tellsOfTrouble()) {
            raised.alert.priority = Priority.CAUTION;
        }
        raised.calledAs = signal.identityKey();
        raised.saidMs = signal.saidMs();
        raised.witnesses.add(signal);
        long lateMinutes = (nowMs - signal.saidMs()) / MINUTE_MS;
        if (lateMinutes > 0) {
            raised.alert.calledMs = signal.saidMs();
            String made = Instant.ofEpochMilli(signal.saidMs())
                    .truncatedTo(ChronoUnit.SECONDS)
                    .toString();
            raised.note(Alert.SYSTEM, "This came %d min late. It is dated %s.".formatted(lateMinutes, made), nowMs);
        }
        if (track != 0 && search.sendFor(raised.calledAs)) {
            raised.heldUntilMs = nowMs + HOLD_MS;
        }
        search.askAtOnce(raised, nowMs);
        cases.touch(raised);
        return raised;
    }

    /** For a casualty whose call is not known: one of a release before alerts, or one that has its distress from another track. */
    void raiseFor(long track, Emergency emergency, long saidMs, long nowMs) {
        if (room.isLeftFor(ALL_SOURCES, emergency)) {
            open(emergency, track, ALL_SOURCES, nowMs).saidMs = saidMs;
        }
    }

    /** Counts a call for which there was no room. */
    Case countInStorm(Signal signal, String source, long nowMs) {
        String flooder = room.isFull() ? ALL_SOURCES : source;
        Case storm = storms.get(flooder);
        if (storm == null || !storm.isOpen()) {
            storm = open(Emergency.DISTRESS, 0, flooder, nowMs);
            storm.alert.sensor = signal.sensor();
            storm.alert.text = "More calls have come than can have alerts. Close some, or mute the sensor.";
            storms.put(flooder, storm);
        }
        if (storm.alert.isStale) {
            storm.soundAgain(nowMs);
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
