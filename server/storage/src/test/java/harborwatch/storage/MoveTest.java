package harborwatch.storage;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.raft.Entry;
import harborwatch.raft.Message;
import harborwatch.raft.Voters;
import harborwatch.storage.disk.DurableFiles;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MoveTest extends LogFixture {
    @Test
    void besideAnEarlierReleaseMembersChangeOneAtATime() throws Exception {
        nodes.allowsJointVoters = false;
        start(1, 2, 3);
        write(1, 100);
        start(4, THREE);
        start(5, THREE);
        int leader = leader();
        List<Integer> others = THREE.stream().filter(node -> node != leader).toList();
        Map<Long, Voters> sent = new ConcurrentSkipListMap<>();
        nodes.network.filter = (_, _, message) -> {
            membersIn(message).forEach(members -> sent.put(members.index(), members.voters()));
            return false;
        };

        replica(leader).setMembers(List.of(leader, 4, 5)).join();

        assertThat(sent.values().stream().distinct().filter(voters -> voters.contains(4) || voters.contains(5)))
                .containsExactly(
                        Voters.of(List.of(1, 2, 3, 4)),
                        Voters.of(List.of(1, 2, 3, 4, 5)),
                        Voters.of(List.of(leader, others.getLast(), 4, 5)),
                        Voters.of(List.of(leader, 4, 5)));
    }

    @Test
    void jointVotersOutlastARebootOfAllAndTheMoveThenEndsByItself() throws Exception {
        start(1, 2, 3);
        write(1, 100);
        awaitComplete(1, 2, 3);
        start(4, THREE);
        start(5, THREE);
        int leader = leader();
        nodes.network.filter = (_, to, message) -> to > 3
                && membersIn(message).anyMatch(members -> members.voters().isJoint());
        var _ = replica(leader).setMembers(List.of(leader, 4, 5));
        await(
                "the joint voters",
                () -> THREE.stream()
                        .allMatch(node -> replica(node).status().members().size() == 5));
        for (int node = 1; node <= 5; node++) {
            stop(node);
            nodes.clearMarks(node);
        }

        nodes.network.filter = (_, _, _) -> false;
        for (int node = 1; node <= 5; node++) {
            start(node, THREE);
        }

        await(
                "the end of the move",
                () -> Set.copyOf(replica(4).status().members()).equals(Set.of(leader, 4, 5)));
        write(1, 100);
        awaitComplete(leader, 4, 5);
    }

    private static Stream<Entry.Members> membersIn(Object message) {
        List<Entry> entries = message instanceof Message.Append append ? append.entries() : List.of();
        return entries.stream().filter(Entry.Members.class::isInstance).map(Entry.Members.class::cast);
    }

    @Test
    void aMemberThatMissedAMoveStillHelpsToElectALeader() throws Exception {
        start(1, 2, 3);
        write(1, 100);
        awaitComplete(1, 2, 3);
        int leader = leader();
        int absent = leader % 3 + 1;
        int leaving = absent % 3 + 1;
        List<Integer> target = List.of(leader, absent, 4);
        stop(absent);
        start(4, THREE);

        var move = replica(leader).setMembers(target).handle((_, failure) -> failure == null);
        if (move.join()) {
            stop(leaving);
        }
        write(1, 100);
        awaitComplete(4);
        stop(leader);
        start(absent, target);

        write(1, 100);
        awaitComplete(absent, 4);
    }

    @Test
    void aNewcomerThatHasNotHeardOfItsPromotionStillHelpsToElectALeader() throws Exception {
        start(1, 2, 3);
        write(1, 100);
        awaitComplete(1, 2, 3);
        int leader = leader();
        int staying = leader % 3 + 1;
        int leaving = staying % 3 + 1;
        nodes.network.filter = (_, to, message) -> to == 4
                && message instanceof Message.Append append
                && append.entries().stream()
                        .anyMatch(entry -> entry instanceof Entry.Members members
                                && members.voters().contains(4));
        start(4, THREE);
        var _ = replica(leader).setMembers(List.of(leader, staying, 4));
        await(
                "the promotion",
                () -> Stream.of(staying, leaving)
                        .allMatch(node -> replica(node).status().members().contains(4)));

        nodes.network.filter = (from, to, _) -> from == leader || to == leader;
        stop(leader);

        write(1, 100);
        awaitComplete(staying, 4);
    }

    /** The move's first entry reaches no old member, and the new side wins another term before it is cut off. */
    @Test
    void theTwoSidesOfAMoveDoNotBothCommit() throws Exception {
        start(1, 2, 3);
        write(1, 100);
        awaitComplete(1, 2, 3);
        int leader = leader();
        int staying = leader % 3 + 1;
        long term = replica(leader).status().term();
        Set<Integer> newSide = Set.of(leader, 4);
        nodes.network.filter = (from, to, message) -> (!newSide.contains(to) && message instanceof Message.Append)
                || (from != leader && message instanceof Message.PreVoteRequest);
        start(4, THREE);
        var _ = replica(leader).setMembers(List.of(leader, staying, 4));
        await("the promotion", () -> replica(leader).status().members().contains(4));
        replica(leader).post(Ledger::resign);
        await(
                "another term",
                () -> newSide.stream()
                        .map(node -> replica(node).status())
                        .anyMatch(status -> status.leads() && status.term() > term));

        nodes.network.filter = (from, to, _) -> newSide.contains(from) != newSide.contains(to);
        newSide.forEach(node -> ask(node, ledger -> ledger.append(111, 100)));
        write(2, 100);

        newSide.forEach(node -> assertThat(this.<List<Long>>ask(node, ledger -> List.copyOf(ledger.numbers)))
                .containsExactly(1L));
        nodes.network.filter = (_, _, _) -> false;
        awaitComplete(1, 2, 3);
    }

    @ParameterizedTest(name = "without node {0}")
    @ValueSource(ints = {1, 3})
    void aMajorityBeginsALogThatItKnowsToBeNew(int absent) throws Exception {
        for (int node : THREE) {
            if (node != absent) {
                startAsNew(node);
            }
        }
        write(2, 100);
        start(absent);
        awaitComplete(1, 2, 3);
    }

    @Test
    void onlyALogThatACurrentTopologyLackedIsKnownToBeNew() throws Exception {
        LogServer server = nodes.start(1);
        assertThat(server.declareIfNew(0)).isFalse();

        server.onNoLogFrom(2);
        assertThat(server.declareIfNew(1)).isFalse();
        assertThat(server.declareIfNew(2)).isTrue();
    }

    @Test
    void aNodeKnowsALogToBeNewThoughItHasRestartedButNotOnceItHasRebootedOrHeldIt() throws Exception {
        for (int node : THREE) {
            nodes.start(node).onNoLogFrom(GROUP);
        }
        nodes.server(3).drop(GROUP, 1);
        stop(1, 2, 3);
        nodes.clearMarks(2);

        assertThat(nodes.start(1).declareIfNew(GROUP)).isTrue();
        assertThat(nodes.server(1).declareIfNew(GROUP)).isFalse();
        assertThat(nodes.start(2).declareIfNew(GROUP)).isFalse();
        assertThat(nodes.start(3).declareIfNew(GROUP)).isFalse();
    }

    @Test
    void aReplicaThatCopiesACheckpointGetsTheNewestOfTheLogToo() throws Exception {
        start(1, 2, 3);
        writeUntilCut();
        long cursor = replica(leader()).status().commitIndex();
        write(3, 100);
        stop(3);
        DurableFiles.delete(nodes.data(3));
        start(3);
        awaitComplete(3);

        assertThat(this.<Integer>ask(3, ledger -> ledger.restores)).isPositive();
        assertThat(replica(3).read(cursor + 1, Integer.MAX_VALUE))
                .extracting(entry -> entry.bytes().getLong(0))
                .contains(21L, 22L, 23L);
    }
}
