package harborwatch.feeds.ais;

import static harborwatch.feeds.decode.Decoding.NO_TIME;

import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Units;

/** Dates position reports, which themselves give only the UTC second of their fix. */
final class AisClock {
    // Beyond these, the transponder's clock is more likely wrong than the reception so early or late.
    private static final long MAX_LEAD_MS = 3_000;
    private static final long MAX_DELAY_MS = 25_000;

    private final Decoding context;
    private long nowMs = NO_TIME;

    AisClock(Decoding context) {
        this.context = context;
    }

    /** Notes a message's time of reception, if it has one. */
    void onReception(long receivedMs) {
        nowMs = receivedMs == NO_TIME ? nowMs : receivedMs;
    }

    /** {@code second} is 60 or more if the report has none. */
    long timeOfFix(int second, long receivedMs) {
        if (receivedMs == NO_TIME) {
            return followSeconds(second);
        }
        long fixMs = Units.nearest(receivedMs, second * 1000L, Units.MINUTE);
        boolean plausible = second < 60 && fixMs - receivedMs <= MAX_LEAD_MS && receivedMs - fixMs <= MAX_DELAY_MS;
        return plausible ? fixMs : receivedMs;
    }

    /** A bare log's only clock is the seconds of its reports. Each pulls it half way, so one bad one cannot slip it. */
    private long followSeconds(int second) {
        if (nowMs == NO_TIME) {
            long midnight = context.firstMidnightMs("the AIS log has no times but its reports' seconds");
            nowMs = midnight + (second < 60 ? second * 1000L : 0);
        }
        long fixMs = second < 60 ? Units.nearest(nowMs, second * 1000L, Units.MINUTE) : nowMs;
        nowMs += (fixMs - nowMs) / 2;
        return fixMs;
    }
}
