package harborwatch.picture.view;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What changed in one tile after some stamp, encoded once for all the viewers that were at that stamp. */
final class Section {
    /**
     * One track's record. It repeats what a viewer selects by, which spares each viewer a trip to memory.
     *
     * @param isIntroduced the record is full, as a viewer may not have had the track in this slot before
     */
    record Change(Entry entry, int slot, int latE7, int lonE7, boolean isIntroduced, byte[] bytes) {}

    final List<Change> changes = new ArrayList<>();
    final List<Entry> introduced = new ArrayList<>();

    private final Tile tile;
    private final ViewFormat format;
    private byte @Nullable [] whole;

    Section(Tile tile, long since, ViewFormat format, long now) {
        this.tile = tile;
        this.format = format;
        for (Entry entry : tile.entries) {
            if (entry != null && entry.changedAt > since) {
                boolean isIntroduced = entry.introducedAt > since;
                byte[] bytes = format.track(entry, isIntroduced, now);
                int slot = entry.slot;
                changes.add(new Change(entry, slot, tile.rows.latE7(slot), tile.rows.lonE7(slot), isIntroduced, bytes));
                if (isIntroduced) {
                    introduced.add(entry);
                }
            }
        }
    }

    /** All the records, for a viewer whose box holds the whole tile. */
    byte[] whole() {
        if (whole == null) {
            whole = format.tile(tile, changes.stream().map(Change::bytes).toList());
        }
        return whole;
    }
}
