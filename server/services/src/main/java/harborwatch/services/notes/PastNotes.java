package harborwatch.services.notes;

import com.google.common.collect.Maps;
import harborwatch.control.registry.Registry;
import harborwatch.history.gaps.Period;
import harborwatch.services.Json;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The notes on tracks that are gone, and stood for longer than an incident looks back in the audit log. */
public record PastNotes(Registry registry) {
    public static final String TABLE = "past-notes";
    static final int MOST = 2_000;

    /** This row has the end of the last note that has lost its room. */
    private static final String FORGOTTEN = "-";

    public Stream<Note> all() {
        return notes().values().stream();
    }

    /** When notes may have stood that are no longer here. */
    public Optional<Period> gap() {
        return Optional.ofNullable(registry.table(TABLE).get(FORGOTTEN))
                .map(until -> new Period(0, Long.parseLong(until)));
    }

    /** For a note that is about to be removed or replaced. */
    public CompletableFuture<Void> keep(Note note, long nowMs) {
        Note ended = note.endedBy(nowMs);
        if (ended.until() - ended.time() <= 1_000L * Note.USUAL_S) {
            return CompletableFuture.allOf();
        }
        var puts = new HashMap<>(Map.of(note.time() + "-" + note.note(), Json.MAPPER.writeValueAsString(ended)));
        Map<String, Note> notes = notes();
        if (notes.size() < MOST) {
            return registry.update(TABLE, puts, Set.of());
        }
        Map.Entry<String, Note> oldest = notes.entrySet().stream()
                .min(Comparator.comparingLong(row -> row.getValue().until()))
                .orElseThrow();
        long until = Math.max(oldest.getValue().until(), gap().map(Period::to).orElse(0L));
        puts.put(FORGOTTEN, Long.toString(until));
        return registry.update(TABLE, puts, Set.of(oldest.getKey()));
    }

    private Map<String, Note> notes() {
        return Maps.transformValues(
                Maps.filterKeys(registry.table(TABLE), key -> !key.equals(FORGOTTEN)),
                row -> Json.MAPPER.readValue(row, Note.class));
    }
}
