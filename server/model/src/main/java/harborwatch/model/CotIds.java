package harborwatch.model;

import com.google.common.base.Strings;
import java.util.Locale;

/** How Cursor-on-Target's types and uids stand for our kinds and identities, coming in and going out. */
public final class CotIds {
    /** Begins the uid of each track that we publish, so that a feed can tell them when they come back. */
    public static final String OWN_UID_PREFIX = "harbor-watch.";

    private static final int MMSI_DIGITS = 9;
    private static final int DIMENSION = "a-u-".length();

    private CotIds() {}

    /** The type of an object of unknown affiliation. */
    public static String typeOf(Kind kind) {
        return switch (kind) {
            case VESSEL -> "a-u-S";
            case AIRCRAFT -> "a-u-A";
            case DRONE -> "a-u-A-M-F-Q";
            case UNKNOWN -> "a-u-X";
        };
    }

    public static Kind kindOf(String type) {
        return switch (type.length() > DIMENSION ? type.charAt(DIMENSION) : ' ') {
            case 'S', 'U' -> Kind.VESSEL;
            case 'A' -> type.contains("-Q") || type.endsWith("-q") ? Kind.DRONE : Kind.AIRCRAFT;
            default -> Kind.UNKNOWN;
        };
    }

    /**
     * Gateways from AIS, ADS-B and Remote ID put the MMSI, the address or the serial number in the uid, which lets such
     * reports fuse with ours.
     */
    public static String identityOf(String uid, Kind kind) {
        if (uid.startsWith("MMSI-")) {
            return "mmsi:" + Strings.padStart(uid.substring("MMSI-".length()), MMSI_DIGITS, '0');
        }
        if (uid.startsWith("ICAO-")) {
            return uid.toLowerCase(Locale.ROOT).replace('-', ':');
        }
        if (uid.startsWith("RID.") && uid.endsWith(".uas") && uid.length() > "RID..uas".length()) {
            return "uas:" + uid.substring("RID.".length(), uid.length() - ".uas".length());
        }
        return (kind == Kind.DRONE ? "uas:" : "cot:") + uid;
    }
}
