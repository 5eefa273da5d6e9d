package harborwatch.raft;

import java.util.List;

/**
 * What a start found on a replica's disk. All of it must be durable.
 *
 * @param incomplete why the replica may lack something, such as that its disk is new; else empty
 * @param wasIntact see {@link Write.State#wasIntact}
 * @param checkpoint the last entry in the checkpoint, or {@link LogEnd#EMPTY}
 * @param forks the last entry before each new era in the checkpoint
 * @param firstIndex the first entry that can be read, which is at most the one after the checkpoint
 * @param termEnds the last entry of each term after the checkpoint, in order. More of those entries do no harm.
 * @param members the checkpoint's membership entry, and all later ones
 */
public record Saved(
        long term,
        String incomplete,
        boolean wasIntact,
        LogEnd checkpoint,
        List<LogEnd> forks,
        long firstIndex,
        List<LogEnd> termEnds,
        List<Entry.Members> members) {}
