package harborwatch.tracking.identity;

import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.sensor.Report;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Remembers the cancellations that found no track, since a slower feed may yet bring the call that one ended. No row has
 * them, so after a takeover that call raises its alarm.
 */
final class EarlyCancellations {
    private static final int MOST = 1_000;

    private record Cancellation(long saidMs, int latE7, int lonE7, double reachM) {}

    private final SequencedMap<Long, Cancellation> byIdentity = new LinkedHashMap<>();

    void remember(Report report) {
        byIdentity.putLast(
                report.identity,
                new Cancellation(report.saidMs, report.position.latE7, report.position.lonE7, report.reachM()));
        if (byIdentity.size() > MOST) {
            var _ = byIdentity.pollFirstEntry();
        }
    }

    /**
     * When a call was cancelled, or zero. It must have been passed on after that by its own sender's clock, since any
     * other may be a new call from a slow one.
     */
    long endOf(Report call) {
        Cancellation end = byIdentity.get(call.identity);
        if (end == null || end.saidMs <= call.saidMs || call.sensorTimeMs <= end.saidMs) {
            return 0;
        }
        double apartM = new Offset()
                .between(end.latE7, end.lonE7, call.position.latE7, call.position.lonE7)
                .length();
        return apartM < Relays.CALL_M + end.reachM + call.reachM() ? end.saidMs : 0;
    }
}
