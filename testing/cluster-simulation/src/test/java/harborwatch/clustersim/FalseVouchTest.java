package harborwatch.clustersim;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.raft.Raft;
import harborwatch.stream.commit.Commit;
import harborwatch.testing.KnownBug;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** After a power cut, two machines are booted from old copies of their disks, and the operator vouches for them. */
final class FalseVouchTest {
    @Test
    @KnownBug("false-vouch-revives-tracks")
    void noTrackThatHadEndedOrBeenMergedIsShownAgain() {
        var cluster = new SimulatedCluster(1, 3, 2, 60);
        var over = new HashSet<Long>();
        cluster.hosts.forEach(Host::start);
        cluster.scheduler.runFor(10_000);
        cluster.hosts.forEach(Host::backUpDisks);
        cluster.onCommit = cluster.onCommit.andThen(commit -> over.addAll(idsIn(commit, true)));
        cluster.scheduler.runFor(15_000);

        cluster.sensors.stop();
        cluster.scheduler.runFor(1_000);
        cluster.hosts.forEach(Host::reboot);
        IntStream.range(0, cluster.shards)
                .forEach(shard -> cluster.invariants(shard).excuse());
        List<Host> left = List.of(cluster.host(2), cluster.host(3));
        left.forEach(Host::restoreOldDisks);
        for (int shard = 0; shard < cluster.shards; shard++) {
            long kept = Math.max(
                    left.getFirst().disk(shard).end().index(),
                    left.getLast().disk(shard).end().index());
            cluster.record.mayBeListedAgain.addAll(cluster.record.rewind(shard, kept + 1));
        }
        cluster.onCommit = commit -> {
            assertThat(idsIn(commit, false)).as("revived").noneMatch(over::contains);
            cluster.record.onCommit(commit);
        };
        left.forEach(Host::start);
        cluster.scheduler.runFor(2_000);
        left.forEach(host -> host.run(
                process -> process.replicas.all().forEach(replica -> replica.driver.tell(Raft::recoverUnsafely))));
        var _ = cluster.sensors.startAgain(false);
        cluster.scheduler.runFor(15_000);
    }

    private static List<Long> idsIn(Commit commit, boolean areOver) {
        TrackRows rows = commit.tracks();
        return IntStream.range(0, rows.size())
                .filter(row -> areOver == (rows.status(row) == Status.ENDED || rows.status(row) == Status.MERGED))
                .mapToObj(rows::id)
                .toList();
    }
}
