package harborwatch.services.names;

import harborwatch.model.Name;
import harborwatch.model.Voyage;
import harborwatch.services.access.Grant;
import harborwatch.services.access.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What some requests may change in the table of names. The token that set a name holds it while it keeps sending it, and
 * meanwhile only an admin can overrule it.
 */
final class NameChange {
    private static final Duration HOLD = Duration.ofDays(2);
    // An aircraft's callsign changes with each flight, as a ship's voyage does, and the next may be heard by another
    // receiver.
    private static final Duration FLIGHT_HOLD = Duration.ofHours(1);
    private static final String FLIGHT_KEYS = NameDirectory.CALLSIGN + "icao:";

    final Map<String, String> puts = new HashMap<>();

    /** By key, when the stored text was heard again. */
    final Map<String, Long> repeated = new HashMap<>();

    /** By key, the time of a late message that replaces its text. Another node may know of a repeat since. */
    final Map<String, Long> replacedLate = new HashMap<>();

    private final Map<String, String> table;
    private final long nowMs;
    private final long nowMinute;
    private final long unbrokenSinceMs;
    /** Those that were found to need no change, or to allow none. */
    private final Set<String> unwritten = new HashSet<>();

    private final Repeats repeats;
    private final NamePages pages;

    private Set<String> validHolders = Set.of();

    /** @param unbrokenSinceMs the table may have lost changes before this time, but none since */
    NameChange(Map<String, String> table, Repeats repeats, NamePages pages, long nowMs, long unbrokenSinceMs) {
        this.repeats = repeats;
        this.pages = pages;
        this.unbrokenSinceMs = unbrokenSinceMs;
        this.table = table;
        this.nowMs = nowMs;
        nowMinute = StoredName.minuteOf(nowMs);
    }

    /** Returns the names that are refused in whole or part. */
    List<Name> add(NameWriter.Post post) {
        validHolders = post.valid().stream().map(NameChange::holderOf).collect(Collectors.toSet());
        var refused = new ArrayList<Name>();
        for (NameWriter.Entry entry : post.names()) {
            Name name = entry.name();
            long heardMs = Math.max(0, nowMs - entry.ageMs());
            String hull = name.hull().isKnown() ? NameDirectory.textOf(name.hull()) : null;
            boolean named = set(NameDirectory.NAME + name.identity(), name.name(), true, heardMs, post.caller());
            boolean called =
                    set(NameDirectory.CALLSIGN + name.identity(), name.callsign(), true, heardMs, post.caller());
            boolean described = set(NameDirectory.HULL + name.identity(), hull, true, heardMs, post.caller());
            boolean bound = !name.voyage().isKnown() || setVoyage(entry, heardMs, post.caller());
            if (!named || !called || !described || !bound) {
                refused.add(name);
            }
        }
        return refused;
    }

    /** If so, the answers are true only if the table is current. */
    boolean restsOnUnwrittenKeys() {
        return !puts.keySet().containsAll(unwritten);
    }

    /** A message need not state all of a voyage, so the repeats of a lone ETA or destination have times of their own. */
    private boolean setVoyage(NameWriter.Entry entry, long heardMs, Grant caller) {
        String key = NameDirectory.VOYAGE + entry.name().identity();
        String eta = key + "\teta";
        String destination = key + "\tdestination";
        StoredName old = stored(key);
        if (old != null && isOutdated(key, old, heardMs)) {
            fillIn(key, old, entry.name().voyage(), caller);
            return true;
        }
        var fresh = new NameWriter.Entry(
                entry.name(),
                entry.ageMs(),
                entry.keepsEta() || (old != null && isRepeatedSince(eta, heardMs)),
                entry.keepsDestination() || (old != null && isRepeatedSince(destination, heardMs)));
        boolean isAllHeard = !fresh.keepsEta() && !fresh.keepsDestination();
        boolean isSet = set(key, voyageAfter(fresh), isAllHeard, heardMs, caller);
        Map.of(eta, fresh.keepsEta(), destination, fresh.keepsDestination()).forEach((part, isKept) -> {
            if (!isKept && replacedLate.containsKey(key)) {
                replacedLate.putIfAbsent(part, heardMs);
            }
            if (!isKept && isSet && !isAllHeard) {
                repeated.merge(part, heardMs, Math::max);
            }
        });
        return isSet;
    }

    private boolean isOutdated(String key, StoredName old, long heardMs) {
        return (heardMs < nowMs && heardMs < old.heardMs()) || isRepeatedSince(key, heardMs);
    }

    private boolean isRepeatedSince(String key, long heardMs) {
        return heardMs < nowMs && heardMs < Math.max(repeats.timeOf(key), repeated.getOrDefault(key, 0L));
    }

    /** No message erases an IMO number or a draught, so an older one may give those that are lacking. */
    private void fillIn(String key, StoredName old, Voyage older, Grant caller) {
        Voyage newer = NameDirectory.voyageOf(old.text());
        Voyage both = newer.over(older);
        String text = NameDirectory.textOf(new Voyage(both.imo(), both.draughtDm(), newer.eta(), newer.destination()));
        boolean mayWrite = !isHeld(key, old) || old.holder().equals(holderOf(caller)) || caller.role() == Role.ADMIN;
        if (mayWrite && !text.equals(old.text())) {
            puts.put(key, new StoredName(old.heardMs(), old.holder(), text).encode());
        } else {
            unwritten.add(key);
        }
    }

    private @Nullable String voyageAfter(NameWriter.Entry entry) {
        StoredName old = stored(NameDirectory.VOYAGE + entry.name().identity());
        return old == null && entry.name().voyage().isBlank()
                ? null
                : NameDirectory.textOf(
                        entry.voyageOver(old == null ? Voyage.UNKNOWN : NameDirectory.voyageOf(old.text())));
    }

    private @Nullable StoredName stored(String key) {
        return StoredName.decode(puts.getOrDefault(key, table.get(key)));
    }

    /** Whether the key will have this text, or one that was heard later. Null asks for no change. */
    private boolean set(String key, @Nullable String text, boolean isAllHeard, long heardMs, Grant caller) {
        if (text == null) {
            return true;
        }
        StoredName old = stored(key);
        if (old != null && isOutdated(key, old, heardMs)) {
            unwritten.add(key);
            return true;
        }
        if (old != null && isHeld(key, old)) {
            boolean same = old.text().equals(text);
            boolean own = old.holder().equals(holderOf(caller));
            // Every change is copied to every node, so a hold is renewed only when half of it has run.
            boolean isRecent = age(old).compareTo(holdOf(key).dividedBy(2)) < 0;
            if (own ? same && isRecent : caller.role() != Role.ADMIN) {
                if (same && old.heardMs() < unbrokenSinceMs) {
                    // A backup may hold a later name that the cluster has lost. This shows which was heard last.
                    puts.put(key, old.heardAgainAt(heardMs).encode());
                } else {
                    unwritten.add(key);
                }
                if (same && isAllHeard) {
                    repeated.put(key, heardMs);
                }
                return same;
            }
        }
        puts.put(key, new StoredName(heardMs, holderOf(caller), text).encode());
        if (old != null && !old.text().equals(text)) {
            if (heardMs < nowMs) {
                replacedLate.putIfAbsent(key, heardMs);
            }
            if (!NameDirectory.hasNoPast(key)) {
                keepForPlayback(key, old.text());
            }
        }
        return true;
    }

    private void keepForPlayback(String key, String text) {
        String pastKey = NameDirectory.PAST + key.substring(1);
        StoredName earlier = stored(pastKey);
        String all = new PastName(key.substring(0, 1), nowMs, text).after(earlier == null ? "" : earlier.text());
        puts.put(pastKey, StoredName.ofPast(nowMs, all).encode());
        long forgottenUntil = PastName.decode(all).stream()
                .filter(name -> name.text().isEmpty())
                .mapToLong(PastName::until)
                .max()
                .orElse(0);
        if (earlier != null
                && forgottenUntil > 0
                && pages.after(key.substring(1), forgottenUntil).isEmpty()) {
            String page = NamePages.keyOf(
                    key.substring(1), PastName.decode(earlier.text()).getLast().until());
            if (stored(page) == null) {
                puts.put(page, earlier.encode());
            }
        }
    }

    /**
     * Returns the keys to remove for room. It takes a tenth of the table, so that the sort is seldom needed: first past names, then what
     * nobody holds, then from the token that holds most, so that one which floods the table loses its own. While an identity has a
     * name, its past names leave a mark in their place, which this adds to the puts.
     */
    Set<String> makeRoom() {
        record Row(String key, String identity, String holder, long heldMinute) {}
        List<Row> rows = table.entrySet().stream()
                .filter(entry -> !unwritten.contains(entry.getKey())
                        && markFor(entry.getKey())
                                .filter(entry.getValue()::equals)
                                .isEmpty())
                .map(entry -> {
                    StoredName stored = StoredName.decode(entry.getValue());
                    String holder = stored != null && isHeld(entry.getKey(), stored) ? stored.holder() : "";
                    return new Row(
                            entry.getKey(),
                            entry.getKey().substring(1),
                            holder,
                            stored == null ? nowMinute : stored.heldMinute());
                })
                .toList();
        Map<String, Long> held = rows.stream()
                .filter(row -> !row.holder.isEmpty())
                .collect(Collectors.groupingBy(Row::holder, Collectors.counting()));
        Set<String> removals = rows.stream()
                .sorted(Comparator.<Row, Boolean>comparing(row -> !row.key.startsWith(NameDirectory.PAST))
                        .thenComparingLong(row -> -held.getOrDefault(row.holder, Long.MAX_VALUE))
                        .thenComparingLong(Row::heldMinute)
                        .thenComparing(Row::identity))
                .limit(rows.size() / 10)
                .map(Row::key)
                .collect(Collectors.toCollection(HashSet::new));
        for (String key : List.copyOf(removals)) {
            String identity = key.substring(1);
            String past = NameDirectory.PAST + identity;
            boolean staysNamed = Stream.of(NameDirectory.NAME + identity, NameDirectory.CALLSIGN + identity)
                    .anyMatch(part -> puts.containsKey(part) || (table.containsKey(part) && !removals.contains(part)));
            if (!staysNamed && table.containsKey(past)) {
                removals.add(past);
            } else if (key.equals(past)) {
                markFor(key).ifPresent(mark -> puts.putIfAbsent(key, mark));
                removals.remove(key);
            }
        }
        return removals;
    }

    /** What an identity's row of past names becomes when they are forgotten. Empty for any other row, and for a page. */
    private Optional<String> markFor(String key) {
        return Optional.of(key)
                .filter(_ -> key.startsWith(NameDirectory.PAST) && !NamePages.isPage(key))
                .map(_ -> StoredName.decode(table.get(key)))
                .map(past -> StoredName.ofPast(past.heardMs(), PastName.forgotten(past.text()))
                        .encode());
    }

    private boolean isHeld(String key, StoredName stored) {
        return validHolders.contains(stored.holder()) && age(stored).compareTo(holdOf(key)) < 0;
    }

    private Duration age(StoredName stored) {
        return Duration.ofMinutes(nowMinute - stored.heldMinute());
    }

    private static Duration holdOf(String key) {
        return key.startsWith(FLIGHT_KEYS) || key.startsWith(NameDirectory.VOYAGE) ? FLIGHT_HOLD : HOLD;
    }

    private static String holderOf(Grant grant) {
        return grant.id().substring(0, StoredName.HOLDER_LENGTH);
    }
}
