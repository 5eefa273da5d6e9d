package harborwatch.services.sensors;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Verdict;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** What has been heard from one sensor. Recent figures fade exponentially, so tallies of several nodes add up. */
public final class SensorTally {
    private static final double MEMORY_MS = 10_000;
    /** Reports that come closer together than this say nothing of a sensor's rhythm. */
    private static final long BURST_MS = 900;

    private static final int MAX_BURSTS = 100;
    private static final long STEADY_GAP_MS = 15_000;
    private static final long STEADY_MS = 600_000;
    private static final Verdict[] VERDICTS = Verdict.values();

    private final long[] refused = new long[VERDICTS.length];
    private long received;
    private long lastHeard;
    private long lastBurst;
    private long steadySince;
    private int bursts;
    private long lastRefusedAt;
    private String lastRefusal = "";
    // As of lastHeard.
    private double recentReports;
    private double recentLatenessMs;

    /** Most direction finders are silent unless someone calls, so bearings show a rhythm only once they have long been steady. */
    synchronized void onReports(int reports, double summedLatenessMs, boolean areBearings, long now) {
        steadySince = steadySince == 0 || now - lastHeard > STEADY_GAP_MS ? now : steadySince;
        fadeTo(now);
        if (now - lastBurst >= BURST_MS && (!areBearings || now - steadySince >= STEADY_MS)) {
            lastBurst = now;
            bursts = Math.min(bursts + 1, MAX_BURSTS);
        }
        received += reports;
        recentReports += reports;
        recentLatenessMs += summedLatenessMs;
    }

    synchronized void onRefused(int reports, Verdict reason, String detail, long now) {
        refused[reason.ordinal()] += reports;
        lastRefusal = detail;
        lastRefusedAt = now;
    }

    /** For a report that the nodes which are running may not have seen. */
    public synchronized void onHeardBefore(long time) {
        fadeTo(time);
    }

    synchronized long notRefused() {
        return received - Arrays.stream(refused).sum();
    }

    public synchronized long lastHeard() {
        return lastHeard;
    }

    synchronized long lastActive() {
        return Math.max(lastHeard, lastRefusedAt);
    }

    /** It does not say how many verdicts it counts, so a new verdict needs a new version. */
    synchronized void write(ByteWriter out) {
        out.putVarint(bursts)
                .putVarint(received)
                .putVarint(lastHeard)
                .putVarint(lastRefusedAt)
                .putString(lastRefusal);
        out.putFloat((float) recentReports).putFloat((float) recentLatenessMs);
        Arrays.stream(refused).forEach(out::putVarint);
    }

    /** Adds a tally that {@link #write} wrote. */
    public synchronized void add(ByteReader in) {
        bursts = Math.max(bursts, in.getVarintAsInt());
        received += in.getVarint();
        long heard = in.getVarint();
        long refusedAt = in.getVarint();
        String refusal = in.getString();
        if (refusedAt > lastRefusedAt) {
            lastRefusedAt = refusedAt;
            lastRefusal = refusal;
        }
        fadeTo(heard);
        recentReports += in.getFloat() * fading(lastHeard - heard);
        recentLatenessMs += in.getFloat() * fading(lastHeard - heard);
        for (int reason = 0; reason < refused.length; reason++) {
            refused[reason] += in.getVarint();
        }
    }

    public synchronized SensorHealth.Traffic traffic(long now) {
        Map<String, Long> byReason = new LinkedHashMap<>();
        for (Verdict reason : VERDICTS) {
            if (reason != Verdict.SAVED) {
                byReason.put(reason.label(), refused[reason.ordinal()]);
            }
        }
        double perSecond = recentReports * fading(now - lastHeard) * 1000 / MEMORY_MS;
        return new SensorHealth.Traffic(
                Math.round(perSecond * 100) / 100.0,
                recentReports == 0 ? null : Math.round(recentLatenessMs / recentReports),
                lastHeard == 0 ? null : lastHeard,
                lastHeard == 0 ? null : Math.max(0, now - lastHeard),
                received,
                bursts,
                byReason,
                lastRefusal.isEmpty() ? null : lastRefusal,
                lastRefusal.isEmpty() ? null : lastRefusedAt);
    }

    private void fadeTo(long time) {
        recentReports *= fading(time - lastHeard);
        recentLatenessMs *= fading(time - lastHeard);
        lastHeard = Math.max(lastHeard, time);
    }

    private static double fading(long elapsedMs) {
        return elapsedMs <= 0 ? 1 : Math.exp(-elapsedMs / MEMORY_MS);
    }
}
