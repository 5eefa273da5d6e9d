package harborwatch.picture.view;

import harborwatch.model.Bbox;
import harborwatch.model.CellMap;
import harborwatch.picture.follow.Area;
import harborwatch.picture.follow.Barriers;
import harborwatch.picture.follow.Loop;
import harborwatch.stream.cluster.Directory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shards that one read or view needs, and which of them are confirmed: applied up to a barrier asked for after
 * the request came. A track that is not confirmed might be older than what a client has seen, so it is withheld.
 */
final class Scope {
    /** Longer than an election. After it, the confirmed shards are worth showing without the rest. */
    private static final long PATIENCE_MS = 2_000;

    private static final long DEADLINE_MS = 3_000;
    private static final long LOAD_PATIENCE_MS = 1_000;
    /** Well within the time for which the mirror keeps what was wanted. */
    private static final long WANT_EVERY_MS = 400;

    private final Mirror mirror;
    private final Loop loop;
    private final Bbox box;
    private final @Nullable Set<Long> tracks;
    private final Area area;
    /** Those that did not say whether they have a track that is sought. */
    private final Set<Integer> silent = new TreeSet<>();

    private final long cameAtMs;
    private final TreeSet<Integer> unconfirmed = new TreeSet<>();
    private final TreeSet<Integer> met = new TreeSet<>();
    private @Nullable Barriers barriers;
    private long wantAtAwakeMs = Long.MIN_VALUE;
    private int edition;
    private int loads;
    private int movesOfCells;
    private List<Integer> shards = List.of();
    private @Nullable CellMap cells;
    private int shardCount;

    Scope(Mirror mirror, Bbox box) {
        this(mirror, box, null);
    }

    /** For some tracks, wherever they go from where they were found. */
    Scope(Mirror mirror, Set<Long> tracks, Collection<Integer> holders, Collection<Integer> silent) {
        this(mirror, Bbox.WORLD, tracks);
        met.addAll(holders);
        this.silent.addAll(silent);
    }

    private Scope(Mirror mirror, Bbox box, @Nullable Set<Long> tracks) {
        this.tracks = tracks;
        this.mirror = mirror;
        this.box = box;
        area = tracks == null ? Area.around(box) : Area.ofTracks(tracks);
        loop = mirror.feeds().loop();
        cameAtMs = loop.nowMs();
    }

    void poll(long nowMs) {
        followCellMap();
        followMovesOfCells();
        if (loop.awakeMs() >= wantAtAwakeMs) {
            wantAtAwakeMs = loop.awakeMs() + WANT_EVERY_MS;
            mirror.want(shards, area);
        }
        if (isConfirmed()) {
            return;
        }
        startAgainAfterALoad(nowMs);
        long unloaded = unconfirmed.stream()
                .filter(shard -> mirror.sequence(shard, area) == 0)
                .count();
        if (unloaded == 0 || nowMs - cameAtMs > LOAD_PATIENCE_MS) {
            confirm();
        }
    }

    /** Rises whenever other tracks may be withheld than before. */
    int edition() {
        return edition;
    }

    private void confirm() {
        Barriers own = Objects.requireNonNullElse(barriers, mirror.barriers());
        barriers = own;
        if (unconfirmed.removeIf(shard -> mirror.sequence(shard, area) >= own.sequence(shard))) {
            edition++;
            if (shards.size() < shardCount) {
                widen();
            }
        }
    }

    /** Those that are sought, if it is not for a box. */
    Set<Long> tracks() {
        return area.tracks();
    }

    /** False for a track that others' readers have brought to the table, and that may be old. */
    private boolean covers(long track) {
        return tracks == null || tracks.contains(track);
    }

    boolean isConfirmed() {
        return unconfirmed.isEmpty();
    }

    boolean isPartlyConfirmedForGood(long nowMs) {
        return nowMs - cameAtMs > PATIENCE_MS && unconfirmed.size() < (tracks == null ? shards.size() : shardCount);
    }

    boolean isOverdue(long nowMs) {
        return nowMs - cameAtMs > DEADLINE_MS;
    }

    List<Integer> unconfirmed() {
        return Stream.concat(unconfirmed.stream(), silent.stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** A released track may have a newer version in the shard that it was sent to, which publishes it on arrival. */
    boolean withholds(Entry entry) {
        if (!covers(entry.id)) {
            return true;
        }
        if (unconfirmed.isEmpty()) {
            return false;
        }
        int receiver = entry.receiver();
        return unconfirmed.contains(entry.shard) || unconfirmed.contains(receiver) || !shards.contains(receiver);
    }

    /** Whether no track of those shards is withheld from a view. */
    boolean vouchesFor(int[] some) {
        return Arrays.stream(some).allMatch(shard -> shards.contains(shard) && !unconfirmed.contains(shard));
    }

    List<Integer> staleShards() {
        var stale = new ArrayList<Integer>();
        for (int shard : shards) {
            if (mirror.isStale(shard) || unconfirmed.contains(shard)) {
                stale.add(shard);
            }
        }
        return stale;
    }

    /** That of the stalest shard that has one. */
    long logTime() {
        long stalest = shards.isEmpty() ? loop.context().wallTimeMs().getAsLong() : 0;
        for (int shard : shards) {
            long time = mirror.logTime(shard);
            stalest = time > 0 && (stalest == 0 || time < stalest) ? time : stalest;
        }
        return stalest;
    }

    /** The last that this node has heard from the stalest of the unconfirmed shards, or 0 if it has not heard from one. */
    long logTimeOfMissing() {
        return unconfirmed.stream()
                .mapToLong(shard -> mirror.feeds().tail(shard).logTime())
                .min()
                .orElse(0);
    }

    /**
     * Snapshots are of different moments, so a track on its way can be in neither. Only a barrier that is asked for after
     * both brings it. Past the deadline only views are left, and their next frames do.
     */
    private void startAgainAfterALoad(long nowMs) {
        if (isOverdue(nowMs)) {
            return;
        }
        int loadsNow =
                shards.stream().mapToInt(shard -> mirror.loads(shard, area)).sum();
        if (loadsNow != loads) {
            loads = loadsNow;
            barriers = null;
            edition++;
            unconfirmed.addAll(shards);
        }
    }

    @SuppressWarnings("ReferenceEquality") // A map is immutable, and replaced when a cell moves.
    private void followCellMap() {
        Directory directory = loop.context().directory();
        if (cells != directory.cells() || shardCount != directory.shardCount()) {
            cells = directory.cells();
            shardCount = directory.shardCount();
            need(tracks == null ? Coverage.shardsFor(box, cells, shardCount, _ -> null) : List.of());
        }
    }

    /** The controller may be unable to tell of a move, but the shard that gave the cell away does. */
    private void followMovesOfCells() {
        if (movesOfCells == mirror.movesOfCells() || tracks != null || shards.size() == shardCount) {
            return;
        }
        movesOfCells = mirror.movesOfCells();
        List<Integer> owners = Coverage.shardsFor(box, Objects.requireNonNull(cells), shardCount, this::ownMapOf);
        if (shards.containsAll(owners) && Collections.disjoint(owners, unconfirmed)) {
            // Until a cell has arrived, its receiver's map may point to an owner of long ago, which may be down.
            met.clear();
            met.addAll(mirror.shardsOfTracksIn(box));
        }
        met.addAll(owners);
        if (!met.equals(Set.copyOf(shards))) {
            need(owners);
        }
    }

    /** The cell map is only a hint. A track in the box may be, or be going, where it does not point. */
    private void widen() {
        if (tracks == null) {
            met.addAll(mirror.shardsOfTracksIn(box));
            met.addAll(Coverage.shardsFor(box, Objects.requireNonNull(cells), shardCount, this::ownMapOf));
        } else {
            met.addAll(mirror.shardsOf(tracks));
        }
        need(shards);
    }

    private @Nullable CellMap ownMapOf(int shard) {
        return shards.contains(shard) && !unconfirmed.contains(shard) ? mirror.ownership(shard) : null;
    }

    private void need(List<Integer> covering) {
        List<Integer> needed =
                Stream.concat(covering.stream(), met.stream()).distinct().toList();
        needed.stream().filter(shard -> !shards.contains(shard)).forEach(unconfirmed::add);
        unconfirmed.retainAll(needed);
        shards = needed;
        wantAtAwakeMs = Long.MIN_VALUE;
        edition++;
    }
}
