package harborwatch.node.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CrawlTest {
    private static final int PACKET = 1_448;

    private final Crawl crawl = new Crawl(0);
    private long nowMs;

    @Test
    void aPacketForEachTimeoutIsGivenUp() {
        nowMs = 60_000;
        assertThat(isGivenUp(2, 250, PACKET)).isFalse();
        assertThat(isGivenUp(1, 250, PACKET)).isTrue();
    }

    @Test
    void butNotWhileItIsNew() {
        assertThat(isGivenUp(19, 250, PACKET)).isFalse();
    }

    @Test
    void norANarrowLinkNorLossesNowAndThen() {
        nowMs = 60_000;
        assertThat(isGivenUp(100, 250, 2 * PACKET)).isFalse();
        assertThat(isGivenUp(100, 1_000, 0)).isFalse();
    }

    private boolean isGivenUp(int complaints, long everyMs, int bytesBetween) {
        boolean isGivenUp = false;
        for (int i = 0; i < complaints; i++) {
            nowMs += everyMs;
            crawl.onRead(bytesBetween);
            isGivenUp |= crawl.onOverdue(MILLISECONDS.toNanos(nowMs));
        }
        return isGivenUp;
    }
}
