package harborwatch.clustersim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Between sites each commit costs a round trip, and the reports that are forwarded to another shard make the 99th percentile. */
class FarSitesTest {
    @Test
    void aForwardedReportWaitsForTwoCommitsAndNotThree() {
        var sites = new Sites(1, "abcabc", 30, 300, true);
        long fromMs = sites.nowMs();

        sites.runFor(9_000);

        assertThat(IntStream.rangeClosed(1, 6)
                        .mapToLong(node ->
                                sites.seenAt(node, fromMs, fromMs + 8_000).p99Ms()))
                .allMatch(ms -> ms > 0 && ms < 170);
    }
}
