package harborwatch.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the disk must take next. The parts may become durable in any order, but for what is said here.
 *
 * @param state null if it has not changed. It must be durable before any of the entries is written.
 * @param entries consecutive, and possibly none. If the log already holds the first one's index, it is truncated there.
 * @param alone this replica is the only voter, so no peer could tell it that it has lost these entries
 */
public record Write(@Nullable State state, List<Entry> entries, boolean alone) {
    /**
     * What a replica stores beside its entries. Its vote is not among that: after a start it counts as spent.
     *
     * @param incomplete why the replica may lack something that it acknowledged. Once this is empty, files that were
     *     set aside as damaged can go.
     * @param abandon the replica goes on without proof that a peer has what was set aside, so that must first be put
     *     where only an operator deletes it
     * @param wasIntact the term follows an operator's word, before which the disk showed no loss. If a power cut parts the two,
     *     it must read as false.
     */
    public record State(long term, String incomplete, boolean abandon, boolean wasIntact) {}
}
