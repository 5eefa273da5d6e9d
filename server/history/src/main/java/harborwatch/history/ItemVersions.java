package harborwatch.history;

import harborwatch.history.observations.SegmentCopy;
import harborwatch.model.ByteReader;
import harborwatch.model.Revisions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Compares two versions of a segment or a minute in a backup. The later can hold less, if its shard has lost records. */
public final class ItemVersions {
    private ItemVersions() {}

    /** Each is given as its parts. */
    public static boolean holdsAll(BackupItem item, List<byte[]> later, List<byte[]> earlier) {
        if (item.kind().equals(BackupItem.OBSERVATIONS)) {
            return SegmentCopy.read(open(later.getFirst())).beginsWith(SegmentCopy.read(open(earlier.getFirst())));
        }
        Map<Long, Long> versions = new HashMap<>();
        Map<Long, NavigableSet<Long>> times = new HashMap<>();
        for (Chunk chunk : chunksOf(later)) {
            versions.merge(chunk.id(), chunk.version(), Math::max);
            NavigableSet<Long> ofTrack = times.computeIfAbsent(chunk.id(), _ -> new TreeSet<>());
            chunk.points().forEach(point -> ofTrack.add(point.time()));
            // A track that goes on in the next minute has no point for its last position in this one.
            ofTrack.add(chunk.last().time(0));
        }
        return chunksOf(earlier).stream()
                .allMatch(chunk -> versions.getOrDefault(chunk.id(), -1L) >= chunk.version()
                        && hasPointsOf(chunk, times.getOrDefault(chunk.id(), new TreeSet<>())));
    }

    /** A late report moves a point a little. The last is only the newest position, which a later one replaces. */
    private static boolean hasPointsOf(Chunk earlier, NavigableSet<Long> times) {
        return earlier.points().stream().allMatch(point -> {
            Long next = times.ceiling(point.time() - Revisions.REACH_MS);
            return next != null
                    && (next <= point.time() + Revisions.REACH_MS
                            || point.equals(earlier.points().getLast()));
        });
    }

    private static List<Chunk> chunksOf(List<byte[]> parts) {
        return parts.stream()
                .flatMap(part -> Chunk.read(open(part), _ -> true).stream())
                .toList();
    }

    static ByteReader open(byte[] part) {
        return new ByteReader(part).expectVersion("a part of a backup", ShardBackup.VERSION);
    }
}
