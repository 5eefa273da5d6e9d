package harborwatch.alerts.rules;

import com.google.common.geometry.S2Point;
import harborwatch.alerts.rules.Order.WatchList;
import harborwatch.alerts.rules.Order.Zone;
import harborwatch.model.Hull;
import harborwatch.model.Identity;
import harborwatch.model.Name;
import harborwatch.model.Names;
import harborwatch.model.alert.Cause;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All the standing orders, indexed. A node's workers share one. Immutable and thread-safe. */
public final class Rulebook {
    public static final Rulebook EMPTY = new Rulebook(List.of(), Names.NONE);

    /** The book as of a version of the cluster's state. Nodes get each at different moments. */
    public record Edition(Rulebook book, long version) {
        public static final Edition BLANK = new Edition(EMPTY, 0);
    }

    private final Names names;
    private final ZoneIndex zones;
    private final ZoneIndex zonesOfPairs;
    /** Each zone under its former shapes. */
    private final ZoneIndex formerZones;

    private final @Nullable ZoneIndex masks;

    private final long redrawnMs;
    private final Map<String, Zone> zonesById = new HashMap<>();
    private final Long2ObjectMap<Rule> rules = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<List<Rule>> listings = new Long2ObjectOpenHashMap<>();
    private final Set<Cause> causes = EnumSet.noneOf(Cause.class);
    private final List<Rule> aboutPairs = new ArrayList<>();

    /** {@code names} has the ships' hulls. */
    public Rulebook(Collection<? extends Order> orders, Names names) {
        this.names = names;
        for (Order order : orders) {
            order.rules().forEach(this::add);
            switch (order) {
                case Zone zone -> add(zone);
                case WatchList list ->
                    list.byIdentity()
                            .forEach((identity, rule) -> listings.computeIfAbsent(
                                            identity.longValue(), _ -> new ArrayList<>())
                                    .add(rule));
            }
        }
        zones = new ZoneIndex(zonesById.values());
        zonesOfPairs = new ZoneIndex(zonesById.values().stream()
                .filter(zone -> zone.rules().stream().anyMatch(Rule::isAboutPairs))
                .toList());
        formerZones = new ZoneIndex(zonesById.values().stream()
                .flatMap(zone -> zone.history().formerShapes().stream()
                        .map(former -> new Zone(zone.id(), former.shape(), List.of(), zone.history())))
                .toList());
        List<Zone> masking = orders.stream()
                .flatMap(order -> order instanceof Zone zone && zone.mask() != null ? Stream.of(zone) : Stream.empty())
                .toList();
        masks = masking.isEmpty() ? null : new ZoneIndex(masking);
        redrawnMs = zonesById.values().stream()
                .mapToLong(zone -> zone.history().redrawnMs())
                .max()
                .orElse(0);
    }

    public boolean isEmpty() {
        return rules.isEmpty();
    }

    public boolean has(Cause on) {
        return causes.contains(on);
    }

    public @Nullable Rule rule(long key) {
        return rules.get(key);
    }

    public @Nullable Zone zone(String id) {
        return zonesById.get(id);
    }

    public @Nullable Zone zoneOf(Rule rule) {
        return rule.on() == Cause.LISTED ? null : zonesById.get(rule.owner());
    }

    /** When a zone was last redrawn, or 0. */
    public long redrawnMs() {
        return redrawnMs;
    }

    /** The ids of the zones that have been redrawn since some time, and had a shape that may come within a distance. */
    public Set<String> redrawnNear(S2Point position, double distanceM, long afterMs) {
        var ids = new HashSet<String>();
        formerZones.forEachNear(position, distanceM, zone -> {
            if (zone.history().redrawnMs() > afterMs) {
                ids.add(zone.id());
            }
        });
        return ids;
    }

    /** When the newest of the zones' rules was put, or 0. */
    public long newestRuleMs() {
        return zonesById.values().stream()
                .flatMap(zone -> zone.history().sinceMs().values().stream())
                .reduce(0L, Math::max);
    }

    /** A book with only the zones' rules that were put after some time, and the lists' entries that another lacks. */
    public Rulebook partAfter(long timeMs, Rulebook other) {
        var orders = new ArrayList<Order>();
        for (Zone zone : zonesById.values()) {
            List<Rule> newer = zone.rules().stream()
                    .filter(rule -> zone.history().sinceMs().getOrDefault(rule.on(), 0L) > timeMs)
                    .toList();
            orders.add(new Zone(zone.id(), zone.shape(), newer, zone.history().withoutShapes()));
        }
        for (Long2ObjectMap.Entry<List<Rule>> listing : listings.long2ObjectEntrySet()) {
            listing.getValue().stream()
                    .filter(entry -> other.rule(entry.key()) == null)
                    .forEach(entry -> orders.add(new WatchList(Map.of(listing.getLongKey(), entry))));
        }
        return new Rulebook(orders, names);
    }

    Collection<Zone> zones() {
        return zonesById.values();
    }

    public List<Rule> listing(long identity) {
        List<Rule> own = listings.getOrDefault(identity, List.of());
        Name name = listings.isEmpty() || identity == Identity.NONE ? null : names.find(identity);
        List<Rule> ofHull =
                name == null ? null : listings.get(keyOfImo(name.voyage().imo()));
        return ofHull == null
                ? own
                : Stream.concat(own.stream(), ofHull.stream()).toList();
    }

    /** What a list holds for an IMO number, which stays with a hull when its MMSI changes. No identity has such a key. */
    public static long keyOfImo(int imo) {
        return imo;
    }

    /** The zones with rules that may come within a distance, by id. */
    public SortedMap<String, Zone> near(S2Point position, double distanceM) {
        var found = new TreeMap<String, Zone>();
        zones.forEachNear(position, distanceM, zone -> found.put(zone.id(), zone));
        return found;
    }

    /** Whether a plot lies in a {@link Mask} of its sensor's. */
    public boolean isMasked(@Nullable String sensor, int latE7, int lonE7, float altM, long timeMs) {
        if (masks == null) {
            return false;
        }
        S2Point position = Globe.atE7(latE7, lonE7);
        var near = new ArrayList<Zone>();
        masks.forEachNear(position, 0, near::add);
        return near.stream()
                .anyMatch(zone -> Objects.requireNonNull(zone.mask()).holdsFor(sensor, timeMs)
                        && zone.shape().beyondM(altM) == 0
                        && zone.shape().depthM(position) >= 0);
    }

    public boolean hasMaskWithin(int latE7, int lonE7, double distanceM) {
        return masks != null && masks.hasAnyNear(Globe.atE7(latE7, lonE7), distanceM);
    }

    public boolean hasPairsJudgedNear(S2Point position, double distanceM) {
        return zonesOfPairs.hasAnyNear(position, distanceM);
    }

    public List<Rule> aboutPairs() {
        return Collections.unmodifiableList(aboutPairs);
    }

    public Hull hullOf(long identity) {
        Name name = identity == Identity.NONE ? null : names.find(identity);
        return name == null ? Hull.UNKNOWN : name.hull();
    }

    private void add(Rule rule) {
        rules.put(rule.key(), rule);
        causes.add(rule.on());
        if (rule.isAboutPairs()) {
            aboutPairs.add(rule);
        }
    }

    private void add(Zone zone) {
        if (!zone.rules().isEmpty()) {
            zonesById.put(zone.id(), zone);
        }
    }
}
