package harborwatch.services.sensors;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import harborwatch.control.Refusal;
import harborwatch.control.registry.Registry;
import harborwatch.model.Bbox;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.TypedIdentity;
import harborwatch.model.UntrackedReport;
import harborwatch.services.Json;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Each identity's newest late position, in the controller's registry. Past its limit, the oldest go. */
public record LastKnown(Registry registry, InstantSource clock) {
    public static final long KEPT_MS = Duration.ofDays(1).toMillis();

    private static final String TABLE = "last-known";
    private static final int MOST = 20_000;
    private static final int MOST_IN_A_CHANGE = 250;
    private static final int TRIES = 4;
    private static final BinaryOperator<Position> NEWER =
            BinaryOperator.maxBy(Comparator.comparingLong(Position::time));

    /** A row is these as a JSON array, so a new one goes last. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record Position(
            long time,
            int latE7,
            int lonE7,
            @Nullable Float speedMps,
            @Nullable Float courseDeg) {
        static Position of(Observations rows, int row) {
            return new Position(
                    UntrackedReport.measuredMs(rows, row),
                    rows.latE7[row],
                    rows.lonE7[row],
                    Float.isNaN(rows.speedMps[row]) ? null : rows.speedMps[row],
                    Float.isNaN(rows.courseDeg[row]) ? null : rows.courseDeg[row]);
        }

        static Position decode(String row) {
            return Json.MAPPER.readValue(row, Position.class);
        }
    }

    /** The rows of an earlier table that are newer than another's, as far as a table has room for them. */
    public static List<Map.Entry<String, String>> lostBetween(Map<String, String> earlier, Map<String, String> now) {
        var both = new HashMap<>(now);
        earlier.forEach((identity, row) -> both.merge(
                identity, row, BinaryOperator.maxBy(Comparator.comparingLong(one -> Position.decode(one).time))));
        both.keySet().removeAll(oldestIn(both, Math.max(0, both.size() - MOST)));
        return both.entrySet().stream()
                .filter(row -> !row.getValue().equals(now.get(row.getKey())))
                .toList();
    }

    /** By identity. Rows from before identities had one form can be under other spellings. */
    public Map<String, Position> in(Bbox box) {
        long oldestMs = clock.millis() - KEPT_MS;
        var found = new TreeMap<String, Position>();
        registry.table(TABLE)
                .forEach(
                        (identity, row) -> found.merge(TypedIdentity.inOneForm(identity), Position.decode(row), NEWER));
        found.values().removeIf(position -> position.time < oldestMs || !box.contains(position.latE7, position.lonE7));
        return found;
    }

    /** If there has been no room for all of the last day's, the time up to which some are lacking. */
    public OptionalLong droppedUntil() {
        Map<String, String> table = registry.table(TABLE);
        return table.size() < MOST
                ? OptionalLong.empty()
                : table.values().stream().mapToLong(row -> Position.decode(row).time).min().stream()
                        .filter(time -> time >= clock.millis() - KEPT_MS)
                        .findAny();
    }

    /** The rows have identities, and may be in any order. */
    public CompletableFuture<Void> note(Observations rows) {
        var newest = new HashMap<String, Position>();
        for (int row = 0; row < rows.size(); row++) {
            newest.merge(Identity.text(rows.identity[row], rows.identityText[row]), Position.of(rows, row), NEWER);
        }
        CompletableFuture<Void> done = CompletableFuture.allOf();
        for (var part : Iterables.partition(newest.entrySet(), MOST_IN_A_CHANGE)) {
            done = done.thenCompose(_ -> write(part, TRIES));
        }
        return done;
    }

    /** Only a refusal is tried again. It means that another node has meanwhile written one of them, which may be newer. */
    private CompletableFuture<Void> write(List<Map.Entry<String, Position>> positions, int tries) {
        return CompletableFuture.allOf()
                .thenComposeAsync(_ -> replaceOlder(positions))
                .exceptionallyCompose(failure -> tries > 1 && Throwables.getRootCause(failure) instanceof Refusal
                        ? registry.sync().thenCompose(_ -> write(positions, tries - 1))
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Void> replaceOlder(List<Map.Entry<String, Position>> positions) {
        Map<String, String> table = registry.table(TABLE);
        var puts = new HashMap<String, String>();
        var expected = new ArrayList<Registry.Expected>();
        for (Map.Entry<String, Position> entry : positions) {
            String before = table.get(entry.getKey());
            if (before == null || Position.decode(before).time < entry.getValue().time) {
                puts.put(entry.getKey(), Json.MAPPER.writeValueAsString(entry.getValue()));
                expected.add(new Registry.Expected(TABLE, entry.getKey(), before));
            }
        }
        var after = new HashMap<>(
                Sets.union(table.keySet(), puts.keySet()).size() > MOST ? table : Map.<String, String>of());
        after.putAll(puts);
        // A new one that is older than all goes too, so that the oldest row says how far back the table is whole.
        Set<String> removals = after.size() > MOST ? oldestIn(after, after.size() - MOST) : Set.of();
        puts.keySet().removeAll(removals);
        return puts.isEmpty() ? CompletableFuture.allOf() : registry.update(TABLE, puts, removals, expected);
    }

    private static Set<String> oldestIn(Map<String, String> table, int count) {
        return table.entrySet().stream()
                .map(row -> Map.entry(row.getKey(), Position.decode(row.getValue()).time))
                .sorted(Map.Entry.comparingByValue())
                .limit(count)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }
}
