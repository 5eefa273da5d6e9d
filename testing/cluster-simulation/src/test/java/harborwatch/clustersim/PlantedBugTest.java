package harborwatch.clustersim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Compiles one bug at a time into a copy of the real source, and expects the simulation to find it. */
class PlantedBugTest {
    private static final int SEEDS = 200;

    record Bug(String name, String file, String right, String wrong, String brokenPromises, String run) {
        Bug(String name, String file, String right, String wrong, String brokenPromises) {
            this(name, file, right, wrong, brokenPromises, "runSmall");
        }

        @Override
        public String toString() {
            return name;
        }
    }

    static final List<Bug> BUGS = List.of(
            new Bug(
                    "a new worker forgets its alerts",
                    "alerts/Cases.java",
                    ".filter(this::isWhole)",
                    ".filter(_ -> false)",
                    "ONE_ALERT|TRUE_ANSWERS",
                    "runWithDistress"),
            new Bug(
                    "a cancellation is not remembered",
                    "alerts/Endings.java",
                    "tables.put(TableRow.onShard(keyOf(table, news.identity()), shard, payload));",
                    "",
                    "ONE_ALERT",
                    "runWithDistress"),
            new Bug(
                    "an acknowledgement is not saved",
                    "alerts/Actions.java",
                    "on.alert.acknowledged = new Mark(act.by(), nowMs);",
                    "",
                    "ALERTS_LAST",
                    "runWithDistress"),
            new Bug(
                    "counters carry on from where a rewound log ends",
                    "stream/recovery/Resumption.java",
                    "outageMs < SHORTEST_OUTAGE_MS ? 0 : outageMs",
                    "0",
                    "VERSIONS_RISE|ONE_OWNER|RECOVERS",
                    "runRewound"),
            new Bug(
                    "a receiver waits for transfers that it has forgotten",
                    "stream/transfer/TransferSender.java",
                    "long follows = 0;",
                    "long follows = confirmed;",
                    "EXACTLY_ONCE|ONE_OWNER|RECOVERS",
                    "runRewound"),
            new Bug(
                    "a rewound shard keeps tracks that it had handed over",
                    "stream/recovery/Recalling.java",
                    "> query.sequence()",
                    "< 0",
                    "ONE_OWNER|VERSIONS_RISE",
                    "runRewound"),
            new Bug(
                    "nobody checks who owns the cells",
                    "stream/worker/Composer.java",
                    "territory.replace(correction.corrected());",
                    "",
                    "ONE_OWNER|RECOVERS",
                    "runRewound"),
            new Bug(
                    "an open minute is taken to have a track's newest update",
                    "history/NewestUpdates.java",
                    "following(recent)",
                    "recent",
                    "FRESH_READS",
                    "runCrowded"),
            new Bug(
                    "history forgets a track that is hidden when it changes shard",
                    "history/Recorder.java",
                    "updates.wasEverShown(row)",
                    "updates.isOnScreen(row)",
                    "FRESH_READS"),
            new Bug(
                    "time is the median of all clocks, dead or alive",
                    "node/gossip/ClusterClock.java",
                    "choose(slow, fast, agreedEarlier(live), timeOfReports(live))",
                    """
                    new Time(LongStream.concat(LongStream.of(wallMs.getAsLong() - nowMs),
                            peers.values().stream().mapToLong(Peer::offsetMs))
                        .sorted().toArray()[peers.size() / 2], Basis.CLOCKS)
                    """,
                    "TRUE_TIME"),
            new Bug(
                    "log time never steps back",
                    "stream/cluster/ClusterTime.java",
                    "logTime - nowMs > LONGEST_WAIT_MS",
                    "false",
                    "TRUE_TIME"),
            new Bug(
                    "a node that cannot serve keeps its workers",
                    "node/gossip/Contact.java",
                    "return !cutOff;",
                    "return true;",
                    "STAYS_LIVE"),
            new Bug(
                    "a track that has just come is sent on",
                    "tracking/edges/Edges.java",
                    "changes.merge(track, twin);",
                    "changes.merge(track, twin); } else { release(track, territory.self() ^ 1, 0);",
                    "SETTLES"),
            new Bug(
                    "no fence",
                    "stream/commit/Commit.java",
                    "epoch != term || sequence != previous.sequence() + 1",
                    "false",
                    "FENCED|DURABLE"),
            new Bug(
                    "no outbox deduplication",
                    "stream/transfer/TransferReceiver.java",
                    "number <= queued.get(sender)",
                    "false",
                    "EXACTLY_ONCE|VERSIONS_RISE|ONE_OWNER"),
            new Bug(
                    "acknowledging before the commit",
                    "stream/worker/Worker.java",
                    "pending.add(record);",
                    "pending.add(record); record.replies.forEach(r -> context.network().send("
                            + "r.slice().batch().submit.replyNode(), r.slice().batch().answer(record.sequence, clusterTime, harborwatch.model.Thinning.NONE)));",
                    "DURABLE"),
            new Bug(
                    "no vote gate",
                    "raft/VoteGate.java",
                    "mark == null ? null : mark.progress()",
                    "Progress.NONE",
                    "LEADER_COMPLETENESS"),
            new Bug(
                    "a cell moves without its newest ids",
                    "stream/transfer/CellMove.java",
                    "new Cargo.Cell(cells, newestIds,",
                    "new Cargo.Cell(cells, new IdSet(),",
                    "EXACTLY_ONCE|TRUE_ANSWERS"),
            new Bug(
                    "a track is handed over without its rows",
                    "stream/transfer/RowShipping.java",
                    "all.addAll(tables.onTrack(tracks.id(row)));",
                    "takeOn(tracks.id(row));",
                    "ROWS_KEPT"),
            new Bug(
                    "a checkpoint lacks the tables",
                    "stream/shard/ShardState.java",
                    "TableRow.write(body, tableRows)",
                    "TableRow.write(body, List.of())",
                    "ROWS_KEPT"),
            new Bug(
                    "rows stay on a track that has ended",
                    "model/Tables.java",
                    "if (keysByTrack.isEmpty()) {",
                    "if (true) {",
                    "ROWS_KEPT"),
            new Bug(
                    "a handoff that names no cause",
                    "stream/worker/Composer.java",
                    "dependencies = dependencies.raise(cargo.causes());",
                    "",
                    "VERSIONS_RISE"));

    @ParameterizedTest
    @FieldSource("BUGS")
    void isCaught(Bug bug, @TempDir Path folder) throws Exception {
        var mutant = new Mutant(bug.file(), bug.right(), bug.wrong(), folder, SimulatedCluster.class, bug.run());

        String finding = "";
        String expected = "(" + bug.brokenPromises() + "): .*";
        for (long seed = 1; seed <= SEEDS && !finding.matches(expected); seed++) {
            finding = mutant.failure(seed);
        }
        assertThat(finding).as("in %d seeds", SEEDS).matches(expected);
    }
}
