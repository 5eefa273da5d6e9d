package harborwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.client.Packet.Part;
import harborwatch.model.Observations;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LaneTest {
    private final Lane lane = new Lane();

    @Test
    void keepsEverythingThroughAnOutageAndItsEnd() {
        fillAndShip(40);
        lane.onRequestEnded(10_000, Lane.NO_REPLY, 700);
        assertThat(lane.takeOverdue(20_000)).isEmpty();
        lane.onRequestEnded(10_000, 200, 20_000);
        assertThat(lane.takeOverdue(20_900)).isEmpty();
    }

    @Test
    void behindANodeThatAnswersGivesUpOnlyWhatWasNeverSentAndHasWaited() {
        fillAndShip(40);
        Part resend = part(1);
        lane.add(resend);
        lane.onRequestEnded(10_000, 200, 100);
        Part recent = part(0);
        lane.add(recent);
        lane.onRequestEnded(10_000, 200, 1_000);

        assertThat(lane.takeOverdue(1_200)).hasSize(8);
        assertThat(lane.takeRequest(1_200)).containsExactly(resend);
        assertThat(lane.takeRequest(1_200)).containsExactly(recent);
    }

    @Test
    void keepsSendingThroughASlowSpell() {
        long longestGap = 0;
        long lastSent = 0;
        for (long now = 0; now < 3_000; now += 5) {
            lane.add(new Part(new Packet(new Observations(), 0), IntArrayList.of(0), 0, 0));
            lastSent = lane.takeRequest(now).isEmpty() ? lastSent : now;
            longestGap = Math.max(longestGap, now - lastSent);
        }
        assertThat(longestGap).isLessThan(200);
    }

    @Test
    void after429KeepsNearWhatTheNodeTookAndGivesUpTheRestSoon() {
        fillAndShip(32);
        IntStream.range(0, 24).forEach(i -> lane.onRequestEnded(10_000, 429, 10));
        IntStream.range(0, 5).forEach(i -> lane.add(part(0)));
        assertThat(IntStream.range(0, 5).map(i -> lane.takeRequest(20).size())).containsExactly(1, 1, 0, 0, 0);

        lane.onRequestEnded(10_000, 200, 30);
        assertThat(IntStream.range(0, 2).map(i -> lane.takeRequest(30).size())).containsExactly(1, 0);
        assertThat(lane.takeOverdue(200)).isEmpty();
        assertThat(lane.takeOverdue(300)).hasSize(2);

        IntStream.range(0, 5).forEach(i -> lane.add(part(0)));
        assertThat(IntStream.range(0, 5)).allMatch(i -> lane.takeRequest(6_000).size() == 1);
    }

    private void fillAndShip(int parts) {
        IntStream.range(0, parts).forEach(i -> lane.add(part(0)));
        assertThat(IntStream.range(0, parts)
                        .map(i -> lane.takeRequest(0).size())
                        .sum())
                .isEqualTo(32);
    }

    private static Part part(int failedAttempts) {
        return new Part(new Packet(new Observations(), 0), IntArrayList.wrap(new int[10_000]), failedAttempts, 0);
    }
}
