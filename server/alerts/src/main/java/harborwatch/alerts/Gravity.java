package harborwatch.alerts;

import harborwatch.model.Emergency;
import harborwatch.model.alert.Priority;
import harborwatch.model.alert.Signal;
import java.util.List;

/** Ranks the calls of one alert, of which the highest gives the words and the place. The ranks are stored. */
final class Gravity {
    private static final List<Emergency> LEAST_FIRST = List.of(
            Emergency.NONE,
            Emergency.SQUAWK_7600,
            Emergency.DISTRESS,
            Emergency.SQUAWK_7700,
            Emergency.SART,
            Emergency.EPIRB,
            Emergency.MAN_OVERBOARD,
            Emergency.SQUAWK_7500);

    /** Who has given a place. */
    private enum Giver {
        SENSOR,
        OFFICER,
        /** An officer, as the one where a person fell. */
        DATUM
    }

    private static final int GIVERS = Giver.values().length;

    private Gravity() {}

    static Emergency graverOf(Emergency one, Emergency other) {
        return LEAST_FIRST.indexOf(one) > LEAST_FIRST.indexOf(other) ? one : other;
    }

    static int ofWords(Signal call) {
        return ofWords(call.priority(), call.emergency(), call.isOfficers());
    }

    /** Of two calls that are as grave, an officer's leads. */
    static int ofWords(Priority priority, Emergency kind, boolean isOfficers) {
        return 2 * (priority.ordinal() + LEAST_FIRST.indexOf(kind)) + (isOfficers ? 1 : 0);
    }

    static int ofPlace(Signal call) {
        return ofPlace(call.priority(), call.emergency(), call.isOfficers());
    }

    /** The kinds are not ranked here, since a beacon's is graver than a radio's, but its position may be far rougher. */
    static int ofPlace(Priority priority, Emergency kind, boolean isOfficers) {
        Giver giver = !isOfficers ? Giver.SENSOR : kind == Emergency.MAN_OVERBOARD ? Giver.DATUM : Giver.OFFICER;
        return priority.ordinal() * GIVERS + giver.ordinal();
    }

    static boolean isOfficers(int ofPlace) {
        return ofPlace % GIVERS != Giver.SENSOR.ordinal();
    }

    static boolean isDatum(int ofPlace) {
        return ofPlace % GIVERS == Giver.DATUM.ordinal();
    }
}
