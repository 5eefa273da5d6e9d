package harborwatch.storage;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.raft.Entry;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeEntryTest extends LogFixture {
    @Test
    void aMembershipEntryBetweenItsPiecesLosesItNeitherAtARestartNorForAReader() throws Exception {
        Entry start = startNodeOneAsALoneFollower();
        long term = start.term();
        long first = start.index() + 1;
        ByteBuffer whole = Ledger.entry(2, 200);
        Entry members = new Entry.Members(term, first + 1, List.of(1, 2, 3, 4));
        List<Entry> head = List.of(StandInLeader.piece(term, first, 0, 2, whole.slice(0, 100)), members);
        List<Entry> tail = List.of(StandInLeader.piece(term, first + 2, 1, 2, whole.slice(100, 100)));

        try (StandInLeader leader = new StandInLeader(nodes)) {
            await("the first piece", () -> leader.send(term, start, head, first + 1));
            // Time for a checkpoint.
            Thread.sleep(2500);
            stop(1);
            start(1);
            await("the last piece", () -> leader.send(term, members, tail, first + 2));
            written.add(2L);
            awaitComplete(1);
            for (long from = first; from <= first + 2; from++) {
                assertThat(replica(1).read(from, 1000)).singleElement().returns(whole, entry -> entry.bytes());
            }
        }

        await("a checkpoint of the whole entry", () -> checkpointIndex(1) == first + 2);
        stop(1);
        start(1);
        await("the new members", () -> replica(1).status().members().size() == 4);
    }
}
