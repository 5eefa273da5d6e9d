package harborwatch.storage;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.raft.Entry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a follower gives its machine. */
class FollowingTest extends LogFixture {
    @Test
    void aFollowerTakesOnlyWhatContinuesItsLog() throws Exception {
        Entry start = startNodeOneAsALoneFollower();
        long term = start.term();
        long index = start.index();
        Entry second = entry(term, index + 1, 2);
        Entry third = entry(term, index + 2, 3);
        try (StandInLeader leader = new StandInLeader(nodes)) {
            assertThat(leader.send(term, second, List.of(third), index))
                    .as("after a gap")
                    .isFalse();
            extend(leader, term, start, List.of(second), index);
            extend(leader, term, start, List.of(second, third), index + 1);
            written.add(2L);
            awaitComplete(1);

            // A new leader is heard, but has not yet replaced the third entry.
            extend(leader, term + 1, second, List.of(), index + 1);
            assertThat(leader.send(term, third, List.of(), index + 2))
                    .as("of the old leader")
                    .isFalse();
            Entry replacement = entry(term + 1, index + 2, 4);
            assertThat(leader.send(term + 1, replacement, List.of(entry(term + 1, index + 3, 5)), index + 3))
                    .as("onto an old tail")
                    .isFalse();
            extend(leader, term + 1, second, List.of(replacement), index + 1);
            extend(leader, term + 1, replacement, List.of(entry(term + 1, index + 3, 5)), index + 3);
            written.addAll(List.of(4L, 5L));
            awaitComplete(1);
        }
    }

    @Test
    void aCommitBeyondWhatWasMatchedDoesNotCount() throws Exception {
        Entry start = startNodeOneAsALoneFollower();
        long term = start.term();
        long index = start.index();
        try (StandInLeader leader = new StandInLeader(nodes)) {
            extend(leader, term, start, List.of(entry(term, index + 1, 2)), index);
            extend(leader, term + 1, start, List.of(), index + 1);
            assertThat(replica(1).status().commitIndex()).isEqualTo(index);
        }
    }

    @Test
    void whatTheMachineHasIsNotReplacedAfterTheLogIsOpenedAgain() throws Exception {
        nodes.retention = new Retention(Duration.ofHours(1), 1 << 30, Duration.ofDays(1000));
        nodes.giveFaultyDisk(1);
        Entry start = startNodeOneAsALoneFollower();
        long term = start.term();
        long index = start.index();
        Entry second = entry(term, index + 1, 2);

        try (StandInLeader leader = new StandInLeader(nodes)) {
            extend(leader, term, start, List.of(second), index + 1);
            written.add(2L);
            awaitComplete(1);
            nodes.disk(1).failOnceAfter(0);
            extend(leader, term, second, List.of(entry(term, index + 2, 3)), -1);

            await("its stop", () -> {
                assertThat(leader.send(term + 1, start, List.of(entry(term + 1, index + 1, 4)), -1))
                        .isFalse();
                return nodes.fatal.removeIf(why -> why.toString().contains("after a vouch"));
            });
        }
    }

    @Test
    void aStuckMachineHoldsUpNoCommitAndMissesNothing() throws Exception {
        start(1, 2, 3);
        write(1, 100);
        awaitComplete(1, 2, 3);
        int leader = leader();
        int stuck = leader % 3 + 1;
        stop(stuck % 3 + 1);
        CompletableFuture<Void> freed = new CompletableFuture<>();
        replica(stuck).post(_ -> freed.join());
        try {
            // More than may wait for a machine, so that the last must come from the disk.
            for (long number = 2; number <= 42; number++) {
                long next = number;
                assertThat(this.<Boolean>ask(leader, ledger -> ledger.append(next, 2 << 20)))
                        .isTrue();
                await("a commit", () -> ask(leader, ledger -> ledger.numbers.contains(next)));
                written.add(number);
            }
        } finally {
            freed.complete(null);
        }
        awaitComplete(leader, stuck);
    }

    private void extend(StandInLeader leader, long term, Entry previous, List<Entry> entries, long commit)
            throws Exception {
        await("a confirmation", () -> leader.send(term, previous, entries, commit));
    }

    private static Entry entry(long term, long index, long number) {
        return StandInLeader.piece(term, index, 0, 1, Ledger.entry(number, 100));
    }
}
