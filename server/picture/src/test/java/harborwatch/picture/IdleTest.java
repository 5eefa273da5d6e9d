package harborwatch.picture;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Bbox;
import harborwatch.picture.updates.UpdateQuery;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class IdleTest {
    private final FakeCluster cluster = new FakeCluster(1, 2);
    private final FakeCluster.Node node = cluster.node(1);

    @Test
    void pollsAreRareOnlyWhileThereAreNoReaders() {
        assertThat(node.picture.pollIntervalMs()).isGreaterThan(Picture.POLL_INTERVAL_MS);

        cluster.await(node.picture.tracks(Bbox.WORLD, false));
        assertThat(node.picture.pollIntervalMs()).isEqualTo(Picture.POLL_INTERVAL_MS);
        cluster.run(31_000);
        assertThat(node.picture.pollIntervalMs()).isGreaterThan(Picture.POLL_INTERVAL_MS);

        subscribeToShard(0);
        assertThat(node.picture.pollIntervalMs()).isEqualTo(Picture.POLL_INTERVAL_MS);
    }

    @Test
    void aShardIsRousedOnlyIfItIsWantedAndSilent() {
        subscribeToShard(1);
        node.barriers.clear();
        cluster.run(2_000);
        assertThat(node.barriers).isEmpty();

        cluster.world.shards.forEach(shard -> shard.hasQuorum = false);
        cluster.run(900);
        assertThat(node.barriers).containsExactly(1);
    }

    private void subscribeToShard(int shard) {
        var query = new UpdateQuery(true, false, new TreeSet<>(List.of(shard)), null);
        node.picture.subscribe(query, new FakeSubscriber(_ -> {}));
        cluster.run(500);
    }
}
