package harborwatch.history;

import harborwatch.history.gaps.Gaps;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One shard's answer to a {@link Question}.
 *
 * @param oldest the start of what the shard retains
 * @param droppedBefore it may have dropped updates from before this time
 * @param holes what it lacks since it was restored from a backup
 * @param coveredTo the last time that the answer covers: less than was asked if it was cut short
 * @param presences by track, for a playback
 * @param newestRestored as {@link ShardHistory#newestUndatedTime}, or 0 if it is not needed
 */
record Answer(
        long oldest,
        long droppedBefore,
        Gaps holes,
        long logTime,
        long coveredTo,
        List<Chunk> chunks,
        LongList merged,
        Map<Long, Presence> presences,
        long newestRestored) {
    private static final int VERSION = 3;

    ByteBuffer encode() {
        var out = new ByteWriter().putByte(VERSION).putLong(oldest).putLong(droppedBefore);
        holes.write(out);
        out.putLong(logTime).putLong(coveredTo);
        Chunk.write(out, chunks);
        out.putLong(newestRestored).putVarint(presences.size());
        presences.forEach((id, presence) -> presence.write(out.putLong(id)));
        out.putVarint(merged.size()).putLongs(merged.toLongArray(), merged.size());
        return out.view();
    }

    static Answer decode(ByteBuffer bytes) {
        var in = new ByteReader(bytes).expectVersion("an answer about history", VERSION);
        var answer = new Answer(
                in.getLong(),
                in.getLong(),
                Gaps.read(in),
                in.getLong(),
                in.getLong(),
                Chunk.read(in, id -> true),
                new LongArrayList(),
                new HashMap<>(),
                in.getLong());
        for (int left = in.getCount(); left > 0; left--) {
            answer.presences.put(in.getLong(), Presence.read(in));
        }
        answer.merged.addAll(LongList.of(in.getLongArray()));
        return answer;
    }
}
