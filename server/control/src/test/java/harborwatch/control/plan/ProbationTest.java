package harborwatch.control.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class ProbationTest {
    private static final long ROUND_MS = 1500;

    private final FakeCluster cluster = new FakeCluster(3, 1);
    private final Probation probation = new Probation();
    private long nowMs;

    @Test
    void aNodeThatCannotKeepWorkersIsTriedEverMoreRarely() {
        int tries = 0;
        for (round(); nowMs < 3_600_000; round()) {
            tries += cluster.workersOn(3) > 0 ? 1 : 0;
            cluster.leaders.replaceAll((_, leader) -> leader == 3 ? 1 : leader);
        }

        assertThat(tries).isBetween(5, 15);
    }

    @Test
    void butItIsSoonTriedAgainWhenTheOthersCannotKeepUp() {
        for (round(); nowMs < 300_000; round()) {
            cluster.leaders.replaceAll((_, leader) -> leader == 3 ? 1 : leader);
        }
        cluster.leaders.replaceAll((_, leader) -> leader == 3 ? 1 : leader);

        cluster.lagsMs.put(1, 2_000L);
        for (long untilMs = nowMs + 20_000; nowMs < untilMs; ) {
            round();
        }

        assertThat(cluster.workersOn(3)).isPositive();
    }

    @Test
    void aNodeThatWasMerelyDownGetsItsShareBackAtOnce() {
        round();
        cluster.down.add(3);
        round();
        round();
        cluster.down.clear();
        round();
        round();

        assertThat(cluster.workersOn(3)).isEqualTo(2);
    }

    @Test
    void aRestartedNodeGetsItsNextLoadedWorkerOnceItKeepsUpWithTheFirst() {
        restartUnderLoad();
        cluster.lagsMs.put(3, 2_000L);
        for (long untilMs = nowMs + 60_000; nowMs < untilMs; round()) {
            assertThat(cluster.workersOn(3)).isEqualTo(1);
        }

        cluster.lagsMs.clear();
        round();
        assertThat(cluster.workersOn(3)).isEqualTo(2);
    }

    @Test
    void inAnOverloadItGetsItsShareThoughItCannotKeepUpEither() {
        restartUnderLoad();
        List.of(1, 2, 3).forEach(node -> cluster.lagsMs.put(node, 2_000L));
        for (long untilMs = nowMs + 10_000; nowMs < untilMs; round()) {
            assertThat(cluster.workersOn(3)).isEqualTo(1);
        }
        assertThat(cluster.workersOn(3)).isEqualTo(2);
    }

    @Test
    void survivorsEvenOutTheirWorkersOnlyOnceATakeoversBacklogHasGone() {
        cluster.load = 50_000;
        round();
        cluster.leaders.replaceAll((_, leader) -> leader == 3 ? 1 : leader);
        cluster.down.add(3);
        round();
        cluster.lagsMs.put(1, 2_000L);
        for (long untilMs = nowMs + 7_000; nowMs < untilMs; round()) {
            assertThat(cluster.workersOn(1)).isEqualTo(4);
        }

        cluster.lagsMs.clear();
        round();
        assertThat(cluster.workersOn(1)).isEqualTo(3);
    }

    @Test
    void soTheyDoIfTheControllersLeaderWasLostToo() {
        cluster.load = 50_000;
        cluster.settle();
        cluster.leaders.replaceAll((_, leader) -> leader == 3 ? 1 : leader);
        cluster.down.add(3);
        for (round(); nowMs < 5_000; round()) {
            assertThat(cluster.workersOn(1)).isEqualTo(4);
        }

        round();
        assertThat(cluster.workersOn(1)).isEqualTo(3);
    }

    private void restartUnderLoad() {
        cluster.load = 50_000;
        cluster.down.add(3);
        round();
        cluster.down.clear();
        round();
    }

    private void round() {
        nowMs += ROUND_MS;
        Health health = cluster.health();
        var handovers = WorkerSpread.plan(cluster.topology, health, probation.review(health, nowMs));
        probation.expect(handovers);
        handovers.forEach(handover -> cluster.leaders.put(handover.group(), handover.to()));
    }
}
