package harborwatch.picture.alerts;

import harborwatch.model.alert.Alert;
import harborwatch.picture.follow.Barriers;
import harborwatch.picture.follow.Loop;
import harborwatch.picture.port.PictureException;
import harborwatch.picture.port.PictureException.Reason;
import harborwatch.picture.port.Subscriber;
import harborwatch.stream.commit.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * One subscriber's stream of alerts. A version waits for nothing but the one before it, which another shard may have
 * published. If that shard is missing, it goes ahead, and the next cursor line says that the older one is left out.
 */
final class AlertStream {
    private static final long MOST_UNSENT_BYTES = 1 << 20;
    private static final long CURSOR_INTERVAL_MS = 250;
    /** How long the first line waits to learn whether the cursor can be served, which only a status can tell. */
    private static final long PROBE_MS = 1_000;

    /** For so long, a replica that is away and may reach back to a cursor is waited for. */
    private static final long CURSOR_LIFE_MS = 5 * 60_000;

    private final Loop loop;
    private final AlertCursor cursor;
    private final AlertLines lines;
    private final Subscriber subscriber;
    private final Barriers barriers;
    private final long cameAtAwakeMs;
    private final List<ChangeReader> readers = new ArrayList<>();

    private final Set<Long> skipped = new TreeSet<>();
    private final Unlisted unlisted;
    private Map<Long, Long> floorsToDrop = Map.of();
    private Barriers afterFloors;
    private boolean hasSent;
    private long cursorDueAtMs;

    AlertStream(Loop loop, AlertCursor after, AlertLines lines, Subscriber subscriber) {
        this.loop = loop;
        cursor = after;
        this.lines = lines;
        this.subscriber = subscriber;
        barriers = new Barriers(loop);
        afterFloors = barriers;
        unlisted = new Unlisted(loop, cursor);
        cameAtAwakeMs = loop.awakeMs();
    }

    /** Sends what is due. Returns true when the stream is over. */
    boolean poll(List<ShardAlerts> shards) {
        try {
            if (!subscriber.isClosed() && subscriber.unsentBytes() < MOST_UNSENT_BYTES) {
                shards.stream().skip(readers.size()).forEach(copy -> readers.add(new ChangeReader(loop, copy)));
                advance(shards);
            }
            return subscriber.isClosed();
        } catch (PictureException e) {
            subscriber.end(e);
            return true;
        }
    }

    private void advance(List<ShardAlerts> shards) {
        long waitedMs = loop.awakeMs() - cameAtAwakeMs;
        boolean isAlone = readers.stream().allMatch(reader -> reader.copy.isMissing());
        if (isAlone && (hasSent || waitedMs > PROBE_MS)) {
            throw PictureException.cutOff();
        }
        boolean goesOn = true;
        for (ChangeReader reader : readers) {
            goesOn &= check(reader);
        }
        if (!hasSent && (isAlone || (!goesOn && waitedMs <= PROBE_MS))) {
            return;
        }
        if (!hasSent) {
            send(new ArrayList<>());
        }
        var pieces = new ArrayList<byte[]>();
        readers.forEach(reader -> read(reader, pieces));
        for (Alert lacking : unlisted.poll(shards)) {
            pieces.add(lines.alert(lacking));
            if (lacking.previous() != null) {
                skipped.add(lacking.id());
            }
        }
        dropFloors();
        if (!pieces.isEmpty() || loop.nowMs() >= cursorDueAtMs) {
            send(pieces);
        }
    }

    /** True once the shard is known to go on from the cursor. Throws if it never will. */
    private boolean check(ChangeReader reader) {
        int shard = reader.copy.shard;
        LogPosition place = cursor.position(shard);
        if (place == null) {
            return true;
        }
        reader.next(place);
        boolean isOld = loop.context().wallTimeMs().getAsLong() - cursor.timeMs > CURSOR_LIFE_MS;
        boolean isBeyond = !reader.goesOn()
                && !reader.copy.reaches(place.sequence())
                && place.sequence() > barriers.sequence(shard);
        if (isBeyond || reader.isGone(isOld)) {
            throw new PictureException(
                    Reason.GONE,
                    "the log of shard %d does not go on from the cursor; read the list of alerts again"
                            .formatted(shard));
        }
        return reader.goesOn();
    }

    private void read(ChangeReader reader, List<byte[]> pieces) {
        int shard = reader.copy.shard;
        LogPosition place = cursor.position(shard);
        if (place == null) {
            return;
        }
        Stretch stretch = reader.next(place);
        for (Change change : stretch.changes()) {
            if (change.position().sequence() > place.sequence()) {
                List<Alert> published = change.published(shard);
                if (!published.stream().allMatch(alert -> mayGo(shard, alert))) {
                    return;
                }
                for (Alert alert : published) {
                    if (!cursor.isOutdated(alert)) {
                        give(alert, isInTurn(shard, alert), pieces);
                    }
                }
                cursor.moveTo(shard, change.position());
                unlisted.count(change, published);
            }
        }
        cursor.moveTo(shard, stretch.end());
    }

    private boolean isInTurn(int shard, Alert alert) {
        Alert.Origin before = alert.previous();
        return before == null || before.shard() == shard || cursor.covers(before.shard(), before.sequence());
    }

    private boolean mayGo(int shard, Alert alert) {
        if (isInTurn(shard, alert)) {
            return true;
        }
        Alert.Origin before = Objects.requireNonNull(alert.previous());
        return cursor.position(before.shard()) == null
                || (before.shard() < readers.size()
                        && readers.get(before.shard()).neverGetsTo(before.sequence()));
    }

    /** Once the stream has passed all that was committed when a floor was set, nothing older is left to come. */
    private void dropFloors() {
        if (floorsToDrop.isEmpty()) {
            floorsToDrop = Map.copyOf(cursor.floors);
            afterFloors = new Barriers(loop);
            return;
        }
        boolean isPast = true;
        for (int shard = 0; shard < readers.size(); shard++) {
            isPast &= cursor.covers(shard, afterFloors.sequence(shard));
        }
        if (isPast) {
            floorsToDrop.forEach(cursor.floors::remove);
            floorsToDrop = Map.of();
        }
    }

    private void give(Alert alert, boolean isInTurn, List<byte[]> pieces) {
        if (!isInTurn) {
            cursor.onGivenEarly(alert);
        }
        // A list that lacked a shard may have lacked this alert.
        if (!isInTurn || (alert.previous() != null && !cursor.isComplete())) {
            skipped.add(alert.id());
        }
        pieces.add(lines.alert(alert));
    }

    private void send(List<byte[]> pieces) {
        List<Integer> missing = readers.stream()
                .filter(reader -> cursor.position(reader.copy.shard) == null || reader.isMissing())
                .map(reader -> reader.copy.shard)
                .toList();
        if (readers.stream().noneMatch(ChangeReader::isFetching)) {
            cursor.timeMs = loop.context().wallTimeMs().getAsLong();
        }
        pieces.add(lines.cursor(cursor.text(), missing, skipped));
        skipped.clear();
        subscriber.send(pieces);
        hasSent = true;
        cursorDueAtMs = loop.nowMs() + CURSOR_INTERVAL_MS;
    }
}
