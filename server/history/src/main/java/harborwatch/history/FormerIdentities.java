package harborwatch.history;

import com.google.common.base.Strings;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Identity;
import harborwatch.model.TrackRows;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The identities that the tracks of a {@link Minute} had before their newest, by slot. Few tracks have any. */
final class FormerIdentities {
    /** Changes that follow sooner are left out, so a flickering identity takes no more room than the points do. */
    private static final long SHORTEST_SPELL_MS = 1_000;

    /** It held up to and including that time. */
    private record Spell(@Nullable String identity, long until) {}

    private final Int2ObjectLinkedOpenHashMap<List<Spell>> bySlot = new Int2ObjectLinkedOpenHashMap<>();

    /** A row is about to be replaced by one with another identity. */
    void add(TrackRows rows, int slot) {
        List<Spell> spells = bySlot.computeIfAbsent(slot, _ -> new ArrayList<>());
        if (spells.isEmpty() || rows.time(slot) - spells.getLast().until >= SHORTEST_SPELL_MS) {
            spells.add(new Spell(Identity.text(rows.identity(slot), rows.identityText(slot)), rows.time(slot)));
        }
    }

    boolean has(int slot) {
        return bySlot.containsKey(slot);
    }

    /** Gives the identity of its time to each point from before the newest. */
    void label(List<Point> points, int slot) {
        List<Spell> spells = bySlot.get(slot);
        if (spells == null) {
            return;
        }
        points.replaceAll(point -> {
            for (Spell spell : spells) {
                if (point.time() <= spell.until) {
                    return point.withIdentity(spell.identity);
                }
            }
            return point;
        });
    }

    void write(ByteWriter out) {
        out.putVarint(bySlot.size());
        bySlot.keySet().forEach((int slot) -> writeSlot(out.putVarint(slot), slot));
    }

    void writeSlot(ByteWriter out, int slot) {
        List<Spell> spells = bySlot.getOrDefault(slot, List.of());
        out.putVarint(spells.size());
        for (Spell spell : spells) {
            out.putString(Strings.nullToEmpty(spell.identity)).putLong(spell.until);
        }
    }

    void read(ByteReader in) {
        for (int slots = in.getCount(); slots > 0; slots--) {
            readSlot(in, in.getVarintAsInt());
        }
    }

    /** Replaces the slot's, of which there are never fewer than before. */
    void readSlot(ByteReader in, int slot) {
        int count = in.getCount();
        if (count > 0) {
            var spells = new ArrayList<Spell>();
            while (spells.size() < count) {
                spells.add(new Spell(Strings.emptyToNull(in.getString()), in.getLong()));
            }
            bySlot.put(slot, spells);
        }
    }
}
