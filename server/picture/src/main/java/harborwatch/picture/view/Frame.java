package harborwatch.picture.view;

import harborwatch.model.Bbox;
import harborwatch.picture.view.ViewFormat.OverloadedArea;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** One moment of the table, which must not change while this is in use. It encodes a tile once for all viewers. */
final class Frame {
    /** What viewers must have in common to share sections. */
    record Form(long since, boolean binary, boolean coarse) {}

    final long stamp;
    /** By the wall clock. */
    final long now;
    /** See {@link FramePace#signOfLifeMs}. */
    final long signOfLifeMs;

    private final Map<OverloadedArea, Bbox> overloaded;
    private final ViewFormat binary;
    private final ViewFormat json;
    private final Map<Form, Function<Tile, Section>> sections = new HashMap<>();
    private final SlotSet slots = new SlotSet();
    private int[] scratch = IntArrays.EMPTY_ARRAY;

    Frame(TileTable table, Map<OverloadedArea, Bbox> overloaded, long now, long signOfLifeMs) {
        this.signOfLifeMs = signOfLifeMs;
        this.overloaded = overloaded;
        this.now = now;
        binary = new BinaryView(table);
        json = new JsonView(table);
        stamp = table.cut();
    }

    Function<Tile, Section> sections(Form form) {
        return sections.computeIfAbsent(form, _ -> {
            var made = new Long2ObjectOpenHashMap<Section>();
            return tile -> made.computeIfAbsent(tile.key, (long _) -> section(tile, form));
        });
    }

    /** Has room for a number for each of the tile's slots. Making a section overwrites it. */
    int[] scratch(Tile tile) {
        scratch = IntArrays.grow(scratch, tile.rows.size(), 0);
        return scratch;
    }

    List<OverloadedArea> overloadedAreas(Bbox box) {
        return overloaded.isEmpty()
                ? List.of()
                : overloaded.entrySet().stream()
                        .filter(area -> box.intersects(area.getValue()))
                        .map(Map.Entry::getKey)
                        .toList();
    }

    private Section section(Tile tile, Form form) {
        int count = tile.changesFor(form.coarse).after(form.since, slots).listAmong(tile.occupied, scratch(tile));
        var section = new Section(tile, form.since, count);
        section.encode(scratch, tile.introductions.after(form.since, slots), form.binary ? binary : json, now);
        return section;
    }
}
