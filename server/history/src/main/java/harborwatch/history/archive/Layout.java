package harborwatch.history.archive;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/** How one series lies in packs. */
public interface Layout {
    Series series();

    /** Rearranges what some blocks or items hold, as far as that lies in any of some areas and periods. */
    void write(Stream<ByteBuffer> contents, List<Extent> kept, PackWriter out);

    /** How long after its own time something can be filed. */
    default long latenessMs() {
        return 0;
    }

    /** Those that may have anything of some areas and periods. */
    default List<Pack.Block> blocksFor(Archive archive, Pack pack, List<Extent> kept) {
        return pack.blocks();
    }
}
