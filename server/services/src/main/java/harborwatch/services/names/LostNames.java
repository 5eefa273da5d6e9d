package harborwatch.services.names;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Finds what an earlier copy of the table of names knows and the cluster's does not, as after a loss of records. */
public final class LostNames {
    private final Map<String, String> held;
    private final long heldAt;
    private final Map<String, String> current;
    private final Map<String, String> lost = new LinkedHashMap<>();

    /** From this time on, the name was this text. */
    private record Sighting(long time, String text) {}

    /** One table's account of one name or callsign. */
    private record Account(List<PastName> past, StoredName last) {
        String textAt(int place) {
            return place < past.size() ? past.get(place).text() : last.text();
        }

        long lastRenaming() {
            return past.isEmpty() ? 0 : past.getLast().until();
        }

        boolean hadAfter(long time, String text) {
            return past.stream()
                    .anyMatch(each -> each.until() > time && each.text().equals(text));
        }

        boolean continues(Account earlier) {
            int known = earlier.past.size();
            return past.size() >= known
                    && past.subList(0, known).equals(earlier.past)
                    && textAt(known).equals(earlier.last.text());
        }

        List<Sighting> renamings() {
            var all = new ArrayList<Sighting>();
            past.forEach(each -> all.add(new Sighting(each.until(), textAt(all.size() + 1))));
            return all;
        }

        Sighting lastHeard() {
            return new Sighting(Math.max(last.heardMs(), lastRenaming()), last.text());
        }
    }

    private LostNames(Map<String, String> held, long heldAt, Map<String, String> current) {
        this.held = held;
        this.heldAt = heldAt;
        this.current = current;
    }

    /** The entries to put over {@code current}, so that it also tells what {@code held} did at the time {@code heldAt}. */
    public static Map<String, String> between(Map<String, String> held, long heldAt, Map<String, String> current) {
        var names = new LostNames(held, heldAt, current);
        List<String> changed = held.entrySet().stream()
                .filter(entry -> !entry.getValue().equals(current.get(entry.getKey())))
                .map(Map.Entry::getKey)
                .toList();
        changed.stream().filter(names::isLostWhole).forEach(names::keep);
        changed.stream().map(key -> key.substring(1)).distinct().forEach(names::mergePast);
        return names.lost;
    }

    /** A hull has no past, so the one that was heard last counts. */
    private boolean isLostWhole(String key) {
        StoredName was = StoredName.decode(held.get(key));
        StoredName is = StoredName.decode(current.get(key));
        return !current.containsKey(key)
                || (NameDirectory.hasNoPast(key) && was != null && is != null && was.heardMs() > is.heardMs());
    }

    private void keep(String key) {
        lost.put(key, held.get(key));
    }

    private void mergePast(String identity) {
        var merged = new ArrayList<PastName>();
        boolean addsAny = false;
        for (String part : List.of(NameDirectory.NAME, NameDirectory.CALLSIGN)) {
            List<PastName> past = mergedPast(part, identity);
            addsAny |= !past.equals(pastIn(current, part, identity));
            merged.addAll(past);
        }
        if (addsAny && !merged.isEmpty()) {
            merged.sort(Comparator.comparingLong(PastName::until));
            String all = "";
            for (PastName name : merged) {
                all = name.after(all);
            }
            lost.put(
                    NameDirectory.PAST + identity,
                    StoredName.ofPast(merged.getLast().until(), all).encode());
        }
    }

    /** Also keeps the held name, if it is the later one. */
    private List<PastName> mergedPast(String part, String identity) {
        StoredName was = StoredName.decode(held.get(part + identity));
        StoredName is = StoredName.decode(current.get(part + identity));
        if (was == null || is == null) {
            return pastIn(was == null ? current : held, part, identity);
        }
        var earlier = new Account(pastIn(held, part, identity), was);
        var later = new Account(pastIn(current, part, identity), is);
        if (later.continues(earlier)) {
            return later.past();
        }
        var past = new ArrayList<PastName>();
        String text = earlier.textAt(0);
        for (Sighting next : sightings(earlier, later)) {
            if (!next.text().equals(text)) {
                past.add(new PastName(part, next.time(), text));
                text = next.text();
            }
        }
        if (!text.equals(is.text())) {
            keep(part + identity);
        }
        return past;
    }

    /** In order of time. In a tie the cluster has the last word. */
    private List<Sighting> sightings(Account earlier, Account later) {
        String heldText = earlier.last().text();
        boolean differ = !heldText.equals(later.last().text());
        List<Sighting> all = earlier.renamings();
        // A cluster that saw the name give way knows better than its time, which may be from a fast clock.
        if (differ && !later.hadAfter(earlier.lastRenaming(), heldText)) {
            all.add(earlier.lastHeard());
        }
        // No table says when its first name began. One that the earlier copy never saw began after that was made.
        String first = later.textAt(0);
        if (!later.past().isEmpty()
                && later.past().getFirst().until() > heldAt
                && (first.isEmpty() || !earlier.hadAfter(0, first))) {
            all.add(new Sighting(heldAt, first));
        }
        all.addAll(later.renamings());
        if (differ) {
            all.add(later.lastHeard());
        }
        all.sort(Comparator.comparingLong(Sighting::time));
        return all;
    }

    private static List<PastName> pastIn(Map<String, String> table, String part, String identity) {
        return Stream.ofNullable(StoredName.decode(table.get(NameDirectory.PAST + identity)))
                .flatMap(stored -> PastName.decode(stored.text()).stream())
                .filter(name -> name.part().equals(part))
                .toList();
    }
}
