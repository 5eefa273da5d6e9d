package harborwatch.client;

import java.time.InstantSource;

/**
 * Tells a cluster that has been down from one that is overloaded. What has waited through an outage is late already, so nobody gains by
 * its refusal. It is a <i>backlog</i>: it gives way to live reports, and is offered until it is saved or too old. Thread-safe.
 */
final class Outage {
    /** Longer than a takeover. Even an overloaded cluster answers in this time. */
    private static final long SHORTEST_MS = 3_000;

    /** What is younger may yet be the first to be saved. */
    private static final long LIVE_MS = 1_000;

    /** Shards come back one by one. What fails or is refused so soon after the first save is put down to the outage too. */
    private static final long RECOVERY_MS = 3_000;

    private static final long NEVER = Long.MAX_VALUE;

    private final InstantSource clock;
    private long failingSince = NEVER;
    private long answeredAt = Long.MIN_VALUE;
    private long endedAt = Long.MIN_VALUE;

    Outage(InstantSource clock) {
        this.clock = clock;
    }

    /** For a request that got no verdicts. */
    synchronized void onFailure(long sentAt) {
        failingSince = Math.min(failingSince, Math.max(sentAt, answeredAt));
    }

    /** Even a refusal, or the answer to a request that was given up, shows that the cluster is up. But an outage lasts until something is saved. */
    synchronized void onAnswer() {
        answeredAt = clock.millis();
        failingSince = isOn(answeredAt) ? failingSince : NEVER;
    }

    synchronized void onSaved() {
        long now = clock.millis();
        // A clock that is set back must not make a backlog of live reports.
        endedAt = isOn(now) ? now : now < endedAt ? Long.MIN_VALUE : endedAt;
        failingSince = NEVER;
    }

    synchronized boolean hasHeldUp(long sentAt, boolean hasSetback) {
        long now = clock.millis();
        return sentAt < endedAt + (hasSetback ? RECOVERY_MS : 0) || (isOn(now) && now - sentAt > LIVE_MS);
    }

    private boolean isOn(long now) {
        return failingSince != NEVER && now - failingSince >= SHORTEST_MS;
    }
}
