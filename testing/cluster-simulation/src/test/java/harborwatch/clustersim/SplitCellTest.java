package harborwatch.clustersim;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.CellSet;
import harborwatch.model.Cells;
import harborwatch.model.Observations;
import harborwatch.stream.gateway.Outcome;
import harborwatch.stream.message.Message;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SplitCellTest {
    private static final int LAT = 100_000_000;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3, 4, 30);

    @Test
    void aReusedSeqIsRefusedWithinACell() {
        assertThat(refusalsOfAReusedSeq(false)).hasSize(1);
    }

    @Test
    void aReusedSeqIsRefusedThoughTwoShardsShareTheCell() {
        assertThat(refusalsOfAReusedSeq(true)).hasSize(1);
    }

    @Test
    void aReusedSeqIsRefusedThoughTheSharingWorkersHaveRestarted() {
        Runnable restart = () -> {
            cluster.hosts.forEach(Host::kill);
            cluster.hosts.forEach(Host::start);
            cluster.scheduler.runFor(10_000);
        };

        assertThat(refusalsOfAReusedSeq(true, restart)).hasSize(1);
    }

    @Test
    void aReusedSeqIsRefusedThoughTheWorkerThatSavedItDiedBeforeItToldTheOther() {
        cluster.isLost = message -> message instanceof Message.SharedIds;
        Runnable restart = () -> {
            cluster.hosts.forEach(Host::kill);
            cluster.isLost = _ -> false;
            cluster.hosts.forEach(Host::start);
            cluster.scheduler.runFor(10_000);
        };

        assertThat(refusalsOfAReusedSeq(true, restart)).hasSize(1);
    }

    private List<Outcome.Refusal> refusalsOfAReusedSeq(boolean splits) {
        return refusalsOfAReusedSeq(splits, () -> {});
    }

    private List<Outcome.Refusal> refusalsOfAReusedSeq(boolean splits, Runnable afterEach) {
        int level = cluster.foundingCells.baseLevel();
        long leaf = Cells.leafAt(LAT, 0);
        int otherLat = LAT;
        while (Cells.parent(Cells.leafAt(otherLat, 0), level + 3) == Cells.parent(leaf, level + 3)) {
            otherLat += 100;
        }
        cluster.hosts.forEach(Host::start);
        cluster.scheduler.runFor(5_000);
        if (splits) {
            CellSet part = CellSet.of(Cells.parent(leaf, level + 3));
            cluster.hosts.forEach(host -> host.run(process -> process.replicas
                    .shards
                    .values()
                    .forEach(shard -> shard.call(replica -> replica.moveCells(part, cluster.shards - 1)))));
            cluster.scheduler.runFor(3_000);
        }
        long timeMs = cluster.scheduler.nowMs();
        List<Outcome.Refusal> refusals = new ArrayList<>();
        for (int lat : new int[] {LAT, otherLat}) {
            var report = new Observations();
            report.add("reuser", 1, timeMs, lat, 0);
            cluster.host(1).run(process -> {
                var _ = process.router.submit(1, report).thenAccept(outcome -> refusals.addAll(outcome.refusals()));
            });
            cluster.scheduler.runFor(1_000);
            afterEach.run();
        }
        return refusals;
    }
}
