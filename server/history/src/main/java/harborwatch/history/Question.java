package harborwatch.history;

import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.Bbox;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.SearchText;
import harborwatch.model.SearchText.Match;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What is asked of each shard. Times run from {@code from} to {@code to}, both included. */
sealed interface Question {
    /**
     * Each track's newest chunks that touch the span. If all of them are asked for, then also the tracks merged into it
     * since {@code from}.
     */
    record Tracks(long[] ids, long from, long to, int chunksEach) implements Question {
        /** All of its chunks, but not the tracks merged into it. */
        static final int ALL_OWN = Integer.MAX_VALUE - 1;
    }

    /**
     * The points in a box, one a step for each track, in whole minutes until there are about {@code points}. Each track
     * also has its nearest point on either side of the span.
     *
     * @param identities if there are any, only the points that have one of them
     * @param followed tracks whose updates are wanted from as far back as those of a track in distress
     */
    record Area(Bbox box, List<String> identities, long from, long to, long stepMs, int points, long[] followed)
            implements Question {
        Area during(long otherFrom, long otherTo) {
            return new Area(box, identities, otherFrom, otherTo, stepMs, points, followed);
        }

        Area following(long[] ids) {
            return new Area(box, identities, from, to, stepMs, points, ids);
        }
    }

    /** A late update of each of the last tracks that had one of some identities. */
    record Identified(List<String> identities, int tracks) implements Question {}

    /**
     * A late update of each of the best tracks that match a text, of those that have left the screens.
     *
     * @param named how well the names of some identities match it
     */
    record Departed(String text, Map<String, Match> named, int tracks) implements Question {
        Match match(SearchText parsed, long track, @Nullable String identity) {
            return parsed.match(track, identity)
                    .or(identity == null ? Match.NONE : named.getOrDefault(identity, Match.NONE));
        }
    }

    /** The one question whose answer is an {@link harborwatch.history.observations.ObservationPage}. */
    record Observations(ObservationQuery query) implements Question {}

    /** These two are answered by {@link ShardBackup}. */
    record BackupItems() implements Question {}

    record BackupPart(BackupItem item, int part) implements Question {}

    /** True if it may read much, and so must not hold up the others. */
    default boolean isLong() {
        return this instanceof Area
                || this instanceof Departed
                || this instanceof BackupItems
                || this instanceof BackupPart
                || (this instanceof Observations(ObservationQuery query) && !query.isIndexed());
    }

    default void write(ByteWriter out) {
        switch (this) {
            case Tracks tracks -> {
                out.putByte(0).putLongArray(tracks.ids);
                out.putLong(tracks.from).putLong(tracks.to).putVarint(tracks.chunksEach);
            }
            case Observations observations -> observations.query.write(out.putByte(3));
            case BackupItems _ -> out.putByte(4);
            case BackupPart wanted -> {
                wanted.item.write(out.putByte(5));
                out.putVarint(wanted.part);
            }
            case Area area -> {
                area.box.write(out.putByte(1));
                writeTexts(out, area.identities);
                out.putLong(area.from).putLong(area.to).putLong(area.stepMs).putVarint(area.points);
                out.putLongArray(area.followed);
            }
            case Departed departed -> {
                out.putByte(6).putString(departed.text).putVarint(departed.named.size());
                departed.named.forEach(
                        (identity, match) -> out.putString(identity).putByte(match.ordinal()));
                out.putVarint(departed.tracks);
            }
            case Identified identified ->
                writeTexts(out.putByte(2), identified.identities).putVarint(identified.tracks);
        }
    }

    static Question read(ByteReader in) {
        return switch (in.getByte()) {
            case 0 -> new Tracks(in.getLongArray(), in.getLong(), in.getLong(), in.getVarintAsInt());
            case 1 ->
                new Area(
                        Bbox.read(in),
                        in.getList(ByteReader::getString),
                        in.getLong(),
                        in.getLong(),
                        in.getLong(),
                        in.getVarintAsInt(),
                        in.getLongArray());
            case 4 -> new BackupItems();
            case 5 -> new BackupPart(BackupItem.read(in), in.getVarintAsInt());
            case 3 -> new Observations(ObservationQuery.read(in));
            case 6 -> new Departed(in.getString(), readMatches(in), in.getVarintAsInt());
            default -> new Identified(in.getList(ByteReader::getString), in.getVarintAsInt());
        };
    }

    private static Map<String, Match> readMatches(ByteReader in) {
        var matches = new HashMap<String, Match>();
        for (int left = in.getCount(); left > 0; left--) {
            matches.put(in.getString(), Match.values()[in.getByte()]);
        }
        return matches;
    }

    private static ByteWriter writeTexts(ByteWriter out, List<String> texts) {
        return out.putList(texts, (text, _) -> out.putString(text));
    }
}
