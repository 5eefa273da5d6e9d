package harborwatch.feeds.ais;

import harborwatch.feeds.decode.Units;
import harborwatch.feeds.text.Fields;
import harborwatch.model.Emergency;
import org.jspecify.annotations.Nullable;

/**
 * A distress alert as a radio passes it on: {@code $--DSC,format,address,category,nature,reply,position,time,ship in
 * distress,its nature}. The last two are set when a station relays, answers or cancels the alert.
 *
 * @param caller the address as it is written, which an expansion repeats
 * @param mmsi of the ship in distress, or 0 if that is not known
 * @param emergency {@link Emergency#NONE} if the ship cancels its alert
 * @param isAnswer whether another station only acknowledges the alert
 * @param lat NaN if the call has no position. Without an expansion, it is cut to whole minutes.
 * @param minuteOfDay of the position, or -1
 */
record SelectiveCall(
        String caller,
        int mmsi,
        Emergency emergency,
        boolean isAnswer,
        double lat,
        double lon,
        boolean isExact,
        int minuteOfDay) {
    private static final String DISTRESS = "12";
    private static final String MAN_OVERBOARD = "10";
    private static final String ACKNOWLEDGEMENT = "10";
    private static final String FINER_POSITION = "00";
    private static final float ROUNDING_ERROR_M = 1_000;
    private static final float USUAL_SPEED_MPS = 4;

    /** Null for any other call, such as a routine one. */
    static @Nullable SelectiveCall ofDistress(Fields call) {
        boolean own = call.text(1).equals(DISTRESS);
        if (!own && !call.text(3).equals(DISTRESS)) {
            return null;
        }
        int caller = mmsi(call.text(2));
        int ship = own && call.isEmpty(8) ? caller : mmsi(call.text(8));
        boolean acknowledges = own ? !call.isEmpty(8) : call.text(4).equals(ACKNOWLEDGEMENT);
        Emergency emergency =
                call.text(own ? 4 : 9).equals(MAN_OVERBOARD) ? Emergency.MAN_OVERBOARD : Emergency.DISTRESS;
        // The first digit is the quadrant: north-east, north-west, south-east or south-west.
        String position = call.text(6);
        boolean placed = position.matches("[0-3]\\d{9}");
        double lat = placed ? degrees(position.substring(1, 5)) * (position.charAt(0) < '2' ? 1 : -1) : Double.NaN;
        double lon = placed ? degrees(position.substring(5)) * (position.charAt(0) % 2 == 0 ? 1 : -1) : Double.NaN;
        int minute = call.text(7).matches("([01]\\d|2[0-3])[0-5]\\d") ? minutes(call.text(7)) : -1;
        // A ship cancels by acknowledging its own alert.
        boolean cancels = acknowledges && ship != 0 && ship == caller;
        return new SelectiveCall(
                call.text(2),
                ship,
                cancels ? Emergency.NONE : emergency,
                acknowledges && !own,
                lat,
                lon,
                false,
                minute);
    }

    /**
     * This call with the decimals of its minutes, from {@code $--DSE,total,number,query,address,code,data,...}. Null if the
     * sentence is another call's, or has none.
     */
    @Nullable
    SelectiveCall expandedBy(Fields expansion) {
        if (isExact || Double.isNaN(lat) || mmsi(expansion.text(4)) != mmsi(caller)) {
            return null;
        }
        for (int code = 5; code < expansion.count(); code += 2) {
            String decimals = expansion.text(code + 1);
            if (expansion.text(code).equals(FINER_POSITION) && decimals.matches("\\d{8}")) {
                return new SelectiveCall(
                        caller,
                        mmsi,
                        emergency,
                        isAnswer,
                        lat + Math.copySign(Integer.parseInt(decimals.substring(0, 4)) / 600_000.0, lat),
                        lon + Math.copySign(Integer.parseInt(decimals.substring(4)) / 600_000.0, lon),
                        true,
                        minuteOfDay);
            }
        }
        return null;
    }

    boolean isRoughFormOf(SelectiveCall other) {
        return !isExact && caller.equals(other.caller) && mmsi == other.mmsi && emergency == other.emergency;
    }

    /** As an estimate of where the ship is now. A position that was typed in may be hours old. */
    float errorM(long nowMs) {
        long ageMs = minuteOfDay < 0 ? 0 : nowMs - Units.nearest(nowMs, minuteOfDay * Units.MINUTE, Units.DAY);
        return (isExact ? AisValues.USUAL_ERROR_M : ROUNDING_ERROR_M)
                + Math.round(USUAL_SPEED_MPS * Math.abs(ageMs) / 1000);
    }

    /** An address has a tenth digit. A radio sends all nines for a ship that it cannot name. */
    private static int mmsi(String address) {
        int mmsi = address.matches("\\d{9,10}") ? Integer.parseInt(address.substring(0, 9)) : 0;
        return mmsi == AisValues.MAX_MMSI ? 0 : mmsi;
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
