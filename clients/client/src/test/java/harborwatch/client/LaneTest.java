package harborwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.client.Packet.Part;
import harborwatch.model.Observations;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LaneTest {
    private static final Outage NO_OUTAGE = new Outage(InstantSource.system());

    private final Lane lane = new Lane();

    @Test
    void aBacklogGoesNewestFirstInFewRequestsAndApartFromLiveReports() {
        Lane lane = afterOutageUntil(10_000, 2_000, 1_000, 3_000, 10_000);

        assertThat(sentAt(lane.takeRequest(10_000, false))).containsExactly(10_000L);
        assertThat(sentAt(lane.takeBacklogRequest(11_000))).containsExactly(3_000L);
        assertThat(sentAt(lane.takeBacklogRequest(11_000))).containsExactly(2_000L);
        assertThat(lane.takeBacklogRequest(11_000)).isEmpty();
        assertThat(sentAt(lane.takeExpired(61_500))).containsExactly(1_000L);
    }

    @Test
    void whileLiveReportsAreRefusedABacklogHasASmallShareAndWhatIsTooOldIsSettled() {
        Lane lane = afterOutageUntil(40_000, 1_000, 2_000, 20_000, 21_000, 22_000);
        var offered = new TreeMap<Long, Long>();

        for (long now = 40_000; now < 42_000; now += 100) {
            lane.onOverload(now);
            for (long sentAt : sentAt(lane.takeBacklogRequest(now))) {
                offered.put(now, sentAt);
                assertThat(lane.takeBacklogRequest(now)).as("one at a time").isEmpty();
                lane.onBacklogRequestEnded();
            }
        }

        assertThat(offered)
                .isEqualTo(
                        Map.of(40_000L, 22_000L, 40_100L, 1_000L, 40_200L, 2_000L, 40_500L, 21_000L, 41_000L, 20_000L));
    }

    private static Lane afterOutageUntil(long endMs, long... packetsSentAt) {
        var outage = new Outage(InstantSource.fixed(Instant.ofEpochMilli(endMs)));
        outage.onFailure(0);
        outage.onSaved();
        var lane = new Lane();
        for (long sentAt : packetsSentAt) {
            lane.add(new Part(
                    new Packet(new Observations(), sentAt, outage), IntArrayList.wrap(new int[3_000]), 0, 0, false));
        }
        return lane;
    }

    private static List<Long> sentAt(List<Part> parts) {
        return parts.stream().map(part -> part.packet().sentAt).toList();
    }

    @Test
    void keepsEverythingThroughAnOutageAndItsEnd() {
        fillAndShip(40);
        lane.onRequestEnded(10_000, false, 700);
        assertThat(lane.takeOverdue(20_000)).isEmpty();
        lane.onRequestEnded(10_000, true, 20_000);
        assertThat(lane.takeOverdue(20_900)).isEmpty();
    }

    @Test
    void behindANodeThatAnswersGivesUpOnlyWhatWasNeverSentAndHasWaited() {
        fillAndShip(40);
        Part resend = part(1);
        lane.add(resend);
        lane.onRequestEnded(10_000, true, 100);
        Part recent = part(0);
        lane.add(recent);
        lane.onRequestEnded(10_000, true, 1_000);

        assertThat(lane.takeOverdue(1_200)).hasSize(8);
        assertThat(lane.takeRequest(1_200, false)).containsExactly(resend);
        assertThat(lane.takeRequest(1_200, false)).containsExactly(recent);
    }

    @Test
    void isBehindOnlyWhilePartsQueueForANodeThatAnswers() {
        fillAndShip(34);
        assertThat(lane.isBehind(5_000)).as("in a takeover").isFalse();

        IntStream.range(0, 2).forEach(_ -> lane.onRequestEnded(10_000, true, 5_000));
        assertThat(lane.isBehind(5_200)).isFalse();
        assertThat(lane.isBehind(5_300)).isTrue();

        assertThat(shipAll(5_300)).isEqualTo(2);
        assertThat(lane.isBehind(5_300)).isFalse();
    }

    @Test
    void inOverloadWaitsLessButKeepsWhatIsInDoubt() {
        fillAndShip(40);
        lane.add(part(1));
        lane.onRequestEnded(10_000, true, 2_500);
        assertThat(lane.takeOverdue(2_800)).isEmpty();

        lane.onOverload(2_800);
        var overdue = lane.takeOverdue(2_800);
        assertThat(overdue).hasSize(8).allMatch(part -> part.failedAttempts() == 0);
    }

    @Test
    void aFewRefusalsAreNoOverloadButManyAre() {
        fillAndShip(40);
        lane.onRequestEnded(10_000, true, 2_500);

        lane.onRefused(10_000, 2_800);
        assertThat(lane.takeOverdue(2_800)).isEmpty();

        lane.onRefused(200_000, 2_900);
        assertThat(lane.takeOverdue(2_900)).hasSize(8);
    }

    @Test
    void anOldPartDoesNotShareAYoungOnesShortDeadline() {
        List<Part> parts = LongStream.of(2_900, 0, 3_000, 100)
                .mapToObj(sentAt ->
                        new Part(new Packet(new Observations(), sentAt, NO_OUTAGE), IntArrayList.of(0), 1, 0, false))
                .toList();

        parts.forEach(lane::add);
        assertThat(lane.takeRequest(3_000, true)).containsExactly(parts.get(1), parts.get(3));
        assertThat(lane.takeRequest(3_010, true)).containsExactly(parts.get(0), parts.get(2));

        parts.forEach(lane::add);
        assertThat(lane.takeRequest(3_020, false)).hasSize(4);
    }

    @Test
    void keepsSendingThroughASlowSpell() {
        long longestGap = 0;
        long lastSent = 0;
        for (long now = 0; now < 3_000; now += 5) {
            lane.add(new Part(new Packet(new Observations(), 0, NO_OUTAGE), IntArrayList.of(0), 0, 0, false));
            lastSent = lane.takeRequest(now, false).isEmpty() ? lastSent : now;
            longestGap = Math.max(longestGap, now - lastSent);
        }
        assertThat(longestGap).isLessThan(200);
    }

    @Test
    void distressGoesAheadOfAFullLaneAndIsNeverGivenUp() {
        fillAndShip(40);
        Part distress = part(0).withRows(IntArrayList.of(0), true);
        lane.add(distress);
        assertThat(lane.takeRequest(0, false)).containsExactly(distress);

        lane.add(distress);
        lane.onRequestEnded(10_000, true, 100);
        assertThat(lane.takeOverdue(5_000)).hasSize(8).doesNotContain(distress);
    }

    @Test
    void muchDistressGoesInSmallRequestsUnlessTheyWouldRunOut() {
        Part distress = part(0).withRows(IntArrayList.of(0), true);
        IntStream.range(0, 400).forEach(_ -> lane.add(distress));
        assertThat(IntStream.range(0, 8).map(_ -> lane.takeRequest(0, false).size()))
                .containsExactly(64, 64, 64, 64, 64, 64, 16, 0);

        IntStream.range(0, 60_000).forEach(_ -> lane.add(distress));
        assertThat(shipAll(0) + shipAll(0) + shipAll(0)).isEqualTo(60_000);
    }

    @Test
    void hasLittleMoreUnderWayThanWasLatelySaved() {
        IntStream.range(0, 40).forEach(i -> lane.add(part(0)));
        assertThat(shipAll(0)).isEqualTo(4);

        lane.onRequestEnded(10_000, true, 100);
        lane.onSaved(10_000, 100);
        assertThat(shipAll(100)).isEqualTo(3);

        lane.onOverload(200);
        IntStream.range(0, 6).forEach(i -> lane.onRequestEnded(10_000, true, 200));
        assertThat(shipAll(200)).isEqualTo(2);
    }

    private int shipAll(long now) {
        return IntStream.range(0, 40)
                .map(i -> lane.takeRequest(now, false).size())
                .sum();
    }

    private void fillAndShip(int parts) {
        lane.onSaved(400_000, 0);
        IntStream.range(0, parts).forEach(i -> lane.add(part(0)));
        assertThat(shipAll(0)).isEqualTo(32);
    }

    private static Part part(int failedAttempts) {
        return new Part(
                new Packet(new Observations(), 0, NO_OUTAGE),
                IntArrayList.wrap(new int[10_000]),
                failedAttempts,
                0,
                false);
    }
}
