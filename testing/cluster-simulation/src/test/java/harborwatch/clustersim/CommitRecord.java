package harborwatch.clustersim;

import static harborwatch.clustersim.Promise.require;

import harborwatch.checker.score.PictureScorer;
import harborwatch.model.CellMap;
import harborwatch.model.Cells;
import harborwatch.model.Lineage;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.Ledger;
import harborwatch.stream.commit.Summary;
import harborwatch.stream.commit.Transfer;
import harborwatch.stream.shard.ShardSnapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/** Sees every commit the moment that any replica applies it, and holds it to the promises. */
final class CommitRecord {
    /** Over all logs, once the run has ended. */
    int changesOfMembers;

    private static final long STALLED_MS = 2_000;

    record ObservationId(String sensor, long seq) {}

    private record Release(int shard, long sequence) {}

    final Set<ObservationId> applied = new HashSet<>();
    final Set<ObservationId> mayBeListedAgain = new HashSet<>();

    /** Those that lost records were forwarding. The shard that saved them still takes them for repeats. */
    final Set<ObservationId> mayBeLost = new HashSet<>();

    final AlertRecord alerts = new AlertRecord();
    final TrackTable tracks = new TrackTable();
    final TableRecord tables = new TableRecord();
    final Set<Long> everShown = new LinkedHashSet<>();
    final Set<Long> everReleased = new HashSet<>();

    private final List<List<Commit>> commits = new ArrayList<>();
    private final List<CellMap> ownership = new ArrayList<>();
    private final IdSet savedIds = new IdSet();
    private final Map<Long, Integer> owners = new HashMap<>();
    private final Map<Long, Release> inTransit = new HashMap<>();
    private final Map<Long, Long> lastVersionNotLive = new HashMap<>();
    private final Map<Long, Long> lastVersionInNewSquare = new HashMap<>();
    private final PictureScorer scorer;
    private final WrongClocks clocks;
    private final Map<Long, Deque<Long>> recentHandoffs = new HashMap<>();
    private final Set<Long> mayEndAgain = new HashSet<>();
    private final CellMap foundingCells;
    private CellMap cells;
    private int handoffs;
    private int cellMoves;
    private long digest;

    CommitRecord(int shards, CellMap foundingCells, PictureScorer scorer, WrongClocks clocks) {
        this.clocks = clocks;
        this.scorer = scorer;
        this.foundingCells = foundingCells;
        cells = foundingCells;
        for (int shard = 0; shard < shards; shard++) {
            commits.add(new ArrayList<>());
            ownership.add(foundingCells);
        }
    }

    void onCommit(Commit commit) {
        List<Commit> earlier = commits.get(commit.shard());
        long sequence = commit.position().sequence();
        long last = earlier.isEmpty() ? 0 : earlier.getLast().position().sequence();
        if (sequence <= last) {
            int found = Collections.binarySearch(
                    earlier,
                    commit,
                    Comparator.comparingLong(any -> any.position().sequence()));
            require(
                    found >= 0
                            && earlier.get(found).position().equals(commit.position())
                            && earlier.get(found).entry().equals(commit.entry()),
                    Promise.DURABLE,
                    "shard %d has two commits numbered %d",
                    commit.shard(),
                    sequence);
            return;
        }
        boolean follows =
                earlier.isEmpty() || commit.epoch() >= earlier.getLast().epoch();
        require(
                follows && commit.previous() == last,
                Promise.FENCED,
                "commit %d of shard %d does not follow the one before",
                sequence,
                commit.shard());
        clocks.check(commit, earlier.isEmpty() ? commit : earlier.getLast());
        earlier.add(commit);
        digest = 31 * digest + commit.entry().hashCode();
        checkLineage(commit.lineage());
        checkTracks(commit);
        alerts.onCommit(commit);
        tables.onCommit(commit);
        scorer.published(commit.tracks(), commit.lineage(), Math.min(commit.logTime(), clocks.trueTimeMs()));
        noteLedger(commit.shard(), commit.ledger());
    }

    /** The shard has lost its entries from this index on. Returns the observations that those listed. */
    Set<ObservationId> rewind(int shard, long firstLostIndex) {
        List<Commit> log = commits.get(shard);
        Set<ObservationId> lost = appliedBy(Set.of(shard));
        while (!log.isEmpty() && log.getLast().position().index() >= firstLostIndex) {
            for (Transfer transfer : log.removeLast().ledger().transfers()) {
                if (Cargo.decode(transfer.cargo()) instanceof Cargo.Tracks cargo) {
                    Observations reports = cargo.handoff().forwarded();
                    IntStream.range(0, reports.size())
                            .forEach(row -> mayBeLost.add(new ObservationId(reports.sensor[row], reports.seq[row])));
                }
            }
        }
        tables.rewind(shard, log);
        ownership.set(shard, foundingCells);
        for (Commit kept : log) {
            ownership.set(shard, Objects.requireNonNullElse(kept.ledger().ownership(), ownership.get(shard)));
        }
        TrackRows rows = tracks.rows();
        for (int row = 0; row < rows.size(); row++) {
            long id = rows.id(row);
            if (rows.status(row).isFinal() || owners.getOrDefault(id, shard) == shard || inTransit.containsKey(id)) {
                mayEndAgain.add(id);
                owners.remove(id);
                inTransit.remove(id);
            }
        }
        lost.removeAll(appliedBy(Set.of(shard)));
        return lost;
    }

    /** Once all is well again. */
    void checkTables(List<ShardSnapshot> replicas) {
        replicas.forEach(replica -> tables.check(replica, commits.get(replica.shard())));
        tables.checkArrivals(commits);
    }

    boolean isSaved(Observations batch, int row) {
        long cell = Cells.parent(
                Cells.leafAt(batch.latE7[row], batch.lonE7[row]),
                ownership.getFirst().baseLevel());
        var group = new IdSet.Group(cell, IdSet.Group.sliceOf(batch.time[row]), batch.sensor[row]);
        return savedIds.find(group, batch.seq[row], IdSet.fingerprint(batch, row)) == IdSet.Match.REPEAT;
    }

    List<Integer> ownersOf(long leaf) {
        return IntStream.range(0, ownership.size())
                .filter(shard -> ownership.get(shard).ownerOf(leaf) == shard)
                .boxed()
                .toList();
    }

    long version(long track) {
        return tracks.rows().version(tracks.rowOf(track));
    }

    /** Whether that version of a track, and every later one, is live. */
    boolean isLiveSince(long track, long version) {
        return lastVersionNotLive.getOrDefault(track, -1L) < version;
    }

    boolean hasKeptItsSquareSince(long track, long version) {
        return lastVersionInNewSquare.getOrDefault(track, -1L) <= version;
    }

    int tracksThatChangedSquares() {
        return lastVersionInNewSquare.size();
    }

    CellMap cells() {
        return cells;
    }

    /** Whether some shard had then committed nothing for 2 s, as happens without a quorum. */
    boolean wasStalledAt(long timeMs) {
        return commits.stream()
                .anyMatch(log -> log.stream()
                        .noneMatch(commit -> commit.logTime() <= timeMs && commit.logTime() > timeMs - STALLED_MS));
    }

    Set<ObservationId> appliedBy(Set<Integer> shards) {
        var ids = new HashSet<ObservationId>();
        shards.stream()
                .flatMap(shard -> commits.get(shard).stream())
                .map(Commit::lineage)
                .forEach(lineage -> {
                    for (int entry = 0; entry < lineage.size(); entry++) {
                        ids.add(new ObservationId(lineage.sensor(entry), lineage.seq(entry)));
                    }
                });
        return ids;
    }

    long commitsWithSummaries(Summary.Kind kind) {
        return commits.stream()
                .flatMap(List::stream)
                .map(Commit::summaryPiece)
                .filter(piece -> piece.hasRemaining() && piece.get(piece.position()) == kind.ordinal())
                .count();
    }

    int handoffs() {
        return handoffs;
    }

    int cellMoves() {
        return cellMoves;
    }

    /** Differs between two runs unless they committed the same bytes in the same order. */
    long digest() {
        return digest;
    }

    private void checkLineage(Lineage lineage) {
        for (int entry = 0; entry < lineage.size(); entry++) {
            var id = new ObservationId(lineage.sensor(entry), lineage.seq(entry));
            require(applied.add(id) || mayBeListedAgain.remove(id), Promise.EXACTLY_ONCE, "%s was applied twice", id);
        }
    }

    /** A track that circled between shards would do so with every commit. Cells that move to and fro account for a few. */
    private void checkSettles(long id, long logTime) {
        Deque<Long> times = recentHandoffs.computeIfAbsent(id, _ -> new ArrayDeque<>());
        times.removeIf(time -> Math.abs(logTime - time) > 5_000);
        times.add(logTime);
        require(times.size() <= 12, Promise.SETTLES, "track %x circles between shards", id);
    }

    private void checkTracks(Commit commit) {
        TrackRows rows = commit.tracks();
        for (int row = 0; row < rows.size(); row++) {
            long id = rows.id(row);
            int known = tracks.rowOf(id);
            require(
                    known == TrackTable.ABSENT
                            || (rows.version(row) > tracks.rows().version(known)
                                    && ((mayEndAgain.remove(id)
                                                    && rows.status(row).isFinal())
                                            || !tracks.rows().status(known).isFinal())),
                    Promise.VERSIONS_RISE,
                    "track %x has version %d after a later or final one",
                    id,
                    rows.version(row));
            checkOwner(commit, id);
            if (known != TrackTable.ABSENT
                    && (((rows.latE7(row) ^ tracks.rows().latE7(known))
                                            | (rows.lonE7(row) ^ tracks.rows().lonE7(known)))
                                    & -Officer.SQUARE_E7)
                            != 0) {
                lastVersionInNewSquare.put(id, rows.version(row));
            }
            tracks.put(rows, row);
            if (rows.status(row) != Status.LIVE) {
                lastVersionNotLive.put(id, rows.version(row));
            }
            if (rows.isOnScreen(row)) {
                everShown.add(id);
            }
        }
        for (long id : commit.released()) {
            if (commit.ledger().transfers().isEmpty() && !mayEndAgain.isEmpty()) {
                // A rewound shard gives up a track that is with another.
                continue;
            }
            checkOwner(commit, id);
            owners.remove(id);
            everReleased.add(id);
            checkSettles(id, commit.logTime());
            inTransit.put(id, new Release(commit.shard(), commit.position().sequence()));
        }
    }

    private void checkOwner(Commit commit, long id) {
        Release release = inTransit.remove(id);
        if (release != null) {
            handoffs++;
            require(
                    release.shard() != commit.shard()
                            && commit.dependencies().get(release.shard()) >= release.sequence(),
                    Promise.VERSIONS_RISE,
                    "shard %d has track %x without depending on its release",
                    commit.shard(),
                    id);
        }
        int owner = owners.computeIfAbsent(id, _ -> commit.shard());
        require(owner == commit.shard(), Promise.ONE_OWNER, "shard %d used track %x of %d", commit.shard(), id, owner);
    }

    private void noteLedger(int shard, Ledger ledger) {
        savedIds.addAll(ledger.savedIds());
        if (ledger.ownership() != null) {
            ownership.set(shard, ledger.ownership());
        }
        for (Transfer transfer : ledger.transfers()) {
            if (Cargo.decode(transfer.cargo()) instanceof Cargo.Cell release) {
                cells = cells.assign(release.cells(), transfer.toShard());
                cellMoves++;
            }
        }
    }
}
