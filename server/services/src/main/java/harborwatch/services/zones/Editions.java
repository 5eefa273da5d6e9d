package harborwatch.services.zones;

import harborwatch.alerts.rules.Crowding;
import harborwatch.alerts.rules.Order;
import harborwatch.alerts.rules.Order.Zone;
import harborwatch.alerts.rules.Rulebook;
import harborwatch.alerts.rules.Rulebook.Edition;
import harborwatch.control.registry.Table;
import harborwatch.control.registry.Tables;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.StateCopy;
import harborwatch.control.state.Upgrade;
import harborwatch.model.Bbox;
import harborwatch.model.Levels;
import harborwatch.model.Names;
import harborwatch.services.ApiException;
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

    private record Compiled(Table source, Edition edition) {}

    private final Supplier<ClusterState> state;
    private final Names names;
    private final Map<String, Order> orders = new ConcurrentSkipListMap<>();
    private volatile Compiled compiled = new Compiled(Table.EMPTY, Edition.BLANK);

    public Editions(StateCopy copy, Names names) {
        this(copy::get, onChange -> copy.listen((_, _) -> onChange.run()), names);
    }

    Editions(Supplier<ClusterState> state, Consumer<Runnable> listen, Names names) {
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

    /** An earlier release would stop at their alerts. */
    public boolean areAllowed() {
        return new Upgrade(state.get()).level() >= Levels.SECOND;
    }

    /** The value to store for an order. It throws unless that is valid. */
    public String pack(Shelf shelf, String id, JsonNode json, @Nullable String former) {
        if (former == null) {
            Shelf.checkNew(id);
        }
        // A node of an earlier release would give the rule another key, and its alerts would begin anew at each
        // handoff.
        boolean mayKeepKeys = new Upgrade(state.get()).level() >= Levels.THIRD
                || new Upgrade(state.get()).membersWithout(Levels.THIRD).isEmpty();
        return Shelf.stamped(shelf.pack(id, json, former, mayKeepKeys));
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

    private void catchUp() {
        ClusterState now = state.get();
        Map<String, String> stored = now.table(Tables.ORDERS);
        Table table = stored.isEmpty() ? Table.EMPTY : Table.copyOf(stored);
        var changed = new ArrayList<String>();
        table.forEachChangeSince(compiled.source, changed::add);
        changed.forEach(key -> compile(key, table.get(key)));
        Rulebook book = changed.isEmpty() ? compiled.edition.book() : new Rulebook(orders.values(), names);
        compiled = new Compiled(table, new Edition(book, now.version()));
    }

    private void compile(String key, @Nullable String value) {
        orders.remove(key);
        try {
            if (value != null) {
                orders.put(key, Shelf.orderOf(key, value));
            }
        } catch (RuntimeException unreadable) {
            // It was checked when it was put. The others must hold all the same.
            LOG.error("order-unreadable key={}", key, unreadable);
        }
    }
}
