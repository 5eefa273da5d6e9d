package harborwatch.history;

import harborwatch.model.Bbox;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.LongPredicate;

/** What a playback reads of a shard's final minutes. */
interface FinalMinutes {
    /** Oldest first. Both ends are included. */
    Iterable<Long> minutes(long first, long last);

    /** The blocks of a minute that may hold points in a box. */
    LongCollection blocksIn(long minute, Bbox box, boolean onlyEmergencies);

    /** The blocks of a minute that may hold any of some tracks. */
    LongCollection blocksOf(LongSet ids, long minute);

    List<Chunk> block(long minute, long block, LongPredicate wanted);

    boolean indexesIdentities(long minute);

    /** The tracks that had one of some identities at some time of an era; {@code limit} at most for each. */
    LongSet tracksWith(long[] identities, int era, int limit);

    /** How many one answer may read. */
    int mostBlocks();
}
