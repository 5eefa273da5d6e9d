package harborwatch.control.topology;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Lists in the controller's formats: a count, then the items. */
public final class Lists {
    private Lists() {}

    public static <T> void write(ByteWriter out, Collection<T> items, BiConsumer<T, ByteWriter> writer) {
        out.putVarint(items.size());
        items.forEach(item -> writer.accept(item, out));
    }

    public static <T> List<T> read(ByteReader in, Function<ByteReader, T> reader) {
        var items = new ArrayList<T>();
        for (int left = in.getCount(); left > 0; left--) {
            items.add(reader.apply(in));
        }
        return List.copyOf(items);
    }

    public static void writeInts(ByteWriter out, Collection<Integer> values) {
        write(out, values, (value, _) -> out.putVarint(value));
    }

    public static List<Integer> readInts(ByteReader in) {
        return read(in, ByteReader::getVarintAsInt);
    }
}
