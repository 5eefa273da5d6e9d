package harborwatch.clustersim;

import static harborwatch.clustersim.Promise.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.model.Bbox;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.picture.view.TrackList;
import harborwatch.picture.view.ViewQuery;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Watches a view and asks for snapshots, on one node after another. Neither may be older than what was seen. */
final class Officer {
    static final int SQUARE_E7 = 1 << 20;

    private static final Pattern LINE = Pattern.compile("\\{\"track\":\"(\\w+)\",(?:\"gone\"|\"version\":(\\d+))");

    private final SimulatedCluster cluster;
    private final StreamClient otherClient;
    private final boolean isLocal;
    private final Map<Long, Long> everOnScreen = new HashMap<>();
    private final Map<Long, Long> inSnapshots = new HashMap<>();
    private Map<Long, Long> seenBeforeView = Map.of();
    private Map<Long, Long> onScreen = new HashMap<>();
    private @Nullable Connection connection;
    private Bbox box = Bbox.WORLD;
    private boolean restless = true;

    /** One who {@code isLocal} looks at a small area at a time, so nodes mirror only parts of the picture, and also looks tracks up. */
    Officer(SimulatedCluster cluster, StreamClient otherClient, boolean isLocal) {
        this.isLocal = isLocal;
        this.cluster = cluster;
        this.otherClient = otherClient;
        cluster.scheduler.every(100, this::stayConnected);
        cluster.scheduler.every(700, this::readSnapshot);
        if (isLocal) {
            cluster.scheduler.every(300, this::lookUpATrack);
        }
    }

    void settleDown() {
        restless = false;
    }

    /** The screen must show each live track that has not changed since {@code earlier}, and no other such track. */
    void checkScreen(TrackRows earlier) {
        for (int row = 0; row < earlier.size(); row++) {
            long id = earlier.id(row);
            if (cluster.record.version(id) == earlier.version(row)) {
                long expected =
                        earlier.status(row) == Status.LIVE && isIn(box, earlier, row) ? earlier.version(row) : -1;
                long shown = onScreen.getOrDefault(id, -1L);
                require(shown == expected, Promise.RECOVERS, "a view has track %x at %d, not %d", id, shown, expected);
            }
        }
    }

    private void stayConnected() {
        if (connection == null || connection.isClosed()) {
            cluster.anyHost().run(process -> {
                if (connection == null || connection.isClosed()) {
                    onScreen = new HashMap<>();
                    seenBeforeView = seenByAnyone();
                    connection = new Connection(cluster, this::readView);
                    box = isLocal ? anySquare() : Bbox.WORLD;
                    process.picture.subscribe(new ViewQuery(box, false, false), connection);
                }
            });
        } else if (restless) {
            connection.misbehave();
        }
    }

    private void readView(byte[] lines) {
        for (Matcher line = LINE.matcher(new String(lines, UTF_8)); line.find(); ) {
            long id = TrackRows.parseId(line.group(1));
            if (line.group(2) == null) {
                onScreen.remove(id);
                continue;
            }
            long version = Long.parseLong(line.group(2));
            Long shown = onScreen.put(id, version);
            require(
                    shown == null
                            ? version
                                    >= Math.max(seenBeforeView.getOrDefault(id, 0L), everOnScreen.getOrDefault(id, 0L))
                            : version > shown,
                    Promise.VERSIONS_RISE,
                    "a view showed track %x going back to %d",
                    id,
                    version);
            everOnScreen.put(id, version);
        }
    }

    private Map<Long, Long> seenByAnyone() {
        var seen = new HashMap<>(otherClient.versions);
        everOnScreen.forEach((id, version) -> seen.merge(id, version, Math::max));
        inSnapshots.forEach((id, version) -> seen.merge(id, version, Math::max));
        return seen;
    }

    private void readSnapshot() {
        Map<Long, Long> seen = seenByAnyone();
        TrackRows committed = cluster.record.tracks.rows().copy();
        Bbox read = box;
        cluster.anyHost().run(process -> {
            var _ = process.picture
                    .tracks(read, false)
                    .thenAccept(list -> cluster.scheduler.after(0, () -> checkSnapshot(read, list, seen, committed)));
        });
    }

    private void lookUpATrack() {
        TrackRows rows = cluster.record.tracks.rows();
        if (rows.size() == 0) {
            return;
        }
        int row = cluster.random.nextInt(rows.size());
        long id = rows.id(row);
        long version = rows.version(row);
        long seen = seenByAnyone().getOrDefault(id, 0L);
        cluster.anyHost().run(process -> {
            var _ = process.picture
                    .fate(id)
                    .thenAccept(fate -> cluster.scheduler.after(0, () -> {
                        TrackList own = fate.own();
                        boolean isRight = own.size() > 0
                                ? own.rows().version(0) >= seen
                                : !own.missingShards().isEmpty() || !cluster.record.isLiveSince(id, version);
                        require(isRight, Promise.FRESH_READS, "track %x was looked up, and was old or missing", id);
                    }));
        });
    }

    /** One of those by which nodes mirror the picture, with some track in it. */
    private Bbox anySquare() {
        TrackRows rows = cluster.record.tracks.rows();
        if (rows.size() == 0) {
            return new Bbox(0, 0, 1, 1);
        }
        int row = cluster.random.nextInt(rows.size());
        int west = rows.lonE7(row) & -SQUARE_E7;
        int south = rows.latE7(row) & -SQUARE_E7;
        return new Bbox(west, south, west + SQUARE_E7 - 1, south + SQUARE_E7 - 1);
    }

    private static boolean isIn(Bbox box, TrackRows rows, int row) {
        return box.contains(rows.latE7(row), rows.lonE7(row));
    }

    private void checkSnapshot(Bbox read, TrackList list, Map<Long, Long> seen, TrackRows committed) {
        var listed = new HashMap<Long, Long>();
        for (int row = 0; row < list.size(); row++) {
            long id = list.rows().id(row);
            long version = list.rows().version(row);
            require(listed.put(id, version) == null, Promise.FRESH_READS, "a snapshot lists track %x twice", id);
            require(version >= seen.getOrDefault(id, 0L), Promise.FRESH_READS, "a snapshot has an old track %x", id);
            inSnapshots.merge(id, version, Math::max);
        }
        for (int row = 0; row < committed.size(); row++) {
            long id = committed.id(row);
            boolean liveThroughout = cluster.record.isLiveSince(id, committed.version(row))
                    && isIn(read, committed, row)
                    && (!isLocal || cluster.record.hasKeptItsSquareSince(id, committed.version(row)));
            require(!liveThroughout || listed.containsKey(id), Promise.FRESH_READS, "a snapshot lacks track %x", id);
        }
    }
}
