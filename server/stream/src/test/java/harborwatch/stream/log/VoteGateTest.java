package harborwatch.stream.log;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.stream.log.VoteGate.LogEnd;
import harborwatch.stream.log.VoteGate.Progress;
import harborwatch.stream.log.VoteGate.Report;
import harborwatch.stream.log.VoteGate.Trust;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VoteGateTest {
    private static final List<Set<Integer>> THREE = List.of(Set.of(1, 2, 3));
    private static final List<Set<Integer>> FIVE = List.of(Set.of(1, 2, 3, 4, 5));
    private static final Report BLANK = new Report(Progress.NONE, Trust.INCOMPLETE, THREE);
    private static final int SEEDS = 200;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void noCommittedEntryIsLostWithTheGateAndSomeAreWithout(int replicas) {
        int lossesWithout = 0;
        int commits = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Model gated = new Model(replicas, true, seed);
            assertThat(gated.losesAnEntry()).as("a loss with seed %d", seed).isFalse();
            commits += gated.committed.size();
            lossesWithout += new Model(replicas, false, seed).losesAnEntry() ? 1 : 0;
        }
        assertThat(commits).isGreaterThan(20 * SEEDS);
        assertThat(lossesWithout).isGreaterThan(SEEDS / 20);
    }

    @Test
    void aBrandNewLogStartsOnlyWhenAllItsMembersSaySo() {
        assertThat(VoteGate.catchUpTarget(BLANK, 1, Map.of(2, BLANK))).isEmpty();
        assertThat(VoteGate.catchUpTarget(BLANK, 1, Map.of(2, BLANK, 3, BLANK))).contains(Progress.NONE);
    }

    @Test
    void twoWipedDisksOfThreeAreNotTakenForANewLog() {
        assertThat(VoteGate.catchUpTarget(BLANK, 1, Map.of(2, BLANK, 3, current(9, THREE))))
                .isEmpty();
    }

    @Test
    void theMembersComeFromTheMostCompleteLog() {
        Report old = rebooted(5, THREE);
        Report moved = current(9, List.of(Set.of(1, 3, 4)));
        assertThat(VoteGate.catchUpTarget(old, 1, Map.of(2, old, 3, moved))).isEmpty();
        assertThat(VoteGate.catchUpTarget(old, 1, Map.of(3, moved, 4, moved))).contains(moved.progress());
    }

    @Test
    void whileMembersChangeBothSetsNeedAWitness() {
        Report changing = current(9, List.of(Set.of(1, 3, 4), Set.of(1, 2, 3)));
        Report own = rebooted(9, changing.voters());
        assertThat(VoteGate.catchUpTarget(own, 1, Map.of(3, changing, 4, changing)))
                .isEmpty();
        assertThat(VoteGate.catchUpTarget(own, 1, Map.of(2, changing, 3, changing, 4, changing)))
                .isPresent();
    }

    @Test
    void twoRebootedReplicasOfFiveAreNoWitnessesForEachOther() {
        Report old = rebooted(5, FIVE);
        Report behind = current(5, FIVE);
        Report silentUntilNow = rebooted(9, FIVE);
        assertThat(VoteGate.catchUpTarget(old, 1, Map.of(2, old, 4, behind, 5, behind)))
                .isEmpty();
        assertThat(VoteGate.catchUpTarget(old, 1, Map.of(2, old, 3, silentUntilNow, 4, behind, 5, behind)))
                .contains(silentUntilNow.progress());
    }

    @Test
    void threeCurrentReplicasOfFiveAreEnough() {
        Report running = current(9, FIVE);
        assertThat(VoteGate.catchUpTarget(rebooted(5, FIVE), 1, Map.of(3, running, 4, running, 5, running)))
                .contains(running.progress());
    }

    private static Report rebooted(long index, List<Set<Integer>> voters) {
        return new Report(new Progress(2, new LogEnd(2, index)), Trust.UNPROVEN, voters);
    }

    private static Report current(long index, List<Set<Integer>> voters) {
        return new Report(new Progress(2, new LogEnd(2, index)), Trust.CURRENT, voters);
    }

    /** Raft in whole rounds, each reaching a random part of the replicas. A minority of disks is wiped or rolled back. */
    private static final class Model {
        private record Disk(long term, List<LogEnd> log, boolean intact) {
            static final Disk NEW = new Disk(0, List.of(), false);

            LogEnd end() {
                return log.isEmpty() ? LogEnd.EMPTY : log.getLast();
            }
        }

        private static final class Node {
            Disk disk = Disk.NEW;
            Disk backup = Disk.NEW;

            @Nullable
            Progress target;

            boolean leads;
        }

        private final boolean gated;
        private final SplittableRandom random;
        private final List<Node> nodes;
        private final List<Set<Integer>> voters;
        private final Set<Node> hurt = new HashSet<>();
        private List<LogEnd> committed = List.of();
        private boolean lost;

        Model(int replicas, boolean gated, long seed) {
            this.gated = gated;
            random = new SplittableRandom(seed);
            nodes = Stream.generate(Node::new).limit(replicas).toList();
            voters = List.of(IntStream.range(0, replicas).boxed().collect(Collectors.toSet()));
        }

        boolean losesAnEntry() {
            for (int step = 0; step < 2000 && !lost; step++) {
                Node node = nodes.get(random.nextInt(nodes.size()));
                int choice = random.nextInt(20);
                if (choice == 0) {
                    restart(node);
                } else if (choice == 1) {
                    node.backup = node.disk;
                } else if (node.target == null) {
                    askPeers(node);
                } else if (node.leads) {
                    replicate(node);
                } else if (choice < 5) {
                    stand(node);
                }
            }
            return lost;
        }

        private void restart(Node node) {
            node.leads = false;
            node.target = null;
            if (hurt.size() < nodes.size() / 2 && !committed.isEmpty()) {
                hurt.add(node);
                node.disk = random.nextBoolean() ? node.backup : Disk.NEW;
            }
        }

        private void askPeers(Node node) {
            Map<Integer, Report> reports = new HashMap<>();
            reached(node).forEach(peer -> reports.put(nodes.indexOf(peer), report(peer)));
            Progress target = gated
                    ? VoteGate.catchUpTarget(report(node), nodes.indexOf(node), reports)
                            .orElse(null)
                    : Progress.NONE;
            if (target != null) {
                node.target = target;
                store(node, Math.max(node.disk.term, target.term()), node.disk.log);
            }
        }

        private void stand(Node candidate) {
            LogEnd end = candidate.disk.end();
            if (!admits(candidate, end)) {
                return;
            }
            long term = candidate.disk.term + 1;
            store(candidate, term, candidate.disk.log);
            int votes = 1;
            for (Node voter : reached(candidate)) {
                if (admits(voter, end) && voter.disk.term < term) {
                    votes += end.isBefore(voter.disk.end()) ? 0 : 1;
                    store(voter, term, voter.disk.log);
                }
            }
            candidate.leads = votes > nodes.size() / 2;
        }

        private void replicate(Node leader) {
            long term = leader.disk.term;
            List<LogEnd> log = Stream.concat(
                            leader.disk.log.stream(), Stream.of(new LogEnd(term, leader.disk.log.size())))
                    .toList();
            store(leader, term, log);
            int copies = 1;
            for (Node follower : reached(leader)) {
                if (follower.target != null && follower.disk.term <= term) {
                    store(follower, term, log);
                    copies++;
                }
            }
            if (copies > nodes.size() / 2) {
                lost = log.size() <= committed.size()
                        || !log.subList(0, committed.size()).equals(committed);
                committed = log;
            }
        }

        private void store(Node node, long term, List<LogEnd> log) {
            node.leads &= term == node.disk.term;
            boolean open = admits(node, new Disk(term, log, false).end());
            node.disk = new Disk(term, log, open || node.disk.intact);
            if (open && log.size() >= committed.size()) {
                hurt.remove(node);
            }
        }

        private static boolean admits(Node node, LogEnd end) {
            return node.target != null && VoteGate.admits(node.target, end);
        }

        private Report report(Node node) {
            Trust look = node.disk.intact ? Trust.UNPROVEN : Trust.INCOMPLETE;
            Trust trust = admits(node, node.disk.end()) ? Trust.CURRENT : look;
            return new Report(new Progress(node.disk.term, node.disk.end()), trust, voters);
        }

        private List<Node> reached(Node from) {
            return nodes.stream()
                    .filter(node -> !node.equals(from) && random.nextInt(5) < 3)
                    .toList();
        }
    }
}
