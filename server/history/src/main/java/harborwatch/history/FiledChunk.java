package harborwatch.history;

import harborwatch.history.gaps.Period;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/** A chunk as the archive has it: still encoded, after what picks it out. A block of trails is a series of these. */
record FiledChunk(long track, long minute, long generation, byte[] encoded) {
    static FiledChunk of(Chunk chunk, long minute, long generation) {
        return new FiledChunk(
                chunk.id(), minute, generation, ByteWriter.bytesOf(out -> Chunk.write(out, List.of(chunk))));
    }

    Chunk decode() {
        return Chunk.read(new ByteReader(encoded), _ -> true).getFirst();
    }

    /** One block stands for the whole generation. */
    long block() {
        return MinuteWriter.firstBlockOf(generation);
    }

    void write(ByteWriter out) {
        out.putLong(track).putVarint(minute).putVarint(generation).putBlob(encoded);
    }

    static List<FiledChunk> read(ByteBuffer block, Period span, LongPredicate tracks) {
        var chunks = new ArrayList<FiledChunk>();
        for (var in = new ByteReader(block); in.remaining() > 0; ) {
            long track = in.getLong();
            long minute = in.getVarint();
            long generation = in.getVarint();
            if (span.contains(minute * Minute.LENGTH_MS) && tracks.test(track)) {
                chunks.add(new FiledChunk(track, minute, generation, in.getBlob()));
            } else {
                in.take(in.getCount());
            }
        }
        return chunks;
    }
}
