package harborwatch.feeds.ais;

import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.decode.Units;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.NavStatus;
import java.util.Map;
import java.util.regex.Pattern;

/** The distress that ships signal apart from their positions: in a safety text, or in a selective call (DSC). */
final class Distress {
    /** A call is repeated about every four minutes until it is answered, and a ship at anchor reports every three. */
    private static final long LIFE_MS = 15 * Units.MINUTE;

    private static final Pattern CALL = Pattern.compile(
            "\\b(MAY ?DAY|SOS|IN DISTRESS|DISTRESS (ALERT|CALL)|SINKING|ABANDON(ING)? SHIP|(SART|EPIRB) ACTIVE)\\b|^DISTRESS\\b");
    private static final Pattern OVERBOARD = Pattern.compile("\\b(MOB ACTIVE|(MAN|PERSON) OVER ?BOARD)\\b|^MOB$");
    private static final Pattern OVER =
            Pattern.compile("\\b(CANCEL\\w*|FEENEE|FINI|FALSE ALARM|(SART|MOB|EPIRB) OFF)\\b");
    /** An exercise, a warning, or another ship's distress. */
    private static final Pattern NOT_OWN =
            Pattern.compile("\\b(TEST\\w*|DRILL|EXERCISE|SECURITE|RELAY|RECEIVED|SEELONCE|SILENCE)\\b");

    private record Call(Emergency emergency, long timeMs) {}

    private final Map<Integer, Call> calls = new Recent<>(10_000);

    /** Returns true if the text begins or ends its sender's distress. */
    boolean onText(int mmsi, String text, long timeMs) {
        if (OVER.matcher(text).find()) {
            return calls.remove(mmsi) != null;
        }
        boolean overboard = OVERBOARD.matcher(text).find();
        if ((!overboard && !CALL.matcher(text).find()) || NOT_OWN.matcher(text).find()) {
            return false;
        }
        onCall(mmsi, overboard ? Emergency.MAN_OVERBOARD : Emergency.DISTRESS, timeMs);
        return true;
    }

    /** {@link Emergency#NONE} cancels. Many ships share the MMSI 0, so it stands for none of them. */
    void onCall(int mmsi, Emergency emergency, long timeMs) {
        if (emergency == Emergency.NONE) {
            calls.remove(mmsi);
        } else if (mmsi != 0) {
            Emergency ofBeacon = Emergency.ofBeacon(Identity.mmsi(mmsi));
            calls.put(mmsi, new Call(ofBeacon == Emergency.NONE ? emergency : ofBeacon, timeMs));
        }
    }

    /** The condition of a position report, with what its sender has signalled lately. */
    char addTo(char condition, int mmsi, long timeMs) {
        Call call = calls.isEmpty() ? null : calls.get(mmsi);
        if (call == null || Math.abs(timeMs - call.timeMs) > LIFE_MS) {
            return condition;
        }
        boolean test = Condition.navStatus(condition) == NavStatus.BEACON_TEST;
        return Condition.with(test ? Condition.with(condition, NavStatus.UNKNOWN) : condition, call.emergency);
    }
}
