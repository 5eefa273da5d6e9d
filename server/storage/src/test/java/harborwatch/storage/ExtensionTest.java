package harborwatch.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.Test;

/** The appends and commits that Ratis does not see. */
class ExtensionTest extends LogFixture {
    @Test
    void aFollowerTakesOnlyWhatContinuesItsLogInItsOwnTerm() throws Exception {
        LogEntryProto start = startNodeOneAsALoneFollower();
        long term = start.getTerm();
        long index = start.getIndex();
        LogEntryProto second = entry(term, index + 1, 2);
        LogEntryProto third = entry(term, index + 2, 3);
        try (StandInLeader leader = new StandInLeader(nodes)) {
            assertThat(leader.extend(term, index + 1, List.of(third), index + 2))
                    .as("after a gap")
                    .isFalse();
            assertThat(leader.extend(term + 1, index, List.of(second), index + 1))
                    .as("of a new leader")
                    .isFalse();
            extend(leader, term, start, List.of(second), index);
            extend(leader, term, start, List.of(second, third), index + 1);
            written.add(2L);
            awaitComplete(1);

            // A new leader is heard, but has not yet replaced the third entry.
            assertThat(leader.send(term + 1, second, List.of(), index + 1)).isTrue();
            assertThat(leader.extend(term, index + 2, List.of(), index + 2))
                    .as("of the old leader")
                    .isFalse();
            assertThat(leader.extend(term + 1, index + 2, List.of(entry(term + 1, index + 3, 5)), index + 3))
                    .as("onto an old tail")
                    .isFalse();

            LogEntryProto replacement = entry(term + 1, index + 2, 4);
            assertThat(leader.send(term + 1, second, List.of(replacement), index + 1))
                    .isTrue();
            extend(leader, term + 1, replacement, List.of(entry(term + 1, index + 3, 5)), index + 3);
            written.addAll(List.of(4L, 5L));
            awaitComplete(1);
        }
    }

    @Test
    void aCommitBeyondWhatWasMatchedDoesNotCount() throws Exception {
        LogEntryProto start = startNodeOneAsALoneFollower();
        long term = start.getTerm();
        long index = start.getIndex();
        try (StandInLeader leader = new StandInLeader(nodes)) {
            extend(leader, term, start, List.of(entry(term, index + 1, 2)), index);
            extend(leader, term, start, List.of(), index + 1);
            assertThat(replica(1).status().commitIndex()).isEqualTo(index);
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

    /** A starved follower may have given up on its leader, which a real one then sets right through Ratis. */
    private void extend(
            StandInLeader leader, long term, LogEntryProto previous, List<LogEntryProto> entries, long commit)
            throws Exception {
        await(
                "an extension",
                () -> leader.send(term, previous, List.of(), 0)
                        && leader.extend(term, previous.getIndex(), entries, commit));
    }

    private static LogEntryProto entry(long term, long index, long number) {
        return StandInLeader.piece(term, index, 0, 1, Ledger.entry(number, 100));
    }
}
