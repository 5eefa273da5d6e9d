package harborwatch.api.history;

import com.google.common.collect.Maps;
import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Permits;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.control.registry.Registry;
import harborwatch.control.state.Change;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.Edits;
import harborwatch.control.state.Leaps;
import harborwatch.control.state.Upgrade;
import harborwatch.history.BackupItem;
import harborwatch.history.Backups;
import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Origin;
import harborwatch.history.gaps.Period;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.services.ApiException;
import harborwatch.services.HeavyReads;
import harborwatch.services.Json;
import harborwatch.services.access.Tokens;
import harborwatch.services.alerts.AlertBackup;
import harborwatch.services.alerts.DroppedAlerts;
import harborwatch.services.alerts.OldAlerts;
import harborwatch.services.audit.AuditStore;
import harborwatch.services.overflow.Bundle;
import harborwatch.services.overflow.Overflow;
import io.vertx.core.Future;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** What the commands {@code backup} and {@code restore} call. */
public final class BackupEndpoints implements Endpoints {
    private static final Logger LOG = LoggerFactory.getLogger(BackupEndpoints.class);
    private static final String TABLE_PREFIX = BackupItem.TABLE + "-";
    public static final String TOKENS_ITEM = BackupTable.TOKENS.itemId();

    /** In place of an item's id. */
    private static final String GAPS = "gaps";

    /** Not itself copied. Its keys name the overflow's files of alerts as they are now, which may be more than were listed. */
    public static final BackupItem OVERFLOWN_ALERTS = new BackupItem("alerts-in-overflow", "now", 1, 0);

    public static final int ENTRIES_PER_PART = 5_000;
    private static final int CHARS_PER_PART = 4 << 20;
    private static final int MAX_PARTS = 1 << 20;
    private static final int MAX_PART_BYTES = 30 << 20;
    private static final int READS_AT_ONCE = 4;

    // While a restore is under way, the registry says of which backup, so that only that one can carry on.
    private static final String RESTORE = "restore";
    private static final String BACKUP = "backup";

    private static final String LAST_BACKUP = "last-backup";
    private static final String TIME = "time";

    private final String cluster;
    private final Backups backups;
    private final AlertBackup alerts;
    private final OldAlerts oldAlerts;
    private final Overflow overflow;
    private final Supplier<ClusterState> state;
    private final Registry registry;
    private final Tokens tokens;
    private final InstantSource clock;
    private final BooleanSupplier ranBefore070;
    private final Permits reads = new Permits(READS_AT_ONCE);

    /**
     * A {@link Backups.Listing} with the tables.
     *
     * @param time all that had been acknowledged by then is in the items
     * @param laterItems those that an earlier release could not restore. Its commands pass over them.
     * @param lineage that of the registry
     */
    public record Listing(
            String cluster,
            long time,
            long completeFrom,
            List<BackupItem> items,
            List<Backups.Expiry> expiries,
            long trailsFrom,
            Gaps gaps,
            List<BackupItem> laterItems,
            Leaps.@Nullable Lineage lineage,
            Edits edits) {
        /** Releases up to 0.12.0 give none of the last three. */
        public Listing {
            laterItems = Objects.requireNonNullElse(laterItems, List.of());
            edits = Objects.requireNonNullElse(edits, Edits.UNKNOWN);
        }
    }

    /** {@code ranBefore070} is whether a release before 0.7.0 founded the cluster. */
    public BackupEndpoints(
            String cluster,
            BooleanSupplier ranBefore070,
            Backups backups,
            AlertBackup alerts,
            OldAlerts oldAlerts,
            Overflow overflow,
            Supplier<ClusterState> state,
            Registry registry,
            Tokens tokens,
            InstantSource clock) {
        this.ranBefore070 = ranBefore070;
        this.cluster = cluster;
        this.backups = backups;
        this.alerts = alerts;
        this.oldAlerts = oldAlerts;
        this.overflow = overflow;
        this.state = state;
        this.registry = registry;
        this.tokens = tokens;
        this.clock = clock;
    }

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/backup", Access.BACKUP, this::list);
        routes.post("/v1/backup", Access.BACKUP, this::noteDone);
        routes.get("/v1/backup/:item", Access.BACKUP, this::read);
        routes.post("/v1/restore", Access.MANAGE, this::begin);
        routes.post("/v1/restore/:item", Access.MANAGE, MAX_PART_BYTES, this::load);
        routes.delete("/v1/restore", Access.MANAGE, this::finish);
    }

    private void list(RoutingContext request) {
        long now = clock.millis();
        Replies.bounded(
                request,
                reads,
                "application/json",
                () -> backups.list().thenCombine(tableItems(now), (stored, tables) -> {
                    // All the past counts as a gap until then, and a backup's folder never forgets a gap.
                    if (!registry.table(RESTORE).isEmpty()) {
                        throw new ApiException(
                                409,
                                "a restore is unfinished; run it to its end, or give it up with DELETE /v1/restore");
                    }
                    var items = new ArrayList<>(stored.items());
                    var laterItems = new ArrayList<BackupItem>();
                    ClusterState listed = state.get();
                    int level = new Upgrade(listed).level();
                    List<Bundle> bundles = overflow.all();
                    long overflownUntil = bundles.stream()
                            .filter(bundle -> bundle.kind() == Bundle.Kind.DEEDS)
                            .mapToLong(bundle -> bundle.span().to())
                            .max()
                            .orElse(1);
                    tables.computeIfPresent(
                            BackupTable.AUDIT,
                            (_, item) -> new BackupItem(item.id(), item.version(), item.parts(), overflownUntil));
                    tables.forEach((table, item) -> (table.isLaterThan(level) ? laterItems : items).add(item));
                    bundles.forEach(bundle -> laterItems.add(new BackupItem(bundle.name(), BackupItem.FINAL, 1, 0)));
                    return Json.MAPPER.writeValueAsBytes(new Listing(
                            cluster,
                            now,
                            stored.completeFrom(),
                            items,
                            stored.expiries(),
                            stored.trailsFrom(),
                            stored.gaps(),
                            laterItems,
                            new Leaps(listed).lineage(),
                            Edits.in(listed)));
                }));
    }

    private CompletableFuture<Map<BackupTable, BackupItem>> tableItems(long now) {
        Map<BackupTable, BackupItem> items = new EnumMap<>(BackupTable.class);
        CompletableFuture<Void> listed = registry.sync();
        for (BackupTable table : BackupTable.values()) {
            listed = listed.thenCompose(_ -> rowsOf(table))
                    .thenAccept(rows -> items.put(table, new BackupItem(table.itemId(), "at" + now, partsOf(rows), 0)));
        }
        return listed.thenApply(_ -> items);
    }

    public static int partsOf(Map<String, String> table) {
        long chars = table.values().stream().mapToLong(String::length).sum();
        return 1 + Math.max(table.size() / ENTRIES_PER_PART, (int) (chars / CHARS_PER_PART));
    }

    private void noteDone(RoutingContext request) {
        long time = Params.order(request, TIME).path(TIME).asLong(0);
        if (time <= 0) {
            throw new ApiException(400, "time must be that of the listing which was copied");
        }
        answerWhen(request, registry.update(LAST_BACKUP, Map.of(TIME, "" + Math.min(time, clock.millis())), Set.of()));
    }

    /** The moment as of which the last whole backup was made, or null if there was none. */
    static @Nullable Long lastBackup(Registry registry) {
        String time = registry.table(LAST_BACKUP).get(TIME);
        return time == null ? null : Long.valueOf(time);
    }

    private void read(RoutingContext request) {
        int parts = (int) Params.number(request, "parts", 1, MAX_PARTS, 1);
        int part = (int) Params.number(request, "part", 0, parts - 1, 0);
        String version =
                request.queryParams().getAll("version").stream().findFirst().orElse("");
        var item = new BackupItem(
                request.pathParam("item"), version, parts, Params.number(request, "as_of", 0, Long.MAX_VALUE, 0));
        if (item.id().startsWith(TABLE_PREFIX)) {
            BackupTable table = tableOf(item.id());
            // The listing may have come from a node with a newer copy.
            Replies.when(
                    request,
                    registry.sync()
                            .thenCompose(_ -> rowsOf(table))
                            .thenApplyAsync(
                                    rows -> partOf(
                                            table == BackupTable.AUDIT && item.asOf() > 0
                                                    ? AuditStore.withOverflowAfter(item.asOf(), rows, overflow)
                                                    : rows,
                                            part,
                                            parts),
                                    Thread::startVirtualThread),
                    bytes -> Replies.bytes(request, "application/octet-stream", bytes));
        } else if (item.id().equals(DroppedAlerts.ITEM)) {
            CompletableFuture<Map<String, String>> found = DroppedAlerts.find(version, oldAlerts);
            Replies.when(
                    request, found, rows -> Replies.bytes(request, "application/octet-stream", partOf(rows, 0, 1)));
        } else if (item.id().equals(OVERFLOWN_ALERTS.id())) {
            Replies.when(request, registry.sync(), _ -> {
                Map<String, String> names =
                        overflow.touching(Bundle.Kind.ALERTS, new Period(0, Long.MAX_VALUE)).stream()
                                .collect(Collectors.toMap(Bundle::name, _ -> ""));
                Replies.bytes(request, "application/octet-stream", partOf(names, 0, 1));
            });
        } else if (item.id().startsWith(Bundle.PREFIX)) {
            Bundle bundle = Bundle.named(item.id());
            Replies.bounded(
                    request,
                    reads,
                    "application/octet-stream",
                    () -> CompletableFuture.supplyAsync(
                            () -> overflow.contentOf(bundle).orElse(new byte[0]), Thread::startVirtualThread));
        } else {
            Replies.bounded(request, reads, "application/octet-stream", () -> backups.read(item, part));
        }
    }

    public static byte[] partOf(Map<String, String> table, int part, int parts) {
        Map<String, String> entries = Maps.filterKeys(table, key -> Math.floorMod(key.hashCode(), parts) == part);
        return ByteWriter.bytesOf(out -> Change.writeTable(out, entries));
    }

    private void begin(RoutingContext request) {
        JsonNode order = Params.order(request, BACKUP, "observations_from", "trails_from", "bytes");
        String backup = order.path(BACKUP).asString("");
        if (backup.isEmpty()) {
            throw new ApiException(400, "backup must name the backup");
        }
        long now = clock.millis();
        var needs = new Backups.Needs(
                Duration.ofMillis(now - order.path("observations_from").asLong(now)),
                Duration.ofMillis(now - order.path("trails_from").asLong(now)),
                order.path("bytes").asLong(0));
        Replies.when(request, backups.list(), held -> {
            boolean hasBegun = backup.equals(registry.table(RESTORE).get(BACKUP));
            if (!hasBegun && !held.items().isEmpty()) {
                throw new ApiException(409, "this cluster already holds observations; restore into a new, empty one");
            }
            List<String> settings = backups.settingsFor(needs);
            if (!hasBegun && !settings.isEmpty()) {
                throw new ApiException(
                        409,
                        "nothing was restored, since this cluster would at once delete the backup's oldest history. Give each node at least "
                                + String.join(" and ", settings) + ", or restore with --allow-expiry");
            }
            LOG.info("restore-begun by={}", Routes.caller(request).id());
            // Until the restore says what it has left out, no time that it may bring is whole.
            Period all = Period.before(clock.millis());
            answerWhen(
                    request,
                    registry.update(RESTORE, Map.of(BACKUP, backup), Set.of())
                            .thenCompose(_ -> backups.restoreGaps(new Gaps(List.of(all), List.of(all)), 0)));
        });
    }

    private void load(RoutingContext request) {
        String id = request.pathParam("item");
        if (registry.table(RESTORE).isEmpty() && !id.equals(TOKENS_ITEM)) {
            // Not final, since this node's copy of the registry may be a moment behind.
            throw new ApiException(503, "no restore has been begun");
        }
        long completeFrom = Params.time(request, "complete_from").orElse(0);
        long asOf = Params.time(request, "backup_time").orElse(0);
        if (asOf == 0 && !id.equals(TOKENS_ITEM) && !id.equals(GAPS)) {
            // Such a command would report success, though the cluster could vouch for none of what it had loaded.
            throw new ApiException(
                    400,
                    "backup_time is missing, as with the restore command of releases before 0.9.0; nothing was loaded, so run this release's");
        }
        byte[] content = Params.body(request);
        if (id.equals(TOKENS_ITEM)) {
            boolean bothAreOld = Params.number(request, "backup_format", 1, Integer.MAX_VALUE, 2) == 1
                    && ranBefore070.getAsBoolean();
            answerWhen(request, tokens.addAll(Change.readTable(new ByteReader(content)), bothAreOld));
            return;
        }
        answerWhen(
                request,
                request.vertx()
                        .executeBlocking(() -> load(id, content, completeFrom, asOf), false)
                        .compose(Future::fromCompletionStage)
                        .toCompletionStage());
    }

    private CompletableFuture<Void> load(String id, byte[] content, long completeFrom, long asOf) {
        if (id.equals(GAPS)) {
            Origin origin = Origin.read(new ByteReader(content));
            long now = clock.millis();
            // Nobody knows for how long the old cluster went on, and its archive had most of its audit events.
            return CompletableFuture.allOf(
                    registry.update(OldAlerts.TABLE, OldAlerts.rowOfLost(new Period(origin.asOf() + 1, now)), Set.of()),
                    AuditStore.noteDropped(registry, now),
                    backups.restoreGaps(origin.gaps(), origin.asOf()));
        }
        if (id.startsWith(Bundle.PREFIX)) {
            overflow.add(Bundle.named(id), content);
            return CompletableFuture.allOf();
        }
        if (id.equals(BackupTable.OLD_ALERTS.itemId())) {
            return registry.update(
                    OldAlerts.TABLE, OldAlerts.restoredRows(Change.readTable(new ByteReader(content))), Set.of());
        }
        if (id.equals(BackupTable.ALERTS.itemId())) {
            return alerts.restore(Change.readTable(new ByteReader(content)));
        }
        if (id.equals(BackupTable.ENDINGS.itemId())) {
            return alerts.restoreEndings(Change.readTable(new ByteReader(content)));
        }
        return id.startsWith(TABLE_PREFIX)
                ? registry.update(tableOf(id).table, Change.readTable(new ByteReader(content)), Set.of())
                : backups.restore(id, content, completeFrom, asOf);
    }

    private void finish(RoutingContext request) {
        answerWhen(request, registry.update(RESTORE, Map.of(), Set.of(BACKUP)));
    }

    private CompletableFuture<Map<String, String>> rowsOf(BackupTable table) {
        return switch (table) {
            case ALERTS -> alerts.table(HeavyReads.POOL);
            case ENDINGS -> alerts.endings();
            case TOKENS -> CompletableFuture.completedFuture(tokens.encodeAll());
            default -> CompletableFuture.completedFuture(registry.table(table.table));
        };
    }

    private static BackupTable tableOf(String id) {
        return BackupTable.of(id).orElseThrow(() -> new ApiException(400, "a backup has no such table"));
    }

    private static void answerWhen(RoutingContext request, CompletionStage<Void> done) {
        Replies.when(request, done, _ -> Replies.json(request, Map.of()));
    }
}
