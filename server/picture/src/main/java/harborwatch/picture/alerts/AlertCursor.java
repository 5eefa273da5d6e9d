package harborwatch.picture.alerts;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.alert.Alert;
import harborwatch.picture.updates.CursorText;
import harborwatch.picture.updates.PlaceCodec;
import harborwatch.stream.commit.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A place in the stream of alerts: a position in each shard's log. It moves with its stream. */
public final class AlertCursor {
    /** Apart from the versions of the update stream's cursors, so that neither passes for the other. */
    private static final int VERSION = 65;

    /** The one that is written. */
    private static final int SHORT_VERSION = 66;

    /** By shard. Null for one that was missing when the stream began. A shard beyond the end was added later. */
    private final List<@Nullable LogPosition> positions = new ArrayList<>();

    /** By alert, a version that the client got ahead of its turn. None up to that may follow. */
    final Map<Long, Long> floors = new TreeMap<>();

    /** By alert, the count that {@link Unlisted} keeps. */
    final Map<Long, Integer> moves = new TreeMap<>();

    /** While some shards are still missing, the sequences after which the others of them have joined. */
    private final Map<Integer, Long> joins = new TreeMap<>();

    /** When the stream began, and about when it was at this place. */
    final long beganMs;

    long timeMs;

    AlertCursor(long beganMs) {
        this.beganMs = beganMs;
        timeMs = beganMs;
    }

    @Nullable
    LogPosition position(int shard) {
        return shard < positions.size() ? positions.get(shard) : LogPosition.START;
    }

    void moveTo(int shard, @Nullable LogPosition position) {
        while (positions.size() <= shard) {
            positions.add(LogPosition.START);
        }
        positions.set(shard, position);
    }

    boolean hasMissing() {
        return positions.contains(null);
    }

    void join(int shard, LogPosition position) {
        moveTo(shard, position);
        joins.put(shard, position.sequence());
        if (!hasMissing()) {
            joins.clear();
        }
    }

    /** False for a commit of a missing shard, or from before one joined. */
    boolean follows(Alert.Origin origin) {
        return position(origin.shard()) != null && origin.sequence() > joins.getOrDefault(origin.shard(), 0L);
    }

    /** The client has been given all that its list lacked. */
    boolean isComplete() {
        return moves.isEmpty() && !hasMissing();
    }

    /** In the shards that both have a place in. */
    boolean coversAllOf(AlertCursor other) {
        return IntStream.range(0, other.positions.size()).allMatch(shard -> {
            LogPosition theirs = other.position(shard);
            return theirs == null || position(shard) == null || covers(shard, theirs.sequence());
        });
    }

    boolean covers(int shard, long sequence) {
        LogPosition position = position(shard);
        return position != null && position.sequence() >= sequence;
    }

    void onGivenEarly(Alert alert) {
        floors.merge(alert.id(), alert.version(), Math::max);
    }

    boolean isOutdated(Alert alert) {
        return floors.getOrDefault(alert.id(), 0L) >= alert.version();
    }

    /** Safe in a URL as it is. */
    public String text() {
        var places = new PlaceCodec(true);
        var out = new ByteWriter().putByte(SHORT_VERSION).putVarint(beganMs).putSignedVarint(timeMs - beganMs);
        out.putVarint(positions.size());
        for (LogPosition position : positions) {
            out.putByte(position == null ? 0 : 1);
            if (position != null) {
                places.write(out, position);
            }
        }
        out.putVarint(floors.size());
        floors.forEach((alert, version) -> out.putVarint(alert).putVarint(version));
        if (!isComplete()) {
            out.putVarint(joins.size());
            joins.forEach((shard, sequence) -> out.putVarint(shard).putVarint(sequence));
            moves.forEach((alert, count) -> out.putVarint(alert).putSignedVarint(count));
        }
        return CursorText.of(out);
    }

    /** Throws {@link harborwatch.model.FormatException} for any text but a cursor's. */
    public static AlertCursor parse(String text) {
        ByteReader in = CursorText.content(text);
        int version = in.getByte();
        if (version != VERSION && version != SHORT_VERSION) {
            throw CursorText.notACursor();
        }
        var places = new PlaceCodec(version == SHORT_VERSION);
        var cursor = new AlertCursor(in.getVarint());
        cursor.timeMs += in.getSignedVarint();
        for (int left = in.getCount(); left > 0; left--) {
            cursor.positions.add(in.getByte() == 0 ? null : places.read(in));
        }
        for (int left = in.getCount(); left > 0; left--) {
            cursor.floors.put(in.getVarint(), in.getVarint());
        }
        for (int left = in.remaining() > 0 ? in.getCount() : 0; left > 0; left--) {
            cursor.joins.put(in.getVarintAsInt(), in.getVarint());
        }
        while (in.remaining() > 0) {
            cursor.moves.put(in.getVarint(), (int) in.getSignedVarint());
        }
        return cursor;
    }
}
