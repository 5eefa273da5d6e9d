package harborwatch.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.stream.cluster.Lane;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** Over a link with one queue, a bandwidth and a round trip. */
class LinkBudgetTest {
    private static final int WIDE = 1_000_000;
    private static final int NARROW = 200;

    private record Receipt(double atMs, Runnable task) {}

    private final Queue<Receipt> receipts = new ArrayDeque<>();
    private final Map<Traffic, Long> sent = new EnumMap<>(Traffic.class);
    private long nowMs;
    private final LinkBudget budget = new LinkBudget(() -> nowMs);
    private int bytesPerMs = WIDE;
    private int roundTripMs = 30;
    private double idleAtMs;
    private long pausedUntilMs;

    private final class Load implements LinkBudget.Load {
        final Traffic traffic;
        int bytesLeft;
        boolean isWanted = true;

        Load(Traffic traffic, int bytes) {
            this.traffic = traffic;
            bytesLeft = bytes;
        }

        @Override
        public int bytesLeft() {
            return bytesLeft;
        }

        @Override
        public boolean isWanted() {
            return isWanted;
        }

        @Override
        public void send(int bytes) {
            bytesLeft -= bytes;
            sent.merge(traffic, (long) bytes, Long::sum);
            idleAtMs = Math.max(idleAtMs, (double) nowMs) + (double) bytes / bytesPerMs;
        }

        @Override
        public void mark(Runnable onArrival) {
            receipts.add(new Receipt(idleAtMs + roundTripMs, onArrival));
        }
    }

    @Test
    void nothingWaitsOnAWideLink() {
        run(5_000, () -> {
            for (Traffic traffic : Traffic.values()) {
                assertThat(add(traffic, 50_000).bytesLeft).isZero();
            }
        });
    }

    @Test
    void aPeersPauseIsNoNarrowLink() {
        Runnable load = () -> {
            assertThat(budget.hasRoom(Traffic.FORWARD)).isTrue();
            add(Traffic.FORWARD, 50_000);
            assertThat(budget.add(Traffic.RENEWED, new Load(Traffic.RENEWED, 10_000)))
                    .isTrue();
        };
        run(1_000, load);
        pausedUntilMs = nowMs + 2_000;
        run(2_200, load);

        assertThat(add(Traffic.FORWARD, 50_000).bytesLeft).isZero();
    }

    @Test
    void norAreTwoInARow() {
        Runnable load = () -> {
            add(Traffic.FORWARD, 50_000);
            assertThat(budget.hasRoom(Traffic.FORWARD)).isTrue();
        };
        run(1_000, load);
        pausedUntilMs = nowMs + 300;
        run(320, load);
        pausedUntilMs = nowMs + 300;
        run(1_000, load);
    }

    @Test
    void theLogsGetMostOfANarrowLinkWhateverElseWaits() {
        narrow();
        add(Traffic.BULK, 20 << 20);
        run(2_000, this::appendAsALogWould);
        sent.clear();

        run(10_000, () -> {
            appendAsALogWould();
            assertThat(queueMs()).isLessThan(400);
        });

        assertThat(sent.get(Traffic.LOGS)).isGreaterThan(10_000L * NARROW * 6 / 10);
        assertThat(sent.get(Traffic.BULK)).isGreaterThan(10_000L * NARROW / 10);
    }

    @Test
    void theRestGetsAllThatTheLogsLeave() {
        narrow();
        add(Traffic.BULK, 20 << 20);
        sent.clear();

        run(10_000, () -> assertThat(queueMs()).isLessThan(400));

        assertThat(sent.get(Traffic.BULK)).isGreaterThan(10_000L * NARROW * 95 / 100);
    }

    @Test
    void newsPassesASnapshotThoughItNeedsHalfOfTheLink() {
        narrow();
        Load snapshot = add(Traffic.ofReply(Lane.BULK, 20 << 20, true), 20 << 20);

        for (int page = 0; page < 20; page++) {
            Load news = add(Traffic.ofReply(Lane.FORWARD, 200 * NARROW, true), 200 * NARROW);
            run(400, () -> {});
            assertThat(news.bytesLeft).isZero();
        }

        assertThat((20 << 20) - snapshot.bytesLeft).isGreaterThan(8_000 * NARROW * 4 / 10);
    }

    @Test
    void aSnapshotDoesNotFloodALinkThatHasNeverBeenFilled() {
        bytesPerMs = 400;
        run(5_000, () -> add(Traffic.LOGS, 1_000));

        Load snapshot = add(Traffic.REPLIES, 2 << 20);
        run(8_000, () -> {
            add(Traffic.LOGS, 1_000);
            assertThat(queueMs()).isLessThan(800);
        });

        assertThat(snapshot.bytesLeft).isZero();
    }

    @Test
    void butItSoonFillsAWideOne() {
        Load snapshot = add(Traffic.REPLIES, 20 << 20);

        run(200, () -> {});

        assertThat(snapshot.bytesLeft).isZero();
    }

    @Test
    void whatDoesNotFitIsTurnedAwayUntilTheLinkWidens() {
        narrow();
        run(500, () -> add(Traffic.FORWARD, 10_000));
        run(500, () -> add(Traffic.RENEWED, 10_000));
        assertThat(budget.hasRoom(Traffic.FORWARD)).isFalse();
        assertThat(budget.add(Traffic.RENEWED, new Load(Traffic.RENEWED, 10_000)))
                .isFalse();

        bytesPerMs = WIDE;
        run(700, () -> {});

        assertThat(budget.hasRoom(Traffic.FORWARD)).isTrue();
        assertThat(add(Traffic.RENEWED, 50_000).bytesLeft).isZero();
    }

    @Test
    void whatNobodyWaitsForIsNotSent() {
        narrow();
        Load begun = add(Traffic.BULK, 200_000);
        Load waiting = add(Traffic.BULK, 200_000);
        Load wanted = add(Traffic.BULK, 2_000);
        run(400, () -> {});
        begun.isWanted = false;
        waiting.isWanted = false;

        run(1_500, () -> {});

        assertThat(begun.bytesLeft).as("half a frame cannot be left on a link").isZero();
        assertThat(waiting.bytesLeft).isEqualTo(200_000);
        assertThat(wanted.bytesLeft).isZero();
    }

    @Test
    void oneNarrowLinkAmongClearOnesIsItsPeersFault() {
        var other = new LinkBudgetTest();
        other.run(1_000, other::appendAsALogWould);
        narrow();
        assertThat(LinkBudget.areMostTight(List.of(budget, other.budget))).isFalse();

        other.narrow();
        assertThat(LinkBudget.areMostTight(List.of(budget, other.budget))).isTrue();
    }

    @Test
    void butOnlyOnceTheOthersHaveHadTimeToFill() {
        assertThat(budget.isNewlyTight()).isFalse();
        narrow();
        assertThat(budget.isNewlyTight()).isTrue();

        run(5_000, this::appendAsALogWould);
        assertThat(budget.isNewlyTight()).isFalse();
    }

    @Test
    void aPathThatBecomesLongerIsFilledAgain() {
        run(1_000, () -> add(Traffic.BULK, 10_000));
        roundTripMs = 300;
        run(10_000, () -> add(Traffic.BULK, 10_000));

        assertThat(sent.get(Traffic.BULK)).isEqualTo(1_100L * 10_000);
    }

    /** Until the budget has found that out. */
    private void narrow() {
        run(1_000, this::appendAsALogWould);
        bytesPerMs = NARROW;
        idleAtMs = (double) nowMs;
        run(3_000, this::appendAsALogWould);
    }

    private void appendAsALogWould() {
        if (queueMs() < 200) {
            add(Traffic.LOGS, 10_000);
        }
    }

    private double queueMs() {
        return idleAtMs - (double) nowMs;
    }

    private Load add(Traffic traffic, int bytes) {
        var load = new Load(traffic, bytes);
        budget.add(traffic, load);
        return load;
    }

    private void run(long ms, Runnable everyTenMs) {
        for (long endMs = nowMs + ms; nowMs < endMs; nowMs++) {
            while (nowMs >= pausedUntilMs && !receipts.isEmpty() && receipts.element().atMs <= (double) nowMs) {
                receipts.remove().task.run();
            }
            if (nowMs % 10 == 0) {
                everyTenMs.run();
            }
        }
    }
}
