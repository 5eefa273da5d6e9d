package harborwatch.tracking.evidence;

import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.sensor.Sensor;
import harborwatch.tracking.sensor.Sensors;
import harborwatch.tracking.track.Track;
import harborwatch.tracking.track.Transponder;
import harborwatch.tracking.track.Wake;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * As {@link Relays}, for a transponder that sends no identity. No other craft under way gives the very same position and
 * velocity, so a second sensor that does so later repeats the message.
 */
public final class NamelessRelays {

    /** A new message takes the place of any other. */
    private static final int REMEMBERED = 1 << 16;

    // The words of an entry.
    private static final int MESSAGE = 0;
    private static final int TRACK = 1;
    private static final int TIME = 2;
    private static final int SENSOR = 3;
    private static final int PLACE = 4;
    private static final int WORDS = 5;

    /** For a position with five decimals or fewer, which a feed may have rounded. */
    private static final long ROUNDED = Long.MAX_VALUE;

    /** A slow ship's next message can round to the same. */
    private static final long LEAST_LAG_MS = 15_000;

    private static final int LEAST_RUN = 3;

    private long[] entries = {};
    /** By a sensor's key. Until then, it repeats what only another tracker has heard. */
    private final Int2LongOpenHashMap presumedUntilMs = new Int2LongOpenHashMap();

    public void presume(int sensorKey, long repeatedMs) {
        presumedUntilMs.mergeLong(sensorKey, repeatedMs + (long) (1_000 * Relays.USUAL_DELAY_S), Math::max);
    }

    /** Call it once a report has gone to its track. */
    public void remember(Report report) {
        if (mayBeAMessage(report)) {
            report.sensor.noteMessage(report.timeMs < presumedUntilMs.get(report.sensor.key));
            if (entries.length == 0) {
                entries = new long[REMEMBERED * WORDS];
            }
            long message = Relays.roughHash(report);
            int at = entryOf(message);
            entries[at + MESSAGE] = message;
            entries[at + TRACK] = report.takerId;
            entries[at + TIME] = report.timeMs;
            entries[at + SENSOR] = report.sensor.key;
            entries[at + PLACE] = exactPlace(report);
        }
    }

    /** The track that took this message when it was new, if it is a repeat. The function follows an id through merges. */
    public @Nullable Track firstTaker(Report report, LongFunction<@Nullable Track> heirOf) {
        if (entries.length == 0 || !mayBeAMessage(report) || report.signals()) {
            return null;
        }
        long message = Relays.roughHash(report);
        int at = entryOf(message);
        long place = exactPlace(report);
        boolean isExact = entries[at + PLACE] == place && place != ROUNDED;
        long delayMs = report.timeMs - entries[at + TIME];
        if (entries[at + MESSAGE] != message
                || entries[at + SENSOR] == report.sensor.key
                || !(isExact || entries[at + PLACE] == ROUNDED || place == ROUNDED)) {
            return null;
        }
        boolean isUnderWay = report.speedMps >= Motion.ANCHORED_MPS;
        report.sensor.isPrompt |= isUnderWay && isExact && Math.abs(delayMs) <= Transponder.ECHO_MS;
        if (delayMs <= Transponder.ECHO_MS
                || delayMs > 1_000 * (isUnderWay ? Wake.LONGEST_DELAY_S : Relays.USUAL_DELAY_S)) {
            return null;
        }
        Track taker = heirOf.apply(entries[at + TRACK]);
        boolean hasGoneOn = isUnderWay || (taker != null && taker.speedMps() >= Motion.ANCHORED_MPS);
        if (hasGoneOn && delayMs > LEAST_LAG_MS && (isExact || report.hasVelocity())) {
            report.sensor.noteMessage(true);
        }
        if (taker != null && report.sensor.isLateRelay() && (isExact || isUnderWay)) {
            taker.transponder.relayKey = report.sensor.key;
            taker.transponder.relayedMs = report.timeMs;
        }
        // The messages of a ship at rest are all alike, so they keep its track going once the first sensor has ceased
        // to.
        boolean mayBeNews = !hasGoneOn && taker != null && report.timeMs - taker.timeMs > 2 * taker.overdueMs();
        return mayBeNews ? null : taker;
    }

    /** A sensor that scans does not say so much of a ship. */
    private static boolean mayBeAMessage(Report report) {
        return report.hasVelocity() || (report.kind == Kind.VESSEL && report.scan == Observations.NO_SCAN);
    }

    private static long exactPlace(Report report) {
        return report.statedLatE7 % 100 == 0 && report.statedLonE7 % 100 == 0 ? ROUNDED : report.fingerprint;
    }

    private static int entryOf(long message) {
        return ((int) message & (REMEMBERED - 1)) * WORDS;
    }

    /** True for a nameless track that only a late relay feeds. Its ship may have another, where it is now. */
    public static boolean feedAlone(Track track, Sensors sensors) {
        if (track.hasIdentity() || track.kind != Kind.VESSEL || track.sensorRun < LEAST_RUN) {
            return false;
        }
        Sensor sensor = sensors.withKey(track.lastSensorKey);
        return sensor != null && sensor.isLateRelay();
    }

    /** True for a late relay's report on a track that another sensor keeps up to date. */
    public static boolean isOutdated(Report report, Track track) {
        return report.sensor.isLateRelay()
                && !report.hasIdentity()
                && track.lastSensorKey != report.sensor.key
                && report.timeMs - track.timeMs < 2 * track.overdueMs();
    }
}
