package harborwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.control.topology.Placement;
import harborwatch.control.topology.Topology;
import harborwatch.model.CellMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class LocalReplicasTest {
    private static final Topology ONE_SHARD = Topology.empty(new CellMap(9, 1)).with(0, Placement.on(List.of(1, 2, 4)));

    private final List<String> calls = new ArrayList<>();
    private final LocalReplicas<Led> replicas = new LocalReplicas<>(1, new Disk(), List.of());
    private boolean mayDrop = true;

    @Test
    void onlyACurrentTopologyShowsWhichLogsThereAreAndOneThatMovesIsNeverNew() {
        Topology two = ONE_SHARD.with(1, Placement.on(List.of(4, 1, 2)));
        replicas.startMissing(ONE_SHARD);
        replicas.startMissing(two);
        replicas.follow(two);
        replicas.startMissing(
                two.with(2, Placement.on(List.of(4, 1, 2))).with(3, new Placement(List.of(2, 3, 4), List.of(1, 3, 4))));

        assertThat(calls).containsExactly("start 0", "start 1", "new 2", "start 2", "start 3");
    }

    @Test
    void aReplicaStaysUntilItsHostMayDropIt() {
        Topology moved = ONE_SHARD.with(0, Placement.on(List.of(2, 3, 4)));
        replicas.startMissing(ONE_SHARD);
        mayDrop = false;
        replicas.follow(moved);
        assertThat(calls).containsExactly("start 0");

        mayDrop = true;
        replicas.follow(moved);
        assertThat(calls).containsExactly("start 0", "drop 0");
    }

    @Test
    void aLeaderThatIsToLeaveTriesEachFollowerAndThenHasTheLogChoose() {
        Topology leaving = ONE_SHARD.with(0, new Placement(List.of(1, 2, 4), List.of(2, 3, 4)));
        replicas.startMissing(leaving);
        for (int round = 0; round < 3; round++) {
            replicas.follow(leaving);
        }

        assertThat(calls).containsExactly("start 0", "transfer 2", "transfer 4", "members [2, 3, 4]");
    }

    @Test
    void aReplicaThatIsSlowToOpenHoldsUpNoOther() {
        var second = new CompletableFuture<Boolean>();
        var host = new LocalReplicas.Host<Led>() {
            @Override
            public Led start(int group, List<Integer> members) {
                if (group == 0) {
                    var _ = second.completeOnTimeout(false, 10, TimeUnit.SECONDS)
                            .join();
                } else {
                    second.complete(true);
                }
                return new Led();
            }

            @Override
            public void drop(int group) {}
        };
        new LocalReplicas<>(1, host, List.of()).startMissing(ONE_SHARD.with(1, Placement.on(List.of(1, 2, 4))));

        assertThat(second.join()).isTrue();
    }

    /** A leader of nodes 1, 2 and 4, for which nothing succeeds. */
    private final class Led implements LocalReplicas.Replica {
        @Override
        public Optional<LocalReplicas.Lead> lead() {
            return Optional.of(new LocalReplicas.Lead(1, List.of(1, 2, 4), List.of(2, 4)));
        }

        @Override
        public CompletableFuture<Void> setMembers(List<Integer> nodes) {
            calls.add("members " + nodes);
            return CompletableFuture.failedFuture(new IOException("a newcomer takes no entries"));
        }

        @Override
        public CompletableFuture<Void> transferLeader(int node) {
            calls.add("transfer " + node);
            return CompletableFuture.failedFuture(new IOException("its disk is nearly full"));
        }
    }

    private final class Disk implements LocalReplicas.Host<Led> {
        private int firstNew = Integer.MAX_VALUE;

        @Override
        public Executor starter() {
            return Runnable::run;
        }

        @Override
        public Led start(int group, List<Integer> members) {
            calls.add("start " + group);
            return new Led();
        }

        @Override
        public void declareIfNew(int group) {
            if (group >= firstNew) {
                calls.add("new " + group);
            }
        }

        @Override
        public void onNoLogFrom(int group) {
            firstNew = group;
        }

        @Override
        public boolean mayDrop(int group) {
            return mayDrop;
        }

        @Override
        public void drop(int group) {
            calls.add("drop " + group);
        }
    }
}
