package harborwatch.control.topology;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.Collection;
import java.util.List;

/** Lists of small numbers, such as nodes: a count, then the items. */
public final class Lists {
    private Lists() {}

    public static void writeInts(ByteWriter out, Collection<Integer> values) {
        out.putList(values, (value, _) -> out.putVarint(value));
    }

    public static List<Integer> readInts(ByteReader in) {
        return in.getList(ByteReader::getVarintAsInt);
    }
}
