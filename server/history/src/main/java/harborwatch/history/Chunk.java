package harborwatch.history;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.TrackRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * A stretch of one track's past.
 *
 * @param last one row: the newest update of that stretch, which {@code shard} committed in {@code epoch}
 * @param points oldest first
 */
public record Chunk(int shard, long epoch, TrackRows last, List<Point> points) {
    public long id() {
        return last.id(0);
    }

    long version() {
        return last.version(0);
    }

    Chunk withPoints(List<Point> others) {
        return new Chunk(shard, epoch, last, others);
    }

    /** Each chunk follows its id and length, so that a reader can skip it. */
    static void write(ByteWriter out, List<Chunk> chunks) {
        var body = new ByteWriter();
        out.putVarint(chunks.size());
        for (Chunk chunk : chunks) {
            body.clear();
            chunk.last.write(body.putVarint(chunk.shard).putVarint(chunk.epoch));
            Point.write(body, chunk.points);
            out.putLong(chunk.id()).putVarint(body.size()).putBytes(body.view().array(), body.size());
        }
    }

    static List<Chunk> read(ByteReader in, LongPredicate wanted) {
        var chunks = new ArrayList<Chunk>();
        for (int left = in.getCount(); left > 0; left--) {
            long id = in.getLong();
            int length = in.getCount();
            if (wanted.test(id)) {
                chunks.add(new Chunk(in.getVarintAsInt(), in.getVarint(), TrackRows.read(in), Point.read(in)));
            } else {
                in.take(length);
            }
        }
        return chunks;
    }
}
