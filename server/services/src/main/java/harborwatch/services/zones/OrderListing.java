package harborwatch.services.zones;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterators;
import java.io.ByteArrayOutputStream;
import java.util.Collection;
import java.util.Iterator;

/** Stored orders as one JSON object. They are inflated only as fast as the client reads. */
public final class OrderListing implements Iterator<byte[]> {
    public static final String OF_ZONES = "{\"type\":\"FeatureCollection\",\"features\":[";

    private static final int PART_BYTES = 1 << 20;

    private final Iterator<String> values;
    private final String ending;
    private String lead;
    private boolean isOver;

    /** {@code opening} goes as far as the array's bracket. */
    public OrderListing(String opening, Collection<String> stored, int limit) {
        lead = opening;
        values = Iterators.limit(stored.iterator(), limit);
        ending = stored.size() > limit ? "],\"more\":true}" : "]}";
    }

    @Override
    public boolean hasNext() {
        return !isOver;
    }

    @Override
    public byte[] next() {
        var part = new ByteArrayOutputStream();
        do {
            part.writeBytes(lead.getBytes(UTF_8));
            part.writeBytes(values.hasNext() ? Shelf.jsonOf(values.next()) : new byte[0]);
            lead = ",";
        } while (values.hasNext() && part.size() < PART_BYTES);
        isOver = !values.hasNext();
        if (isOver) {
            part.writeBytes(ending.getBytes(UTF_8));
        }
        return part.toByteArray();
    }
}
