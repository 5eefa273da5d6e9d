package harborwatch.feeds.adsb;

import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Decoding.Sensor;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Units;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import java.util.HexFormat;
import java.util.function.Supplier;

/** One transponder. ADS-B sends position, velocity and callsign apart, and they are joined by address alone. */
final class Aircraft {
    static final int MAX_REMEMBERED = 50_000;
    /** Set in an address that was not assigned by ICAO, and so may be anyone's. */
    static final int NON_ICAO = 1 << 24;

    static final Skip NO_POSITION = Skip.noPosition("a message without a position");

    private static final long VELOCITY_LIFE_MS = 5_000;
    private static final float ERROR_M = 30;

    private final int address;
    private long velocityMs;
    private float speedMps = Float.NaN;
    private float courseDeg = Float.NaN;

    Aircraft(int address) {
        this.address = address;
    }

    void setVelocity(long timeMs, double knots, double degrees) {
        if (knots >= 0 && knots < 5000 && degrees >= 0 && degrees <= 360) {
            velocityMs = timeMs;
            speedMps = (float) (knots * Units.KNOT);
            courseDeg = (float) degrees;
        }
    }

    void reportCallsign(Decoding out, String callsign) {
        out.name(identity(), "", callsign);
    }

    /** {@code feet} may be NaN. */
    void reportPosition(
            Decoding out, Sensor sensor, long timeMs, double lat, double lon, double feet, Supplier<String> place) {
        int row = out.begin(sensor, timeMs, lat, lon, Kind.AIRCRAFT, place);
        if (row < 0) {
            return;
        }
        Observations batch = out.batch();
        batch.errM[row] = ERROR_M;
        batch.altM[row] = (float) (feet * Units.FOOT);
        if (Math.abs(timeMs - velocityMs) <= VELOCITY_LIFE_MS) {
            batch.speedMps[row] = speedMps;
            batch.courseDeg[row] = courseDeg;
        }
        if (address >= NON_ICAO) {
            batch.setIdentity(row, identity());
        } else if (address != 0) {
            batch.identity[row] = Identity.icao(address);
        }
        out.commit(place);
    }

    private String identity() {
        return (address >= NON_ICAO ? "icao:~" : "icao:") + HexFormat.of().toHexDigits(address, 6);
    }
}
