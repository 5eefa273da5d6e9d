package harborwatch.feeds.ais;

import harborwatch.feeds.decode.Bits;
import harborwatch.feeds.decode.Units;
import harborwatch.model.TrackRows;
import harborwatch.model.ViewReader;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicData;

/**
 * Tracks as AIS messages. Gateways drop tag blocks and rewrite talkers, so the mark by which a feed knows these for our own is in the
 * payload: "do not repeat", and an ending that no transponder sends. See journal/nmea-output.md.
 */
public final class RelayedAis {
    private static final int DO_NOT_REPEAT = 3;
    private static final int POSITION_BITS = 168;
    private static final int STATIC_BITS = 424;

    /** It names slot 16,383, and a frame has 2,250. */
    private static final int OWN_RADIO_STATE = 3 << 17 | 2 << 14 | 0x3fff;

    private static final int RADIO_STATE_BITS = 19;
    private static final int DISTRESS = 14;
    private static final int NO_STATUS = 15;
    private static final int NO_SECOND = 60;
    private static final int ESTIMATED = 62;

    private RelayedAis() {}

    public static Bits position(int mmsi, ViewReader.Track track, double speedMps, double courseDeg, long nowMs) {
        boolean isOld = nowMs - track.time >= Units.MINUTE;
        boolean isCoasting = (track.flags & TrackRows.FLAG_COASTING) != 0;
        // A plotter dates a position by its arrival. But a search for a casualty starts where it was last heard.
        boolean isCarried = (isCoasting || (isOld && !Double.isNaN(courseDeg))) && !track.inDistress;
        boolean hasMotion = !(track.inDistress && isOld);
        double lat = track.latE7 / 1e7;
        double lon = track.lonE7 / 1e7;
        if (isCarried && !Double.isNaN(courseDeg)) {
            GeodesicData end =
                    Geodesic.WGS84.Direct(lat, lon, courseDeg, speedMps * Math.max(0, nowMs - track.time) / 1000);
            lat = end.lat2;
            lon = end.lon2;
        }
        Bits head = header(1, mmsi).append(track.inDistress ? DISTRESS : NO_STATUS, 4);
        return AisSentences.appendMotion(
                        head, lat, lon, hasMotion ? speedMps : Double.NaN, hasMotion ? courseDeg : Double.NaN)
                .append(isCarried ? ESTIMATED : isOld ? NO_SECOND : Math.floorMod(track.time / 1000, 60), 6)
                .append(0, 6)
                .append(OWN_RADIO_STATE, RADIO_STATE_BITS);
    }

    /** The texts must be in AIS's alphabet. */
    public static Bits staticData(int mmsi, String name, String callsign) {
        // It has no terminal, and the spare bit is the mark.
        return AisSentences.appendNames(header(5, mmsi), name, callsign).append(3, 2);
    }

    static boolean isOwn(Bits message) {
        if (message.length() < POSITION_BITS || message.unsigned(6, 2) != DO_NOT_REPEAT) {
            return false;
        }
        return switch (message.unsigned(0, 6)) {
            case 1 -> message.unsigned(POSITION_BITS - RADIO_STATE_BITS, RADIO_STATE_BITS) == OWN_RADIO_STATE;
            case 5 -> message.length() >= STATIC_BITS && message.unsigned(STATIC_BITS - 1, 1) == 1;
            default -> false;
        };
    }

    private static Bits header(int type, int mmsi) {
        return new Bits().append(type, 6).append(DO_NOT_REPEAT, 2).append(mmsi, 30);
    }
}
