package harborwatch.services.zones;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import harborwatch.alerts.rules.Crowding;
import harborwatch.alerts.rules.Order;
import harborwatch.alerts.rules.Order.Zone;
import harborwatch.alerts.rules.Rulebook;
import harborwatch.alerts.rules.Rulebook.Edition;
import harborwatch.alerts.rules.ZoneHistory;
import harborwatch.control.registry.Registry;
import harborwatch.control.registry.Table;
import harborwatch.control.registry.Tables;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.StateCopy;
import harborwatch.control.state.Upgrade;
import harborwatch.model.Bbox;
import harborwatch.model.Levels;
import harborwatch.model.Names;
import harborwatch.services.ApiException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** Keeps a node's rulebook up with its copy of the cluster's state. Shapes are indexed in the background. Thread-safe. */
public final class Editions implements Supplier<Edition> {
    private static final Logger LOG = LoggerFactory.getLogger(Editions.class);

    /** Well within one entry of the controller's log. */
    static final int MOST_CHARS_OF_A_PUT = 16 << 20;

    private record Compiled(Table source, Edition edition) {}

    private final Supplier<ClusterState> state;
    private final Names names;
    private final InstantSource clock;
    private final Map<String, Order> orders = new ConcurrentSkipListMap<>();
    private volatile Compiled compiled = new Compiled(Table.EMPTY, Edition.BLANK);

    public Editions(StateCopy copy, Names names, InstantSource clock) {
        this(copy::get, onChange -> copy.listen((_, _) -> onChange.run()), names, clock);
    }

    public Editions(Supplier<ClusterState> state, Consumer<Runnable> listen, Names names, InstantSource clock) {
        this.clock = clock;
        this.names = names;
        this.state = state;
        // Before any worker starts, which would wait only briefly for many zones.
        catchUp();
        Executor background = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("zones").daemon().factory());
        listen.accept(() -> background.execute(this::catchUp));
        background.execute(this::catchUp);
    }

    @Override
    public Edition get() {
        return compiled.edition;
    }

    /** The value to store for an order. It throws unless that is valid. */
    public String pack(Shelf shelf, String id, JsonNode json, @Nullable String former) {
        if (former == null) {
            Shelf.checkNew(id);
        }
        if (new Upgrade(state.get()).level() < Levels.FOURTH
                && !OrderJson.maskedIn(json.path("properties").path(OrderJson.MASK))
                        .isEmpty()) {
            throw new ApiException(
                    409, "a mask needs level 4, since a node of 0.13.0 would not heed it; run harbor-watch finalize");
        }
        return Shelf.stamped(shelf.pack(id, json, former, clock.millis()));
    }

    /** The values to store. Zones lose their former shapes rather than be refused for the room that those take. */
    public Map<String, String> fit(Map<String, String> puts) {
        long chars = Table.copyOf(puts).chars();
        long room = Registry.MAX_CHARS_OF_ORDERS
                - Table.copyOf(state.get().table(Tables.ORDERS)).chars();
        return chars <= Math.min(room, MOST_CHARS_OF_A_PUT) ? puts : withoutFormerShapes(puts);
    }

    static Map<String, String> withoutFormerShapes(Map<String, String> puts) {
        return Maps.toMap(puts.keySet(), key -> Shelf.withoutFormerShapes(key, requireNonNull(puts.get(key))));
    }

    /** Throws if some stored values would surely put more rules over one place than can judge there. */
    public void checkRoomFor(Map<String, String> puts) {
        List<Zone> zones = puts.entrySet().stream()
                .filter(put -> Shelf.ZONES.has(put.getKey()))
                .map(put -> (Zone) Shelf.orderOf(put.getKey(), put.getValue()))
                .toList();
        new Crowding(get().book(), zones).find().ifPresent(why -> {
            throw new ApiException(409, why);
        });
    }

    /** True also for a zone that has yet to be indexed. */
    public boolean mayMeet(String key, Bbox box) {
        return !(orders.get(key) instanceof Zone zone) || zone.shape().box(0).intersects(box);
    }

    /** That of an edition with all that this node knows of. */
    public long newestVersion() {
        return state.get().version();
    }

    /** Waits until all that this node knows of is indexed. */
    public Rulebook newestBook() {
        catchUp();
        return get().book();
    }

    private synchronized void catchUp() {
        ClusterState now = state.get();
        Map<String, String> stored = now.table(Tables.ORDERS);
        Table table = stored.isEmpty() ? Table.EMPTY : Table.copyOf(stored);
        var changed = new ArrayList<String>();
        table.forEachChangeSince(compiled.source, changed::add);
        // A node of 0.13.0 stores no history, so a zone that it has put is dated as it comes.
        boolean mayBeUndated = compiled.edition.version() > 0 && new Upgrade(now).level() < Levels.FOURTH;
        changed.forEach(key -> compile(key, table.get(key), mayBeUndated));
        Rulebook book = changed.isEmpty() ? compiled.edition.book() : new Rulebook(orders.values(), names);
        compiled = new Compiled(table, new Edition(book, now.version()));
    }

    private void compile(String key, @Nullable String value, boolean mayBeUndated) {
        Order before = orders.remove(key);
        try {
            Order order = value == null ? null : Shelf.orderOf(key, value);
            if (mayBeUndated && order instanceof Zone zone && zone.history().isEmpty()) {
                order = zone.with(ZoneHistory.of(zone, (Zone) before, clock.millis()));
            }
            if (order != null) {
                orders.put(key, order);
            }
        } catch (RuntimeException unreadable) {
            // It was checked when it was put. The others must hold all the same.
            LOG.error("order-unreadable key={}", key, unreadable);
        }
    }
}
