package harborwatch.stream.worker;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.commit.Transfer;
import harborwatch.stream.message.Message.Delivery;
import harborwatch.tracking.Handoff;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How often a shard commits while nothing comes. */
class RestTest {
    private static final long TERM = 5;

    private final ShardRig rig = new ShardRig();

    @BeforeEach
    void leadForAWhile() {
        rig.replica.onLeader(TERM);
        assertThat(commitsIn(10)).isEqualTo(40);
    }

    @Test
    void anEmptyShardSlowsDownAndABarrierRousesItAtOnce() {
        assertThat(commitsIn(20)).isEqualTo(10);

        rig.submit(1, new Observations(0));
        rig.tick();
        assertThat(rig.appended).hasSize(1);
        assertThat(commitsIn(5)).isGreaterThanOrEqualTo(20);
    }

    @Test
    void aShardDoesNotSlowDownUntilItsLastTrackHasEnded() {
        assertThat(commitsIn(6)).isEqualTo(3);
        for (int seq = 0; seq < 20; seq++) {
            var report = new Observations();
            report.setIdentity(report.add("ais", seq, rig.nowMs, 390_000_000, seq * 500), "mmsi:240000123");
            rig.submit(seq, report);
            commitsIn(1);
        }

        int seconds = 0;
        for (int commits = commitsIn(1); hasTracks(); commits = commitsIn(1)) {
            assertThat(commits).isGreaterThanOrEqualTo(4);
            seconds++;
        }
        assertThat(seconds).isGreaterThan(20);
        commitsIn(1);
        assertThat(commitsIn(6)).isEqualTo(3);
    }

    @Test
    void lateReadersHoldBackNewReportsButNoTransfer() {
        rig.publishingLagMs = 800;
        while (rig.appended.isEmpty()) {
            rig.tick();
        }
        rig.commitAppended(TERM);

        rig.submit(1, rig.reports("new", 0, 5, 0));
        Handoff forwarded = Handoff.bare(new TrackRows(0), rig.reports("forwarded", 0, 2, 0));
        byte[] cargo = new Cargo.Tracks(forwarded, ShardCounters.ZERO, List.of()).encode();
        rig.replica.receive(new Delivery(1, 0, new Transfer(0, 1, cargo)));
        for (int tick = 0; tick < 3; tick++) {
            rig.tick();
            rig.commitAppended(TERM);
        }

        assertThat(rig.appliedObservations()).isEqualTo(2);
        commitsIn(1);
        assertThat(rig.appliedObservations()).isEqualTo(7);
    }

    private boolean hasTracks() {
        return rig.replica.snapshot().tracks().size() > 0;
    }

    private int commitsIn(int seconds) {
        int before = rig.commits.size();
        for (long untilMs = rig.nowMs + 1000L * seconds; rig.nowMs < untilMs; ) {
            rig.tick();
            rig.commitAppended(TERM);
        }
        return rig.commits.size() - before;
    }
}
