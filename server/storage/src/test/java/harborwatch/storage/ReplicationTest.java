package harborwatch.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.raft.Message;
import harborwatch.stream.log.LogReader;
import harborwatch.stream.log.ReplicatedLog;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicationTest extends LogFixture {
    @Test
    void everyReplicaGetsEveryEntryOnceThroughRestarts() throws Exception {
        start(1, 2, 3);
        write(20, 1000);
        int first = leader();
        stop(first);
        write(20, 100_000);
        start(first);
        awaitComplete(1, 2, 3);

        stop(1, 2, 3);
        start(1, 2, 3);
        write(1, 8);
        awaitComplete(1, 2, 3);
    }

    @Test
    void theLargestEntryArrivesWhole() throws Exception {
        start(1, 2, 3);
        write(1, ReplicatedLog.MAX_ENTRY_BYTES);
        awaitComplete(1, 2, 3);
    }

    @Test
    void committedEntriesCanBeReadAgainUntilTheyAreCut() throws Exception {
        start(1, 2, 3);
        write(2, 100);
        write(1, 5 << 20);
        write(1, 100);
        awaitComplete(2);

        List<LogReader.Entry> all = replica(2).read(0, Integer.MAX_VALUE);
        assertThat(all).extracting(entry -> entry.bytes().getLong(0)).isEqualTo(written);
        assertThat(replica(2).read(all.get(2).index(), 1)).containsExactly(all.get(2));
        assertThat(replica(2).read(all.getLast().index() + 1, 1000)).isEmpty();

        writeUntilCut();
        assertThatThrownBy(() -> replica(2).read(0, 1)).isInstanceOf(LogReader.CutException.class);
    }

    @Test
    void theLogIsCutBesideADeadPeerWhichThenCopiesACheckpoint() throws Exception {
        start(1, 2, 3);
        write(3, 100);
        stop(3);
        writeUntilCut();
        start(3);
        write(3, 100);
        awaitComplete(3);

        stop(1);
        write(3, 100);
        awaitComplete(2, 3);
    }

    @Test
    void leadershipGoesWhereItIsSentAndAResignedTermIsOver() throws Exception {
        start(1, 2, 3);
        write(3, 100);
        int target = leader() % 3 + 1;
        await("the transfer", () -> {
            replica(leader()).transferLeader(target).exceptionally(_ -> null).join();
            return leader() == target;
        });

        long term = ask(target, ledger -> {
            ledger.resign();
            return ledger.term;
        });
        await("a later term", () -> ask(leader(), ledger -> ledger.term) > term);
        write(3, 100);
        awaitComplete(1, 2, 3);
    }

    @Test
    void aTransferWhileTheMembersChangeIsRefusedAndCostsNoTerm() throws Exception {
        start(1, 2, 3);
        write(3, 100);
        awaitComplete(1, 2, 3);
        int leader = leader();
        int successor = leader % 3 + 1;
        long term = replica(leader).status().term();
        await("a caught-up follower", () -> replica(leader).status().caughtUp().contains(successor));
        // The change lasts until its newcomer runs.
        var change = replica(leader).setMembers(List.of(1, 2, 3, 4));

        assertThatThrownBy(replica(leader).transferLeader(successor)::join).hasMessageContaining("are changing");

        start(4, THREE);
        change.join();
        assertThat(replica(leader).status().term()).isEqualTo(term);
    }

    @Test
    void aNewcomerReplacesADeadMember() throws Exception {
        start(1, 2, 3);
        write(1, 100);
        stop(3);
        writeUntilCut();
        start(4, THREE);
        setMembers(List.of(1, 2, 4));

        stop(1);
        write(3, 100);
        awaitComplete(2, 4);
    }

    @Test
    void aLogOfOneGrowsToThreeAndItsFounderLeaves() throws Exception {
        start(1, List.of(1));
        write(3, 100);
        start(2, List.of(1));
        start(3, List.of(1));
        setMembers(THREE);
        setMembers(List.of(2, 3));
        nodes.server(1).drop(GROUP, replica(leader()).status().term());
        assertThat(nodes.server(1).groupsOnDisk()).isEmpty();
        assertThat(nodes.server(2).groupsOnDisk()).containsExactly(GROUP);
        stop(1);

        write(3, 100);
        awaitComplete(2, 3);
    }

    @Test
    void anExceptionFromAMachineIsFatalAndTheOthersCarryOn() throws Exception {
        start(1, 2, 3);
        int broken = leader();
        RuntimeException failure = new IllegalStateException("a broken invariant");
        replica(broken).post(_ -> {
            throw failure;
        });
        await("the report", () -> nodes.fatal.remove(failure));
        assertThat(replica(broken).post(_ -> {})).isFalse();

        stop(broken);
        write(1, 100);
    }

    @Test
    void aFollowerThatGetsNoEntriesSaysSo() throws Exception {
        start(1, 2, 3);
        write(1, 100);
        awaitComplete(1, 2, 3);
        int follower = leader() % 3 + 1;
        nodes.network.filter = (_, to, message) -> to == follower && message instanceof Message.Append;
        write(1, 100);
        await("the reason", () -> replica(follower).status().gate().contains("gets no entries"));

        nodes.network.filter = (_, _, _) -> false;
        awaitComplete(1, 2, 3);
    }
}
