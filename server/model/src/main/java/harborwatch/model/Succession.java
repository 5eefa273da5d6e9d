package harborwatch.model;

import java.util.ArrayList;
import java.util.List;

/** The object of one track id goes on under another. A merged track's row says that by itself. */
public record Succession(long from, long to) {
    public static void write(ByteWriter out, List<Succession> all) {
        all.forEach(one -> out.putVarint(one.from).putVarint(one.to));
    }

    /** Takes the rest of the input. */
    public static List<Succession> read(ByteReader in) {
        var all = new ArrayList<Succession>();
        while (in.remaining() > 0) {
            all.add(new Succession(in.getVarint(), in.getVarint()));
        }
        return all;
    }
}
