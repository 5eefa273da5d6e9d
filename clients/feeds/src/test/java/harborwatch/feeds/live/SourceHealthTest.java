package harborwatch.feeds.live;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SourceHealthTest {
    private long nowMs;
    private final SourceHealth port = new SourceHealth("udp://a:1", false, () -> nowMs);

    @Test
    void aQuietSourceIsLearntButADaysOutageIsNoHabit() {
        hearAfter(1_000);
        hearAfter(86_400_000);
        nowMs += 91_000;
        assertThat(port.state()).containsEntry("fault", "silent").containsEntry("fault_ms", 91_000L);

        hearAfter(100_000);
        nowMs += 200_000;
        assertThat(port.state()).doesNotContainKey("fault");
    }

    @Test
    void aBusySourceIsCalledSilentAsSoonInItsThirdOutageAsInItsFirst() {
        for (int outage = 1; outage <= 3; outage++) {
            for (int second = 0; second < 300; second++) {
                hearAfter(1_000);
            }
            nowMs += 31_000;
            assertThat(port.state()).as("outage %d", outage).containsEntry("fault", "silent");
            nowMs += 300_000;
        }
    }

    @Test
    void oneThatStopsReportingShipsIsFlaggedThoughItGoesOnWithItsOwnPosition() {
        for (int second = 0; second < 300; second++) {
            hearAfter(1_000);
            port.onShips();
        }
        for (int second = 0; second < 300; second++) {
            nowMs += 1_000;
            port.onBytes();
            port.onSoundMessage();
        }

        assertThat(port.state()).containsEntry("fault", "silent").containsEntry("silent_ms", 300_000L);
        port.onShips();
        assertThat(port.state()).doesNotContainKey("fault");
    }

    @Test
    void oneThatNamesAShipOnlyNowAndThenIsWellWithout() {
        for (int second = 0; second < 30_000; second++) {
            hearAfter(1_000);
            if (second % 1_000 == 0) {
                port.onShips();
            }
            assertThat(port.state()).doesNotContainKey("fault");
        }
    }

    @Test
    void onlyARunOfDamagedMessagesIsAFault() {
        for (int message = 0; message < 5; message++) {
            assertThat(port.state()).doesNotContainKey("fault");
            nowMs += 1_000;
            port.onBytes();
            port.onUndecodable();
        }
        assertThat(port.state()).containsEntry("fault", "undecodable").containsEntry("fault_ms", 5_000L);

        hearAfter(1_000);
        assertThat(port.state()).doesNotContainKey("fault");
    }

    private void hearAfter(long gapMs) {
        nowMs += gapMs;
        port.onBytes();
        port.onReports(1, "ais");
    }
}
