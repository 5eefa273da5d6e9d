package harborwatch.clustersim.raft;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.testing.KnownBug;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** What a replica cannot learn from its own disk and memory. A fix needs another witness, which the simulation must then model too. */
class OneDiskTest {
    private final RaftSimulation log = RaftSimulation.calm(1, 3);

    @Test
    @KnownBug("h2-power-cut-needs-a-vouch")
    void twoIntactDisksOfThreeServeAfterAPowerCut() {
        log.servers.forEach(Server::cutPower);
        log.server(2).start();
        log.server(3).start();

        assertThat(log.runUntil(() -> log.leader() != null, 60_000)).isTrue();
    }

    @Test
    @KnownBug("memory-snapshot-loses-saved")
    void aMachineThatIsRestoredWithItsMemoryElectsNoLeaderThatLacksASavedEntry() {
        log.invariants.excuse();
        Server restored = log.server(2);
        Disk snapshot = requireNonNull(restored.disk).copy();
        snapshot.mark = restored.disk.mark;
        log.network.cut(1, 3, false);
        for (int entry = 0; entry < 10; entry++) {
            log.server(1).tell(raft -> raft.propose(raft.status().term(), 0, ByteBuffer.allocate(8)));
            log.scheduler.runFor(10);
        }
        long saved = requireNonNull(log.server(1).status()).commitIndex();

        log.server(1).cutPower();
        restored.kill();
        restored.setDisk(snapshot);
        log.forgetWhatWasApplied();
        restored.start();
        log.scheduler.runFor(10_000);

        Server leader = log.leader();
        assertThat(leader == null ? saved : requireNonNull(leader.status()).commitIndex())
                .isGreaterThanOrEqualTo(saved);
    }
}
