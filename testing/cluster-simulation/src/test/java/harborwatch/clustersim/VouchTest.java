package harborwatch.clustersim;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.raft.Raft;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A power cut that one machine of three does not survive. The operator then vouches for the others, one after the other. */
final class VouchTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aVouchForIntactDisksChangesNoId(long seed) {
        assertThat(renumberedAfter(seed, false, false)).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void norDoesARestartBetweenTwoVouches(long seed) {
        assertThat(renumberedAfter(2 * seed, false, true)).isEmpty();
    }

    /** The damaged disk and the dead one may have been the only ones that had the end of some track. */
    @ParameterizedTest
    @MethodSource("seeds")
    void oneThatADamagedDiskIsNeededForDoes(long seed) {
        assertThat(renumberedAfter(seed, true, false)).hasSizeGreaterThan(5);
    }

    @Test
    void alsoAfterARestartWhenItsDamageNoLongerShows() {
        assertThat(renumberedAfter(2, true, true)).hasSizeGreaterThan(5);
    }

    private static Set<Long> renumberedAfter(long seed, boolean oneIsDamaged, boolean restartsTheFirst) {
        var cluster = new SimulatedCluster(seed, 3, 4, 30);
        cluster.hosts.forEach(Host::start);
        cluster.scheduler.runFor(cluster.random.nextInt(8_000, 12_000));
        // In odd seeds the third node only loses its process, so its gate needs no word.
        if (seed % 2 == 1) {
            cluster.host(3).kill();
        } else {
            cluster.host(3).reboot();
        }
        cluster.host(1).reboot();
        cluster.host(2).reboot();
        Set<Long> shownBefore = Set.copyOf(cluster.record.everShown);
        if (oneIsDamaged) {
            IntStream.range(0, cluster.shards).forEach(shard -> {
                cluster.invariants(shard).excuse();
                cluster.host(2).disk(shard).markAsDamaged();
            });
        }
        Set<Long> renumbered = new HashSet<>();
        cluster.onCommit = cluster.onCommit.andThen(commit -> {
            TrackRows rows = commit.tracks();
            IntStream.range(0, rows.size())
                    .filter(row -> rows.status(row) == Status.MERGED
                            && shownBefore.contains(rows.id(row))
                            && !shownBefore.contains(rows.mergedInto(row)))
                    .forEach(row -> renumbered.add(rows.id(row)));
        });
        cluster.scheduler.runFor(2_000);
        List<Host> left = List.of(cluster.host(2), cluster.host(3));
        left.forEach(Host::start);
        for (Host host : left) {
            cluster.scheduler.runFor(cluster.random.nextInt(1_000, 3_000));
            host.run(process -> process.replicas.all().forEach(replica -> replica.driver.tell(Raft::recoverUnsafely)));
            if (restartsTheFirst && host.equals(left.getFirst())) {
                cluster.scheduler.runFor(1_000);
                host.kill();
                host.start();
            }
        }
        int applied = cluster.record.applied.size();
        cluster.scheduler.runFor(10_000);

        assertThat(cluster.record.applied).hasSizeGreaterThan(applied + 100);
        return renumbered;
    }
}
