package harborwatch.history.archive;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** How one series lies in packs. */
public interface Layout {
    Series series();

    /** Rearranges what some blocks or items hold, as far as that lies in any of some areas and periods. */
    void write(Stream<ByteBuffer> contents, List<Extent> kept, PackWriter out);

    /** By hold, the tracks whose last updates it needs of a pack, though those may lie outside it. */
    default Map<Extent, LongSet> endsHeld(Archive archive, PackEntry pack, List<Extent> holds) {
        return Map.of();
    }

    /** One that also writes the last updates of some tracks. */
    default Layout keepingEndsOf(LongSet tracks) {
        return this;
    }

    /** How long after its own time something can be filed. */
    default long latenessMs() {
        return 0;
    }

    /** Those that may have anything of some areas and periods. */
    default List<Pack.Block> blocksFor(Archive archive, Pack pack, List<Extent> kept) {
        return pack.blocks();
    }
}
