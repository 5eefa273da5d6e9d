package harborwatch.history.archive;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Part of an {@link Index}: keys in order, each as often as it has values. */
record Page(long[] keys, long[] values) {
    LongStream valuesOf(LongSet wanted) {
        return IntStream.range(0, keys.length)
                .filter(at -> wanted.contains(keys[at]))
                .mapToLong(at -> values[at]);
    }

    /** It sorts the pairs, and leaves out repeats. */
    void write(ByteWriter out) {
        LongArrays.radixSort(keys, values);
        for (int at = 0; at < keys.length; at++) {
            if (at == 0 || keys[at] != keys[at - 1] || values[at] != values[at - 1]) {
                out.putVarint(keys[at] - (at == 0 ? 0 : keys[at - 1])).putVarint(values[at]);
            }
        }
    }

    static Page read(ByteReader in) {
        var keys = new LongArrayList();
        var values = new LongArrayList();
        for (long key = 0; in.remaining() > 0; values.add(in.getVarint())) {
            key += in.getVarint();
            keys.add(key);
        }
        return new Page(keys.toLongArray(), values.toLongArray());
    }
}
