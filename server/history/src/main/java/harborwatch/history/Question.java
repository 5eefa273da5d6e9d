package harborwatch.history;

import harborwatch.model.Bbox;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.stream.LongStream;

/** What is asked of each shard. Times run from {@code from} to {@code to}, both included. */
sealed interface Question {
    /** Each track's newest chunks that touch the span, and the tracks merged into it since {@code from}. */
    record Tracks(long[] ids, long from, long to, int chunksEach) implements Question {}

    /** The points in a box, one a step for each track, in whole minutes until there are about {@code points}. */
    record Area(Bbox box, long from, long to, long stepMs, int points) implements Question {}

    default void write(ByteWriter out) {
        switch (this) {
            case Tracks tracks -> {
                out.putByte(0).putVarint(tracks.ids.length).putLongs(tracks.ids, tracks.ids.length);
                out.putLong(tracks.from).putLong(tracks.to).putVarint(tracks.chunksEach);
            }
            case Area area -> {
                area.box.write(out.putByte(1));
                out.putLong(area.from).putLong(area.to).putLong(area.stepMs).putVarint(area.points);
            }
        }
    }

    static Question read(ByteReader in) {
        return in.getByte() == 0
                ? new Tracks(
                        LongStream.generate(in::getLong).limit(in.getCount()).toArray(),
                        in.getLong(),
                        in.getLong(),
                        in.getVarintAsInt())
                : new Area(Bbox.read(in), in.getLong(), in.getLong(), in.getLong(), in.getVarintAsInt());
    }
}
