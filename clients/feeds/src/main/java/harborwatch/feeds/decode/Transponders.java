package harborwatch.feeds.decode;

import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import java.util.HexFormat;

/** What the codes of an aircraft's transponder mean, in whichever format they are relayed. */
public final class Transponders {
    /** Set in an address that was not assigned by ICAO, and so may be anyone's. */
    public static final int NON_ICAO = 1 << 24;
    /** One standard deviation of a good satellite fix, with the delay before it is sent. */
    public static final float ADSB_ERROR_M = 30;
    /** For an aircraft that says that it cannot vouch for its position, as under jamming. */
    public static final float UNVOUCHED_ERROR_M = 1_000;

    /** By NACp, the radius that holds 95% of fixes (DO-260B, table 2-70). */
    private static final float[] ACCURACY_M = {0, 18_520, 7_408, 3_704, 1_852, 926, 556, 185};

    private static final float SIGMAS_IN_95_PERCENT = 2.45f;

    private Transponders() {}

    public static float errorOfAccuracy(int nacP) {
        if (nacP == 0) {
            return UNVOUCHED_ERROR_M;
        }
        return nacP < ACCURACY_M.length ? Math.round(ACCURACY_M[nacP] / SIGMAS_IN_95_PERCENT) : ADSB_ERROR_M;
    }

    /** The three bits of emergency or priority status. Medical priority and minimum fuel are no distress. */
    public static Emergency emergencyOfStatus(int status) {
        return switch (status) {
            case 1, 6 -> Emergency.DISTRESS;
            case 4 -> Emergency.SQUAWK_7600;
            case 5 -> Emergency.SQUAWK_7500;
            default -> Emergency.NONE;
        };
    }

    /** For a squawk whose four digits are given as a decimal number. */
    public static Emergency emergencyOfDigits(int digits) {
        return switch (digits) {
            case 7500 -> Emergency.SQUAWK_7500;
            case 7600 -> Emergency.SQUAWK_7600;
            case 7700 -> Emergency.SQUAWK_7700;
            default -> Emergency.NONE;
        };
    }

    /** The first if it is an emergency, or else the second. */
    public static Emergency either(Emergency first, Emergency second) {
        return first == Emergency.NONE ? second : first;
    }

    public static void setIdentity(Observations batch, int row, int address) {
        if (address >= NON_ICAO) {
            batch.setIdentity(row, identity(address));
        } else if (address != 0) {
            batch.identity[row] = Identity.icao(address);
        }
    }

    public static String identity(int address) {
        return (address >= NON_ICAO ? "icao:~" : "icao:") + HexFormat.of().toHexDigits(address, 6);
    }
}
