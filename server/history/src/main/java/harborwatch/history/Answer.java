package harborwatch.history;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * One shard's answer to a {@link Question}.
 *
 * @param oldest the start of what the shard retains
 * @param coveredTo the last time that the answer covers: less than was asked if it was cut short
 */
record Answer(
        long oldest, long logTime, long coveredTo, List<Chunk> chunks, LongList merged, List<Contribution> sensors) {
    private static final int VERSION = 1;

    ByteBuffer encode() {
        var out = new ByteWriter()
                .putByte(VERSION)
                .putLong(oldest)
                .putLong(logTime)
                .putLong(coveredTo);
        Chunk.write(out, chunks);
        out.putVarint(merged.size())
                .putLongs(merged.toLongArray(), merged.size())
                .putVarint(sensors.size());
        sensors.forEach(
                each -> out.putString(each.sensor()).putVarint(each.reports()).putLong(each.last()));
        return out.view();
    }

    static Answer decode(ByteBuffer bytes) {
        var in = new ByteReader(bytes).expectVersion("an answer about history", VERSION);
        var answer = new Answer(
                in.getLong(),
                in.getLong(),
                in.getLong(),
                Chunk.read(in, id -> true),
                new LongArrayList(),
                new ArrayList<>());
        for (int left = in.getCount(); left > 0; left--) {
            answer.merged.add(in.getLong());
        }
        for (int left = in.getCount(); left > 0; left--) {
            answer.sensors.add(new Contribution(in.getString(), in.getVarintAsInt(), in.getLong()));
        }
        return answer;
    }
}
