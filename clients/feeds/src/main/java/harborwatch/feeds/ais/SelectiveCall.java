package harborwatch.feeds.ais;

import harborwatch.feeds.decode.Units;
import harborwatch.feeds.text.Fields;
import harborwatch.model.Emergency;
import org.jspecify.annotations.Nullable;

/**
 * A distress alert as a radio passes it on: {@code $--DSC,format,address,category,nature,reply,position,time,ship in
 * distress,its nature}. The last two are set when another station relays or answers the alert.
 *
 * @param emergency {@link Emergency#NONE} if the ship cancels its alert
 * @param lat NaN if the call has no position, which it gives in whole minutes
 * @param minuteOfDay of the position, or -1
 */
record SelectiveCall(int mmsi, Emergency emergency, double lat, double lon, int minuteOfDay) {
    private static final String DISTRESS = "12";
    private static final String MAN_OVERBOARD = "10";
    private static final String ACKNOWLEDGEMENT = "10";
    private static final float ROUNDING_ERROR_M = 1_000;
    private static final float USUAL_SPEED_MPS = 4;

    /** Null for any other call, such as a routine one. */
    static @Nullable SelectiveCall ofDistress(Fields call) {
        boolean own = call.text(1).equals(DISTRESS);
        String ship = call.text(own && call.isEmpty(8) ? 2 : 8);
        if ((!own && !call.text(3).equals(DISTRESS)) || !ship.matches("\\d{9,10}")) {
            return null;
        }
        Emergency emergency =
                call.text(own ? 4 : 9).equals(MAN_OVERBOARD) ? Emergency.MAN_OVERBOARD : Emergency.DISTRESS;
        boolean cancels =
                !own && call.text(4).equals(ACKNOWLEDGEMENT) && call.text(2).equals(ship);
        // The first digit is the quadrant: north-east, north-west, south-east or south-west.
        String position = call.text(6);
        boolean placed = position.matches("[0-3]\\d{9}");
        double lat = placed ? degrees(position.substring(1, 5)) * (position.charAt(0) < '2' ? 1 : -1) : Double.NaN;
        double lon = placed ? degrees(position.substring(5)) * (position.charAt(0) % 2 == 0 ? 1 : -1) : Double.NaN;
        int minute = call.text(7).matches("([01]\\d|2[0-3])[0-5]\\d") ? minutes(call.text(7)) : -1;
        return new SelectiveCall(
                Integer.parseInt(ship.substring(0, 9)), cancels ? Emergency.NONE : emergency, lat, lon, minute);
    }

    /** As an estimate of where the ship is now. A position that was typed in may be hours old. */
    float errorM(long nowMs) {
        long ageMs = minuteOfDay < 0 ? 0 : nowMs - Units.nearest(nowMs, minuteOfDay * Units.MINUTE, Units.DAY);
        return ROUNDING_ERROR_M + Math.round(USUAL_SPEED_MPS * Math.abs(ageMs) / 1000);
    }

    private static double degrees(String digits) {
        return minutes(digits) / 60.0;
    }

    /** Of digits that end in two of minutes. */
    private static int minutes(String digits) {
        int number = Integer.parseInt(digits);
        return number / 100 * 60 + number % 100;
    }
}
