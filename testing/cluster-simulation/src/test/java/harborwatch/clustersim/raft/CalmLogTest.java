package harborwatch.clustersim.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.raft.DivergedException;
import harborwatch.raft.Raft;
import harborwatch.raft.Status;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a log does on quick links and disks, with one fault at a time. */
class CalmLogTest {
    private static final int SEEDS = 20;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aKilledLeaderIsReplacedAtOnce(int members) {
        assertThat(longestTakeoverMs(members, (_, leader) -> leader.kill())).isLessThan(60);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aFrozenLeaderIsReplacedAfterHalfASecond(int members) {
        assertThat(longestTakeoverMs(members, (_, leader) -> leader.pause())).isLessThan(560);
    }

    @Test
    void aFrozenLeaderIsReplacedAfterHalfASecondAlsoAfterFalseAlarms() {
        RaftSimulation log = RaftSimulation.calm(1, 3);
        Server stuttering = Objects.requireNonNull(log.leader());
        stuttering.pause();
        log.scheduler.runFor(1000);
        stuttering.resume();
        log.scheduler.runFor(2000);

        Objects.requireNonNull(log.leader()).pause();
        assertThat(log.runUntil(() -> log.leader() != null, 560)).isTrue();
    }

    @Test
    void aFrozenLeaderIsReplacedInTimeThoughEveryLeaderBeforeItStuttered() {
        RaftSimulation log = RaftSimulation.calm(1, 3);
        for (int stutter = 0; stutter < 12; stutter++) {
            Server stuttering = Objects.requireNonNull(log.leader());
            stuttering.pause();
            assertThat(log.runUntil(() -> log.leader() != null, 2060)).isTrue();
            stuttering.resume();
            log.scheduler.runFor(2000);
        }
    }

    @Test
    void aClusterWhoseNodesAllStutterStopsHoldingElections() {
        RaftSimulation log = RaftSimulation.calm(1, 3);
        for (int stutter = 0; stutter < 20; stutter++) {
            Server stuttering = Objects.requireNonNull(log.leader());
            stuttering.pause();
            log.scheduler.runFor(1500);
            stuttering.resume();
            log.scheduler.runFor(1000);
        }
        assertThat(log.invariants.elections()).isLessThan(12);
    }

    @Test
    void aLeaderThatIsStoppedHandsOver() {
        assertThat(longestTakeoverMs(3, (_, leader) -> leader.tell(Raft::retire)))
                .isLessThan(50);
    }

    @Test
    void aLeaderWhoseDiskStallsHandsOver() {
        long tookMs = longestTakeoverMs(3, (log, leader) -> {
            leader.stalledUntilMs = log.scheduler.nowMs() + 60_000;
            propose(leader);
        });

        assertThat(tookMs).isBetween(600L, 700L);
    }

    @Test
    void aLeaderThatHearsNoMajorityStepsDownAndSaysSo() {
        long tookMs = longestTakeoverMs(
                3, (log, leader) -> log.servers.forEach(peer -> log.network.cut(peer.node, leader.node, false)));

        assertThat(tookMs).isLessThan(1250);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aLeaderWhoseEntriesReachNobodyIsReplacedThoughItIsAnswered(int members) {
        long tookMs = longestTakeoverMs(members, (log, leader) -> {
            log.network.loseBulkFrom(leader.node);
            propose(leader);
        });
        assertThat(tookMs).isLessThan(3000);
    }

    @Test
    void aLeaderThatNoOtherCouldReplaceStaysWhileItsEntriesAreHeldUp() {
        RaftSimulation log = RaftSimulation.calm(1, 3);
        log.server(3).cutPower();
        log.network.loseBulkFrom(1);
        propose(log.server(1));
        log.scheduler.runFor(10_000);
        assertThat(log.invariants.elections()).isOne();
    }

    @Test
    void anElectionAmidACatchingUpOverASlowLinkCostsLittleOfIt() {
        RaftSimulation log = lagging(8_000_000);
        log.network.bytesPerMs = 625;
        log.server(3).start();
        log.scheduler.runFor(3000);
        log.server(1).tell(raft -> raft.resign(raft.status().term(), "for any reason"));

        assertThat(log.runUntil(() -> hasCaughtUp(log), 17_000 - 3000)).isTrue();
        assertThat(log.invariants.elections()).isGreaterThan(1);
        assertThat(log.network.sentBytes).isBetween(8_000_000L, 9_500_000L);
    }

    @Test
    void aLeaderStaysWhileItsBytesArriveHoweverSlowly() {
        RaftSimulation log = RaftSimulation.calm(1, 3);
        log.network.bytesPerMs = 25;
        int commits = log.invariants.commits();

        log.server(1).tell(raft -> raft.propose(raft.status().term(), 0, ByteBuffer.allocate(200_000)));

        assertThat(log.runUntil(() -> log.invariants.commits() > commits, 8_500))
                .isTrue();
        assertThat(log.invariants.elections()).isOne();
    }

    @Test
    void silentFollowersAreNotTakenForFullLinks() {
        RaftSimulation log = RaftSimulation.calm(1, 3);
        log.server(2).pause();
        log.server(3).pause();

        log.scheduler.runFor(700);

        assertThat(log.leader()).isSameAs(log.server(1));
        assertThat(Objects.requireNonNull(log.server(1).driver()).areLinksFull())
                .isFalse();
    }

    @Test
    void aQuickLinkIsSoonFilled() {
        RaftSimulation log = lagging(8_000_000);
        log.network.bytesPerMs = 100_000;
        log.server(3).start();
        assertThat(log.runUntil(() -> hasCaughtUp(log), 700)).isTrue();
    }

    /** Node 3 is down and lacks so many bytes. Node 2 has just died. */
    private static RaftSimulation lagging(int bytes) {
        RaftSimulation log = RaftSimulation.calm(1, 3);
        log.server(3).kill();
        log.scheduler.runFor(1500);
        for (int entry = 0; entry < 400; entry++) {
            log.server(1).tell(raft -> raft.propose(raft.status().term(), 0, ByteBuffer.allocate(bytes / 400)));
            log.scheduler.runFor(20);
        }
        log.server(2).kill();
        log.network.sentBytes = 0;
        return log;
    }

    private static boolean hasCaughtUp(RaftSimulation log) {
        return Objects.requireNonNull(log.server(3).status()).commitIndex() >= 400;
    }

    @Test
    void aNewLeaderThatCannotSendItsFirstEntryIsReplaced() {
        RaftSimulation log = RaftSimulation.calm(1, 3);
        log.network.loseBulkFrom(2);
        log.server(1).tell(raft -> raft.transferTo(2));
        assertThat(log.runUntil(() -> log.invariants.commits() > 1, 3500)).isTrue();
        assertThat(log.invariants.elections()).isEqualTo(3);
    }

    @Test
    void noElectionComesOfOneBadLinkOrOfSlowDisksOrOfAPauseOfAll() {
        RaftSimulation log = RaftSimulation.calm(1, 3);
        log.network.cut(1, 2, false);
        log.network.cut(2, 1, false);
        log.scheduler.runFor(5000);
        log.network.heal();

        log.servers.forEach(server -> server.stalledUntilMs = log.scheduler.nowMs() + 3000);
        propose(log.server(1));
        log.scheduler.runFor(5000);

        log.servers.forEach(Server::pause);
        log.scheduler.runFor(3000);
        log.servers.forEach(Server::resume);
        log.scheduler.runFor(3000);

        assertThat(log.invariants.elections()).isOne();
    }

    @Test
    void anEntryCostsAnAppendAnAnswerAndTheNewsOfItsCommitForEachFollower() {
        RaftSimulation log = RaftSimulation.calm(1, 3);
        propose(log.server(1));
        log.scheduler.runFor(50);
        long sentBefore = log.network.sent;

        for (int entry = 0; entry < 100; entry++) {
            propose(log.server(1));
            log.scheduler.runFor(50);
            assertThat(log.server(2).status()).extracting(Status::commitIndex).isEqualTo(entry + 2L);
        }

        assertThat(log.network.sent - sentBefore).isEqualTo(600);
    }

    @Test
    void ofFiveReplicasThoseInOtherSitesCommitHalfARoundTripAfterTheLeader() {
        RaftSimulation log = inThreeSites();
        long sentBefore = log.network.sent;

        for (int entry = 0; entry < 100; entry++) {
            long index = commitIndexOf(log.server(1)) + 1;
            propose(log.server(1));
            assertThat(log.runUntil(() -> commitIndexOf(log.server(1)) == index, 41))
                    .isTrue();
            assertThat(log.servers.subList(2, 5)).allMatch(far -> commitIndexOf(far) < index);
            log.scheduler.runFor(20);
            assertThat(log.servers.subList(1, 5)).allMatch(other -> commitIndexOf(other) == index);
        }

        assertThat(log.network.sent - sentBefore).isEqualTo(1200);
    }

    @Test
    void aLeadersNeighbourThatFreezesHoldsUpNothing() {
        RaftSimulation log = inThreeSites();
        log.server(2).pause();

        for (int entry = 0; entry < 3; entry++) {
            long index = commitIndexOf(log.server(1)) + 1;
            propose(log.server(1));
            assertThat(log.runUntil(() -> commitIndexOf(log.server(1)) == index, 41))
                    .isTrue();
        }
    }

    /** Nodes 1 and 2 are one site, 3 and 4 another, and 5 the third. A round trip between two takes 30 ms more. */
    private static RaftSimulation inThreeSites() {
        RaftSimulation log = RaftSimulation.calm(1, 5);
        log.network.distanceMs = (from, to) -> (from - 1) / 2 == (to - 1) / 2 ? 0 : 15;
        write(log, 30);
        log.scheduler.runFor(60);
        return log;
    }

    private static long commitIndexOf(Server server) {
        return Objects.requireNonNull(server.status()).commitIndex();
    }

    @Test
    void aRebootBesideADeadPeerWaitsForTheOperatorsWord() {
        RaftSimulation log = RaftSimulation.calm(1, 3);
        log.server(1).cutPower();
        log.server(2).cutPower();
        log.server(2).start();
        log.scheduler.runFor(5000);

        assertThat(log.leader()).isNull();
        assertThat(Objects.requireNonNull(log.server(2).status()).waitingFor()).contains("must hear from nodes [1]");

        log.server(2).tell(Raft::recoverUnsafely);
        assertThat(log.runUntil(() -> log.leader() != null, 1000)).isTrue();
    }

    /** Its checkpoint and its end lie before, within or beyond what the others have written since. */
    @ParameterizedTest
    @CsvSource({"3, 0", "3, 200", "200, 0", "200, 100", "200, 400"})
    void aReplicaThatWasWronglyVouchedAwayNeverOutranksTheOthersAndLearnsThatItDiffers(int lost, int since) {
        RaftSimulation log = RaftSimulation.calm(1, 3);
        vouchAwayNodeOne(log, () -> {
            for (int term = 0; term < 6; term++) {
                Objects.requireNonNull(log.leader())
                        .tell(raft -> raft.resign(raft.status().term(), "to spend a term"));
                log.scheduler.runFor(500);
            }
            write(log, lost);
        });
        write(log, since);
        log.network.heal();
        log.server(1).resume();

        assertThatThrownBy(() -> log.scheduler.runFor(3000)).isInstanceOf(DivergedException.class);
        assertThat(Objects.requireNonNull(log.leader()).node).isNotEqualTo(1);
    }

    /** No vouch is needed, and the newcomer has higher terms than those disks. */
    @ParameterizedTest(name = "rebooted: {0}")
    @ValueSource(booleans = {true, false})
    void aNewcomerOfAStretchThatAllOtherDisksHaveLostDoesNotOutrankThem(boolean rebooted) {
        RaftSimulation log = RaftSimulation.calm(1, 3);
        log.invariants.excuse();
        List<Server> founders = List.of(log.server(1), log.server(2), log.server(3));
        List<Disk> old = founders.stream()
                .map(server -> Objects.requireNonNull(server.disk).copy())
                .toList();
        log.operator.moveTo(List.of(1, 2, 4));
        log.scheduler.runFor(2000);
        for (int term = 0; term < 10; term++) {
            Objects.requireNonNull(log.leader())
                    .tell(raft -> raft.resign(raft.status().term(), "to spend a term"));
            log.scheduler.runFor(500);
        }
        if (rebooted) {
            log.server(4).cutPower();
        } else {
            log.server(4).kill();
        }
        log.operator.placeOn(List.of(1, 2, 3));
        for (Server server : founders) {
            server.cutPower();
            server.setDisk(old.get(server.node - 1));
        }
        log.forgetWhatWasApplied();
        founders.forEach(Server::start);
        log.scheduler.runFor(3000);
        write(log, 5);
        Status before =
                Objects.requireNonNull(Objects.requireNonNull(log.leader()).status());

        log.server(4).start();
        log.scheduler.runFor(5000);
        assertThat(Objects.requireNonNull(log.leader()).status()).isEqualTo(before);
    }

    @Test
    void aFounderThatWasPausedAsTheOthersBeganJoinsThoughTheirLeaderHasDied() {
        for (int seed = 1; seed <= SEEDS; seed++) {
            RaftSimulation log = RaftSimulation.founding(seed, 3);
            Server slow = log.server(3);
            // Replicas ask every 100 ms. The others ask 30 ms after node 3, whose second round is lost.
            log.servers.subList(0, 2).forEach(Server::pause);
            log.scheduler.runFor(30);
            log.servers.forEach(Server::resume);
            log.scheduler.runFor(50);
            log.network.cut(3, 1, false);
            log.network.cut(3, 2, false);
            log.scheduler.runFor(30);
            log.network.heal();
            log.scheduler.runFor(50);
            slow.pause();
            log.scheduler.runFor(5000);
            write(log, 3);
            Objects.requireNonNull(log.leader()).kill();

            slow.resume();

            assertThat(log.runUntil(() -> log.leader() != null, 3000)).isTrue();
        }
    }

    @Test
    void aGrowingLogOutlastsTheLossOfAMemberAndANewcomerWhileAnotherIsSlow() {
        RaftSimulation log = RaftSimulation.calm(1, 3);
        log.operator.moveTo(List.of(1, 2, 3, 4, 5));
        log.server(5).pause();
        log.scheduler.runFor(5000);

        log.server(1).kill();
        log.server(4).kill();

        assertThat(log.runUntil(() -> log.leader() != null, 3000)).isTrue();
    }

    /** Nodes 1, 4 and 7 are one site, 2 and 5 another, and 3 and 6 the third. Each is lost at each moment of the change. */
    @ParameterizedTest
    @CsvSource({"3, 1 2 3 4 5", "3, 2 3 4", "3, 1 3 5", "3, 4 5 6", "5, 1 2 3", "5, 2 3 4 5 7", "5, 1 2 3 5 6"})
    void aChangeOfMembersOutlastsTheLossOfAnySiteAtAnyStep(int founders, String to) {
        List<Integer> goal = Stream.of(to.split(" ")).map(Integer::valueOf).toList();
        for (int site = 0; site < 3; site++) {
            boolean wasDone = false;
            for (int afterMs = 0; !wasDone; afterMs += 2) {
                RaftSimulation log = RaftSimulation.calm(1, founders);
                Server leader = Objects.requireNonNull(log.leader());
                log.operator.moveTo(goal);
                log.scheduler.every(50, log.operator::steer);
                assertThat(log.runUntil(() -> log.invariants.possibleVoters().size() > 1, 5000))
                        .isTrue();
                log.scheduler.runFor(afterMs);
                wasDone = log.invariants.possibleVoters().stream().allMatch(goal::equals);

                for (Server server : log.servers) {
                    if (server.node % 3 == site) {
                        server.kill();
                    }
                }
                log.scheduler.runFor(3000);

                assertThat(log.leader())
                        .as("site %d, %d ms after %s began", site, afterMs, leader)
                        .isNotNull();
                write(log, 1);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aReplicaThatWasVouchedAwayGivesWayThoughItsVoteIsNeeded(int seed) {
        RaftSimulation log = RaftSimulation.calm(seed, 3);
        vouchAwayNodeOne(log, () -> {
            for (int reboot = 0; reboot < 3; reboot++) {
                IntStream.rangeClosed(1, 3).forEach(node -> log.server(node).cutPower());
                IntStream.rangeClosed(1, 3).forEach(node -> log.server(node).start());
                log.scheduler.runFor(3000);
            }
        });
        log.server(2).kill();
        log.scheduler.runFor(3000);
        log.network.heal();
        log.server(1).resume();

        assertThatThrownBy(() -> log.scheduler.runFor(5000)).isInstanceOf(DivergedException.class);
        assertThat(Objects.requireNonNull(log.leader()).node).isEqualTo(3);
    }

    @Test
    void twoRunningHistoriesThatWereBothVouchedForSayWhyTheyWaitUntilOneIsTakenAway() {
        RaftSimulation log = RaftSimulation.calm(1, 3);
        vouchAwayNodeOne(log, () -> {
            IntStream.rangeClosed(1, 3).forEach(node -> log.server(node).cutPower());
            for (Server server : List.of(log.server(1), log.server(2))) {
                server.start();
                server.tell(Raft::recoverUnsafely);
            }
            log.scheduler.runFor(3000);
        });
        log.server(2).kill();
        log.scheduler.runFor(3000);
        log.network.heal();
        log.server(1).resume();
        log.scheduler.runFor(3000);
        assertThat(Objects.requireNonNull(log.server(1).status()).rivalry()
                        + Objects.requireNonNull(log.server(3).status()).rivalry())
                .contains("nodes [1, 3] run different histories");

        log.server(1).cutPower();
        log.server(1).setDisk(new Disk());
        log.server(1).start();
        log.server(1).tell(Raft::recoverUnsafely);
        assertThat(log.runUntil(() -> log.leader() != null, 5000)).isTrue();
    }

    @Test
    void aBlankReplicaThatStartedAmidAMoveIsToldOfItsEnd() {
        RaftSimulation log = RaftSimulation.calm(1, 3);
        List<Integer> moved = List.of(2, 3, 4);
        log.operator.moveTo(moved);
        for (int step = 0; step < 4; step++) {
            log.scheduler.runFor(1000);
            log.operator.steer();
        }
        IntStream.rangeClosed(1, 4).forEach(node -> log.server(node).cutPower());
        log.server(1).setDisk(null);
        log.server(4).setDisk(Objects.requireNonNull(log.server(4).disk).replacedBy(new Disk()));
        moved.forEach(node -> log.server(node).start());
        assertThat(log.runUntil(() -> log.leader() != null, 3000)).isFalse();

        log.operator.placeOn(moved);
        assertThat(log.runUntil(() -> log.leader() != null, 3000)).isTrue();
    }

    private static void vouchAwayNodeOne(RaftSimulation log, Runnable lostStretch) {
        log.invariants.excuse();
        Disk old = Objects.requireNonNull(log.server(2).disk).copy();
        lostStretch.run();
        log.server(1).pause();
        for (Server server : List.of(log.server(2), log.server(3))) {
            server.cutPower();
            server.setDisk(old.copy());
            log.network.cut(server.node, 1, false);
            server.start();
            server.tell(Raft::recoverUnsafely);
        }
        log.scheduler.runFor(3000);
        log.forgetWhatWasApplied();
    }

    private static void write(RaftSimulation log, int entries) {
        for (int entry = 0; entry < entries; entry++) {
            propose(Objects.requireNonNull(log.leader()));
            log.scheduler.runFor(20);
        }
    }

    @Test
    void aLogThatIsWipedEverywhereWithoutARebootStartsAgainOnceAllAreBack() {
        RaftSimulation log = RaftSimulation.calm(1, 3);
        log.invariants.excuse();
        for (int node = 1; node <= 3; node++) {
            Server server = log.server(node);
            server.kill();
            server.setDisk(Objects.requireNonNull(server.disk).replacedBy(new Disk()));
        }
        log.server(1).start();
        log.server(2).start();
        assertThat(log.runUntil(() -> log.leader() != null, 5000)).isFalse();

        log.server(3).start();
        assertThat(log.runUntil(() -> log.leader() != null && log.server(3).isOpen(), 5000))
                .isTrue();
    }

    /** Until another replica has committed an entry of its own term. */
    private static long longestTakeoverMs(int members, BiConsumer<RaftSimulation, Server> fault) {
        long longestMs = 0;
        for (int seed = 1; seed <= SEEDS; seed++) {
            RaftSimulation log = RaftSimulation.calm(seed, members);
            long startMs = log.scheduler.nowMs();
            int commits = log.invariants.commits();
            fault.accept(log, Objects.requireNonNull(log.leader()));
            log.runUntil(() -> log.invariants.elections() > 1 && log.invariants.commits() > commits, 10_000);
            longestMs = Math.max(longestMs, log.scheduler.nowMs() - startMs);
            assertThat(log.invariants.elections()).isEqualTo(2);
        }
        return longestMs;
    }

    private static void propose(Server leader) {
        leader.tell(raft -> raft.propose(raft.status().term(), 0, ByteBuffer.allocate(8)));
    }
}
