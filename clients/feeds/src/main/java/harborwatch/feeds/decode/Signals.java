package harborwatch.feeds.decode;

import harborwatch.feeds.decode.Decoding.Sensor;
import harborwatch.model.Condition;
import harborwatch.model.Degrees;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.NavStatus;
import harborwatch.model.Observations;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Signal;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes on distress, and its end, that a message signals without a position. Each becomes an observation at the craft's
 * last known position, with an error that fits its age. With none, it goes to the cluster as it is.
 */
public final class Signals {
    public static final char CANCELLED = Condition.with(Condition.NONE, NavStatus.DISTRESS_CANCELLED);

    private static final Skip UNPLACED =
            Skip.noPosition("a distress call or its end, from a craft whose position is not known yet");

    private final Decoding out;
    private final Calls calls;

    Signals(Decoding out, Calls calls) {
        this.out = out;
        this.calls = calls;
    }

    /** For a call that is made once, and that the craft's own positions say nothing of. It holds until that time. */
    public void open(String identity, Emergency emergency, long timeMs, long untilMs, @Nullable Sighting stated) {
        long key = Identity.keyOf(identity);
        Emergency ofBeacon = Emergency.ofBeacon(key);
        calls.open(key, ofBeacon == Emergency.NONE ? emergency : ofBeacon, timeMs, untilMs, stated);
    }

    /** The craft's later positions are no longer marked. */
    public void close(String identity, long timeMs, @Nullable Sighting stated) {
        calls.cancel(Identity.keyOf(identity), timeMs, stated);
    }

    /** For words that a person must judge. */
    public void mention(Sensor sensor, String identity, String text, long timeMs) {
        Sighting last = knowsPlaceOf(identity, timeMs) ? lastSighting(identity) : null;
        Place place = last == null ? null : last.placeAt(timeMs);
        out.call(new Signal(Signal.Type.MENTION, Emergency.NONE, sensor.name(), identity, timeMs, timeMs, place, text));
    }

    /** The time to give a call that was heard then. It is a little later if it would else not follow the craft's last word. */
    public long saidMs(String identity, long heardMs) {
        return calls.saidMs(Identity.keyOf(identity), heardMs);
    }

    public boolean isCancelled(String identity, long timeMs, @Nullable Sighting stated) {
        return calls.isCancelled(identity, timeMs, stated);
    }

    /** Whether this feed has heard a call that still holds. */
    public boolean isOpen(String identity, long timeMs) {
        return calls.isOpen(identity, timeMs);
    }

    /** For an alert with a name of its own, which may be cancelled on another connection. */
    public void noteSender(String alert, String sender) {
        calls.noteSender(alert, sender);
    }

    public String senderOf(String alert, String otherwise) {
        return calls.senderOf(alert, otherwise);
    }

    public @Nullable Sighting lastSighting(String identity) {
        return calls.lastSighting(Identity.keyOf(identity));
    }

    /** Whether a word that states its place is surely from the one craft that this feed sees with its identity. */
    public boolean isFromLastSeen(String identity, Sighting stated) {
        return knowsPlaceOf(identity, stated.timeMs()) && calls.isOfLastSeen(stated);
    }

    /** Whether a word can be put where its identity was last seen. That may else be at a namesake. */
    private boolean knowsPlaceOf(String identity, long timeMs) {
        return lastSighting(identity) != null && !calls.mayBeShared(Identity.keyOf(identity), timeMs);
    }

    /** {@link Emergency#NONE} cancels. */
    public void report(Sensor sensor, String identity, Emergency emergency, long timeMs, Supplier<String> place) {
        report(sensor, identity, emergency, null, timeMs, place);
    }

    /** For a call that may have come as a text. */
    public void report(
            Sensor sensor,
            String identity,
            Emergency emergency,
            @Nullable String words,
            long timeMs,
            Supplier<String> place) {
        Sighting last = knowsPlaceOf(identity, timeMs) ? lastSighting(identity) : null;
        if (last != null && emergency == Emergency.NONE) {
            cancel(sensor, last, timeMs, place);
            return;
        }
        if (last != null) {
            report(sensor, last, emergency, words, timeMs, place);
            return;
        }
        call(sensor, identity, emergency, saidMs(identity, timeMs), null, words);
        out.skip(UNPLACED, place);
    }

    /**
     * For a cancellation without a place from another device than gives the craft's positions. Only the cluster knows
     * whether it may be a namesake's.
     */
    public void cancelUnplaced(Sensor sensor, String identity, long timeMs, Supplier<String> place) {
        if (call(sensor, identity, Emergency.NONE, saidMs(identity, timeMs), null, null)
                || !knowsPlaceOf(identity, timeMs)) {
            out.skip(UNPLACED, place);
        } else {
            report(sensor, identity, Emergency.NONE, timeMs, place);
        }
    }

    private boolean call(
            Sensor sensor,
            @Nullable String identity,
            Emergency emergency,
            long saidMs,
            @Nullable Place place,
            @Nullable String words) {
        boolean cancels = emergency == Emergency.NONE;
        Emergency ofBeacon = identity == null ? Emergency.NONE : Emergency.ofBeacon(Identity.keyOf(identity));
        return out.call(new Signal(
                cancels ? Signal.Type.CANCELLATION : Signal.Type.CALL,
                cancels ? emergency : Transponders.either(ofBeacon, emergency),
                sensor.name(),
                identity,
                saidMs,
                saidMs,
                place,
                words));
    }

    /** A cancellation must reach each track that has the alarm. */
    private void cancel(Sensor sensor, Sighting last, long timeMs, Supplier<String> place) {
        report(sensor, last, Emergency.NONE, timeMs, place);
        Sighting called = calls.takePlaceOfCall(last.identity());
        if (called != null
                && called.mayBe(last)
                && (called.latE7() != last.latE7() || called.lonE7() != last.lonE7())) {
            report(sensor, called, Emergency.NONE, timeMs, place);
        }
    }

    /** {@link Emergency#NONE} cancels. */
    public void report(Sensor sensor, Sighting last, Emergency emergency, long heardMs, Supplier<String> place) {
        report(sensor, last, emergency, null, heardMs, place);
    }

    private void report(
            Sensor sensor,
            Sighting last,
            Emergency emergency,
            @Nullable String words,
            long heardMs,
            Supplier<String> place) {
        long saidMs = calls.saidMs(last.identity(), heardMs);
        // An observation has no room for words.
        if (out.isLate() || words != null) {
            call(
                    sensor,
                    Identity.text(last.identity(), last.identityText()),
                    emergency,
                    saidMs,
                    last.placeAt(saidMs),
                    words);
        }
        if (out.isLate()) {
            // As a late position, it would make an old fix the last known one, under a new time.
            return;
        }
        // A cancellation comes after the last marked position, even by a fast clock.
        long timeMs = emergency == Emergency.NONE
                ? Math.max(saidMs, Math.min(last.timeMs() + 1, heardMs + Calls.MOST_LEAD_MS))
                : saidMs;
        double lat = Degrees.fromE7(last.latE7());
        int row = out.begin(sensor, timeMs, lat, Degrees.fromE7(last.lonE7()), last.kind(), place);
        if (row >= 0) {
            Observations batch = out.batch();
            Emergency named = Transponders.either(Emergency.ofBeacon(last.identity()), emergency);
            batch.identity[row] = last.identity();
            batch.identityText[row] = last.identityText();
            batch.errM[row] = last.errorAt(timeMs);
            batch.condition[row] = emergency == Emergency.NONE ? CANCELLED : Condition.with(Condition.NONE, named);
            batch.setSignalTime(row, saidMs);
            out.commitSignal(place);
        }
    }
}
