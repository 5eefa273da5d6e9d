package harborwatch.node.link;

import java.time.Duration;

/**
 * Notices that a connection brings next to nothing, though its peer keeps saying that bytes are overdue on it. When a link narrows,
 * Linux goes on sending the bursts of 64 kB that suited the wide one, and a shaper with a shorter queue drops each whole. The connection
 * then crawls for many seconds while the link is idle. A new one starts with small bursts. For the thread that reads.
 */
final class Crawl {
    /** Two of TCP's shortest timeouts, since one is only a lost packet. */
    private static final Duration JUDGED_OVER = Duration.ofMillis(450);
    /** A crawl is a packet for each timeout. */
    private static final int MOST_BYTES = 4_500;
    /** A new connection that does no better is on a link that cannot. */
    private static final Duration LEAST_AGE = Duration.ofSeconds(5);

    private final long openedAtNs;
    private long readBytes;
    private long bytesBefore = -MOST_BYTES;
    private long sinceNs;
    private long toldAtNs;

    Crawl(long nowNs) {
        openedAtNs = nowNs;
    }

    void onRead(int bytes) {
        readBytes += bytes;
    }

    /** True if the connection is to be given up. All that has arrived must have been read. */
    boolean onOverdue(long nowNs) {
        if (readBytes - bytesBefore >= MOST_BYTES || nowNs - toldAtNs > JUDGED_OVER.toNanos()) {
            bytesBefore = readBytes;
            sinceNs = nowNs;
        }
        toldAtNs = nowNs;
        return nowNs - openedAtNs >= LEAST_AGE.toNanos() && nowNs - sinceNs >= JUDGED_OVER.toNanos();
    }
}
