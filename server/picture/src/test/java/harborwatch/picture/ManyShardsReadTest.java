package harborwatch.picture;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Bbox;
import harborwatch.model.SearchText;
import harborwatch.picture.view.TrackList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reads of a few tracks, on a node that holds no shard of a large cluster. */
class ManyShardsReadTest {
    private static final int SHARDS = 70;

    private final FakeCluster cluster = new FakeCluster(1, SHARDS);
    private final FakeCluster.Node node = cluster.node(4);

    @Test
    void aSearchFollowsOnlyTheShardsOfItsMatchesAndFindsWhatAllWould() {
        cluster.world.isStill = true;
        cluster.run(300);

        TrackList found = cluster.await(node.picture.matching("24000012", 5));

        assertThat(node.askedAbout).hasSizeBetween(1, 5);
        TrackList all = cluster.await(node.picture.tracksWithUnconfirmed(Bbox.WORLD, false));
        assertThat(idsOf(found))
                .hasSize(5)
                .containsExactlyInAnyOrderElementsOf(idsOf(all.search(new SearchText("24000012"), 5)));
    }

    @Test
    void aTrackThatKeepsChangingShardsIsFoundAndIsNeverOlderThanWhatWasCommitted() {
        cluster.world.isCalm = true;
        long id = cluster.world.shards.get(3).tracks.rows().id(0);
        var owners = new HashSet<Integer>();

        for (int read = 0; read < 40; read++) {
            long committed = cluster.world.newest.rows().version(cluster.world.newest.rowOf(id));
            TrackList own = cluster.await(node.picture.fate(id)).own();

            assertThat(idsOf(own)).containsExactly(id);
            assertThat(own.rows().version(0)).isGreaterThanOrEqualTo(committed);
            owners.add(own.shards()[0]);
        }
        assertThat(owners).hasSizeGreaterThan(2);
        assertThat(node.askedAbout).hasSizeLessThan(SHARDS / 2);
    }

    @Test
    void aShardThatDoesNotSayIsNamedAsMissing() {
        cluster.world.shards.get(9).hasQuorum = false;

        TrackList found = cluster.await(node.picture.matching("no such ship", 5));

        assertThat(found.size()).isZero();
        assertThat(found.missingShards()).containsExactly(9);
    }

    private static List<Long> idsOf(TrackList list) {
        return IntStream.range(0, list.size()).mapToObj(list.rows()::id).toList();
    }
}
