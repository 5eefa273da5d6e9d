package harborwatch.stream.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.AwakeTime;
import harborwatch.stream.gateway.SenderQueues.Turn;
import harborwatch.testing.KnownBug;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One event loop with its windows, under simulated time. Its workers answer as each test says. */
class SenderQueuesTest {
    private static final long BODY_BYTES = 250_000;
    private static final long FIXED_BYTES = 4 * BODY_BYTES;

    private record Event(long atMs, long order, Runnable action) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atMs).thenComparingLong(Event::order));
    private final Queue<Runnable> sockets = new ArrayDeque<>();
    private final List<Sender> senders = new ArrayList<>();
    private long nowMs;
    private long scheduled;
    private long longestRoundMs;
    private final AwakeTime awake = new AwakeTime(() -> nowMs);
    private double crowding = 1;
    private final Windows windows = new Windows(FIXED_BYTES, () -> crowding, awake::nowMs);
    private final SenderQueues queues = new SenderQueues(windows, this::after);

    /** What a body takes of the loop's time. */
    private long readMs;

    private long shedMs;
    private long answerMs = 100;
    /** The workers save so many bodies a second for each sender, and refuse the rest. */
    private double capacity = Double.POSITIVE_INFINITY;
    /** Then they refuse nothing, and answer each body when they have got to it. */
    private boolean areStarved;

    private double starvedUntilMs;
    /** Each body has rows for a shard that has given no answer since then. */
    private long shardOutSinceMs = Long.MAX_VALUE;

    private final class Sender {
        final List<Long> waitsMs = new ArrayList<>();
        final List<Long> answeredInMs = new ArrayList<>();
        long bytes = BODY_BYTES;
        int bodiesASecond;
        int offered;
        int read;
        int shed;
        double saved;
        private final long id = senders.size();
        private double busyUntilMs;

        void send() {
            offered++;
            sockets.add(() -> queues.add(id, bytes, () -> false, this::onTurn));
        }

        void resetCounts() {
            offered = read = shed = 0;
            saved = 0;
            waitsMs.clear();
            answeredInMs.clear();
        }

        private void onTurn(Turn turn) {
            waitsMs.add(turn.waitedMs());
            Windows.Pass pass = turn.pass();
            if (pass == null) {
                shed++;
                pass(shedMs);
                return;
            }
            read++;
            if (nowMs >= shardOutSinceMs) {
                after(() -> pass.onStranded(0.8), Math.max(2 * answerMs, shardOutSinceMs + Outages.SILENCE_MS - nowMs));
                return;
            }
            if (areStarved) {
                starvedUntilMs = Math.max(starvedUntilMs, (double) nowMs) + 1_000 / capacity;
                long inMs = Math.round(starvedUntilMs) - nowMs + answerMs;
                answeredInMs.add(turn.waitedMs() + inMs);
                after(() -> pass.onAnswer(1), inMs);
                return;
            }
            busyUntilMs = Math.max(busyUntilMs, (double) nowMs);
            double share = Math.clamp(((double) nowMs + 300 - busyUntilMs) * capacity / 1_000, 0, 1);
            busyUntilMs += 1_000 * share / capacity;
            saved += share;
            after(() -> pass.onAnswer(share), answerMs);
            pass(readMs);
        }
    }

    @Test
    void untilTheWorkersAnswerAFloodGetsNoMoreThanItsWindow() {
        answerMs = 2_500;
        Sender flood = sender(1_000);

        run(2_400);

        assertThat(flood.read * BODY_BYTES).isLessThanOrEqualTo(FIXED_BYTES + BODY_BYTES);
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 150, 1_000})
    void onCrowdedCoresAFloodIsAnsweredWithinASecondAndKeepsTheWorkersBusy(int bodiesASecond) {
        crowding = 4;
        areStarved = true;
        capacity = 50;
        Sender flood = sender(30);
        run(3_000);
        flood.resetCounts();
        flood.bodiesASecond = bodiesASecond;
        run(10_000);

        assertThat(flood.read).isGreaterThan(490);
        assertThat(flood.answeredInMs).allMatch(ms -> ms < 1_000);
        assertThat(flood.waitsMs).hasSize(flood.offered).allMatch(ms -> ms < 250);
    }

    @Test
    void onCrowdedCoresASenderWithinItsShareLosesNothingBesideAFlood() {
        crowding = 4;
        areStarved = true;
        capacity = 100;
        sender(1_000);
        Sender modest = sender(30);
        run(3_000);
        modest.resetCounts();
        run(10_000);

        assertThat(modest.shed).isZero();
        assertThat(modest.answeredInMs).allMatch(ms -> ms < 1_000);
    }

    @Test
    void norDoesALightOneThatSendsInBursts() {
        crowding = 4;
        areStarved = true;
        capacity = 25;
        sender(300);
        Sender bursty = sender(0);
        for (int burst = 0; burst < 4; burst++) {
            run(5_000);
            LongStream.range(0, 10).forEach(_ -> bursty.send());
        }
        run(1_000);

        assertThat(bursty.read).isEqualTo(40);
    }

    /** The cluster may be idle again in a few seconds, and the reports expire in 30. */
    @Test
    void oneFlushIsAskedToWaitOnlyAFewSecondsHoweverLargeItIs() {
        var _ = windows.putOff(0, 2_000 * BODY_BYTES, 0);
        run(2_000);

        assertThat(IntStream.range(0, 100).map(sensor -> windows.putOff(0, BODY_BYTES, sensor)))
                .allMatch(seconds -> seconds <= 6);
    }

    @ParameterizedTest
    @CsvSource({"1, USUAL", "4, FULL"})
    void aTakeoverRefusesNothingWithCoresToSpareOrToAPatientSender(double crowding, Windows.Patience patience) {
        this.crowding = crowding;
        areStarved = true;
        capacity = 300;
        Sender sender = sender(100);
        windows.notePatience(sender.id, patience);
        run(5_000);
        sender.resetCounts();
        starvedUntilMs = (double) nowMs + 2_000;
        run(5_000);

        assertThat(sender.shed).isZero();
    }

    @Test
    void aRefusedSenderIsAskedToWaitTheLongerTheMoreOfItIsRefusedAndItsSensorsForUnlikeTimes() {
        Sender sender = sender(100);
        run(5_000);

        assertThat(waitsAskedFor(sender, 10)).containsOnly(1);
        assertThat(waitsAskedFor(sender, 100)).allMatch(seconds -> seconds <= 3).contains(2, 3);
        List<Integer> deep = waitsAskedFor(sender, 200);
        assertThat(deep).allMatch(seconds -> seconds >= 3 && seconds <= 13);
        assertThat(Set.copyOf(deep)).hasSizeGreaterThan(6);
        assertThat(windows.putOff(sender.id, 0, 7)).isEqualTo(windows.putOff(sender.id, 0, 7));
        assertThat(waitsAskedFor(sender, 50_000)).allMatch(seconds -> seconds <= 30);

        run(30_000);
        assertThat(waitsAskedFor(sender, 10)).containsOnly(1);
        crowding = 4;
        assertThat(waitsAskedFor(sender, 10))
                .as("or it would seem to have timed out")
                .containsOnly(3, 4);
    }

    /** Of a hundred sensors, once so many bodies a second have been refused for 10 s. */
    private List<Integer> waitsAskedFor(Sender sender, int refusedASecond) {
        for (int tenth = 0; tenth < 100; tenth++) {
            run(100);
            var _ = windows.putOff(sender.id, refusedASecond * BODY_BYTES / 10, 0);
        }
        return IntStream.range(0, 100)
                .mapToObj(sensor -> windows.putOff(sender.id, 0, sensor))
                .toList();
    }

    @Test
    void ofAFloodLittleMoreIsReadThanTwiceWhatIsSavedAndTheRestIsShedAtOnce() {
        capacity = 20;
        Sender flood = sender(1_000);
        Sender modest = sender(15);
        run(1_000);
        assertThat(flood.read).as("in its first second").isLessThan(80);
        assertThat(flood.waitsMs).allMatch(ms -> ms < 1_000);
        run(1_000);
        flood.resetCounts();
        run(10_000);

        assertThat(flood.saved).isGreaterThan(190);
        assertThat(flood.read).as("of 10,000").isLessThan(800);
        assertThat(flood.waitsMs).hasSize(flood.offered).allMatch(ms -> ms <= 10);
        assertThat(modest.shed).isZero();
        assertThat(modest.waitsMs).allMatch(ms -> ms <= 100);
    }

    /** As on a starved core, or behind a narrow link. */
    @Test
    void aFloodWhoseAnswersAreSlowIsReadNoFasterThanTheyShowToBeUseful() {
        capacity = 2;
        answerMs = 1_500;
        Sender flood = sender(200);
        run(5_000);
        flood.resetCounts();
        run(10_000);

        assertThat(flood.read).isBetween(15, 55);
    }

    @Test
    void aSenderWithinTheFixedWindowIsHeldBackTooOnceSlowAnswersRefuseMostOfIt() {
        capacity = 0.1;
        answerMs = 1_500;
        Sender sender = sender(6);
        run(5_000);
        sender.resetCounts();
        run(10_000);

        assertThat(sender.read).isBetween(6, 20);
    }

    /** Earlier gateways latched shut, since what they refused kept them from learning that there was room. */
    @ParameterizedTest
    @ValueSource(longs = {50, 300, 1_500})
    void aSendersUsualLoadIsReadAgainAfterItsFloodHoweverSlowTheAnswers(long ms) {
        answerMs = ms;
        capacity = 1;
        Sender sender = sender(500);
        run(5_000);
        capacity = Double.POSITIVE_INFINITY;
        sender.bodiesASecond = ms > 1_000 ? 4 : 15;
        // The flood's last answers must come, and then some that show room for more than the fixed part.
        run(Math.max(2_000, 3 * ms));
        sender.resetCounts();
        run(10_000);

        assertThat(sender.shed).isZero();
    }

    @Test
    void oneRefusedBodyAmongSlowlySavedOnesIsNoFlood() {
        refuseOneAmongAnswersOf(1_300);
    }

    @Test
    @KnownBug("slow-answers-close-the-window")
    void norIsItIfTheyTakeOverTwoSeconds() {
        refuseOneAmongAnswersOf(2_200);
    }

    private void refuseOneAmongAnswersOf(long ms) {
        answerMs = ms;
        Sender sender = sender(6);
        run(5_000);

        capacity = 1;
        run(200);
        capacity = Double.POSITIVE_INFINITY;
        run(5_000);

        assertThat(sender.saved).isLessThan(sender.read);
        assertThat(sender.shed).isZero();
    }

    @Test
    void aBurstOfManyWindowsIsAbsorbedIfTheWorkersKeepUp() {
        answerMs = 50;
        Sender flush = sender(0);
        LongStream.range(0, 200).forEach(_ -> flush.send());
        run(1_000);

        assertThat(flush.read).isEqualTo(200);
    }

    /** As on a busy machine, whose code is not compiled yet. Distress in a large body is found only in its turn. */
    @Test
    void aBurstIsAbsorbedAsFarAsASecondAllowsAndNoBodyWaitsLonger() {
        answerMs = 700;
        Sender flush = sender(0);
        LongStream.range(0, 16).forEach(_ -> flush.send());
        run(3_000);
        assertThat(flush.read).isEqualTo(16);

        answerMs = 60_000;
        LongStream.range(0, 200).forEach(_ -> flush.send());
        run(3_000);
        assertThat(flush.waitsMs).hasSize(216).allMatch(ms -> ms < 1_000);
    }

    @Test
    void slowUploadsLeaveTheWindowToOthers() {
        var turns = new ArrayList<Turn>();
        for (int upload = 0; upload < 40; upload++) {
            queues.add(0, BODY_BYTES, () -> false, turn -> {
                turns.add(turn);
                Objects.requireNonNull(turn.pass()).awaitUpload();
            });
        }
        run(600);

        assertThat(turns).hasSize(40);
    }

    @Test
    void aBodyIsNotShedBecauseAnotherLoopHasJustTakenItsRoom() {
        var turns = new ArrayList<Turn>();
        BooleanSupplier isOver = () -> {
            var _ = windows.take(0, 2 * FIXED_BYTES);
            return false;
        };
        queues.add(0, BODY_BYTES, isOver, turns::add);

        assertThat(turns).singleElement().matches(turn -> turn.pass() != null);
    }

    /** Each body has rows for that shard, so none is answered. */
    @Test
    void aShardWithNoWorkerDoesNotSlowASteadySenderEvenIfItSpeedsUpByHalf() {
        Sender sender = sender(100);
        run(5_000);
        sender.resetCounts();
        shardOutSinceMs = nowMs;
        sender.bodiesASecond = 150;
        run(20_000);

        assertThat(sender.shed).isZero();
    }

    @Test
    void onCrowdedCoresItCostsTheOtherShardsReportsOnlyItsFirstSeconds() {
        crowding = 4;
        Sender sender = sender(100);
        run(5_000);
        shardOutSinceMs = nowMs;
        run(2_000);
        sender.resetCounts();
        run(20_000);

        assertThat(sender.shed).isZero();
    }

    @Test
    void roundsStayShortAndEveryBodyIsReceivedAtFourTimesWhatTheLoopCanReceive() {
        readMs = shedMs = 20;
        Sender flood = sender(200);
        Sender modest = sender(2);
        run(10_000);
        assertThat(longestRoundMs).isLessThanOrEqualTo(4 * readMs);
        assertThat(modest.shed).isZero();
        assertThat(modest.waitsMs).allMatch(ms -> ms <= 100);
        List<Long> lateInTheFlood = flood.waitsMs.subList(100, 400);
        assertThat(lateInTheFlood).filteredOn(ms -> ms <= 100).hasSize(225);
        assertThat(lateInTheFlood).as("the oldest").filteredOn(ms -> ms > 1_000).hasSize(75);

        flood.bodiesASecond = 0;
        run(40_000);
        assertThat(flood.read + flood.shed).isEqualTo(flood.offered);
    }

    /** Reading it all would take twice the loop's time, though the workers have room. */
    @ParameterizedTest
    @CsvSource({"1, 1000", "1.6, 650"})
    void aLoopThatCannotReadAFloodShedsEnoughToAnswerInTime(double crowding, long withinMs) {
        readMs = 10;
        shedMs = 1;
        this.crowding = crowding;
        Sender flood = sender(200);
        run(20_000);

        assertThat(flood.read).isGreaterThan(1_000);
        assertThat(flood.waitsMs).allMatch(ms -> ms < withinMs);
    }

    @Test
    void aSenderOfManySmallBodiesKeepsItsShareOfALoopThatIsBehind() {
        readMs = shedMs = 2;
        sender(2_000);
        Sender modest = sender(300);
        modest.bytes = 2_000;
        run(10_000);

        assertThat(modest.shed).isZero();
        assertThat(modest.waitsMs).allMatch(ms -> ms <= 100);
    }

    @Test
    void requestsThatAreOverUseNoTurns() {
        Sender sender = sender(0);
        LongStream.range(0, 2).forEach(_ -> sender.send());
        run(1);
        LongStream.range(0, 100).forEach(_ -> queues.add(sender.id, BODY_BYTES, () -> true, _ -> sender.shed++));
        sender.send();
        run(1);

        assertThat(sender.read).isEqualTo(3);
        assertThat(sender.shed).isZero();
    }

    @Test
    void aPauseOfTheProcessGivesUpNothingAndCountsForLittle() {
        answerMs = 20;
        Sender sender = sender(0);
        LongStream.range(0, 12).forEach(_ -> sender.send());
        run(1);
        nowMs += 10_000;
        run(1_000);

        assertThat(sender.read).isEqualTo(12);
        assertThat(sender.waitsMs).allMatch(ms -> ms < 250);
    }

    private Sender sender(int bodiesASecond) {
        var sender = new Sender();
        sender.bodiesASecond = bodiesASecond;
        senders.add(sender);
        return sender;
    }

    private void after(Runnable task, long delayMs) {
        events.add(new Event(nowMs + delayMs, scheduled++, task));
    }

    /** The loop looks at its sockets, and then runs the tasks that were due. */
    private void run(long ms) {
        for (long endMs = nowMs + ms; nowMs < endMs; ) {
            long fromMs = nowMs;
            for (int ready = sockets.size(); ready > 0; ready--) {
                sockets.remove().run();
            }
            var due = new ArrayList<Event>();
            while (!events.isEmpty() && events.element().atMs() <= nowMs) {
                due.add(events.remove());
            }
            due.forEach(event -> event.action().run());
            longestRoundMs = Math.max(longestRoundMs, nowMs - fromMs);
            pass(nowMs == fromMs ? 1 : 0);
        }
    }

    private void pass(long ms) {
        for (long left = ms; left > 0; left--) {
            nowMs++;
            awake.tick();
            for (Sender sender : senders) {
                long due = nowMs * sender.bodiesASecond / 1_000 - (nowMs - 1) * sender.bodiesASecond / 1_000;
                LongStream.range(0, due).forEach(_ -> sender.send());
            }
        }
    }
}
