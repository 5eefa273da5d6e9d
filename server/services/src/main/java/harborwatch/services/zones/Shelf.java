package harborwatch.services.zones;

import com.google.common.primitives.Bytes;
import harborwatch.alerts.rules.Order;
import harborwatch.alerts.rules.Order.Zone;
import harborwatch.alerts.rules.Rule;
import harborwatch.alerts.rules.ZoneHistory;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.FormatException;
import harborwatch.model.ObservationRules;
import harborwatch.services.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import java.util.zip.DeflaterInputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The kinds of standing order. All are in one table of the registry, each as the JSON that was put, deflated and in base 64.
 * More may follow the deflated bytes of a zone: a key for each of its rules, and then its {@link ZoneHistory}, which 0.13.0 passes
 * over as further keys. Last comes a {@linkplain #stamped stamp}.
 */
public enum Shelf {
    ZONES("zone/"),
    WATCH_LISTS("list/");

    private static final String STAMP = "+stamped";
    private static final int STAMP_CHARS = STAMP.length() + 8;
    /** Stamping turns the padding of base 64 into bytes. */
    private static final int MOST_PADDING = 2;

    private final String prefix;

    Shelf(String prefix) {
        this.prefix = prefix;
    }

    public String keyOf(String id) {
        if (!id.matches("[^\\p{Cntrl}/]{1,128}")) {
            throw new FormatException("an id has 1 to 128 characters, and no slash");
        }
        return prefix + id;
    }

    String idOf(String key) {
        return key.substring(prefix.length());
    }

    public boolean has(String key) {
        return key.startsWith(prefix);
    }

    /** It must be one that the registry can keep, and a path can name. */
    public static void checkNew(String id) {
        ObservationRules.checkText("an id", id);
        if (id.equals(".") || id.equals("..")) {
            throw new FormatException("an id cannot be one dot or two");
        }
    }

    /**
     * The value to store. It throws unless the order is valid.
     *
     * @param former the value that it replaces
     */
    public String pack(String id, JsonNode json, @Nullable String former, long nowMs) {
        JsonNode before = former == null ? Json.MAPPER.missingNode() : Json.MAPPER.readTree(jsonOf(former));
        byte[] ending = {};
        if (this == WATCH_LISTS) {
            OrderJson.checkWatchList(id, json, before);
        } else {
            Zone zone = OrderJson.zone(id, json, before);
            Zone replaced = former == null ? null : readable(id, before, former);
            List<Long> keys = replaced == null ? keysOf(zone) : RuleKeys.after(before, keysOf(replaced), id, json);
            ZoneHistory history = ZoneHistory.of(zone, replaced, nowMs);
            if (!history.isEmpty() || !keys.equals(keysOf(zone))) {
                ending = endingOf(keys, history);
            }
        }
        byte[] text = Json.MAPPER.writeValueAsBytes(((ObjectNode) json).put("id", id));
        byte[] deflated = readAll(new DeflaterInputStream(new ByteArrayInputStream(text)));
        return Base64.getEncoder().encodeToString(Bytes.concat(deflated, ending));
    }

    /** The same in less room, and stamped anew. */
    static String withoutFormerShapes(String key, String value) {
        if (!(orderOf(key, value) instanceof Zone zone)
                || zone.history().formerShapes().isEmpty()) {
            return value;
        }
        byte[] bytes = Base64.getDecoder().decode(unstamped(value));
        byte[] deflated = Arrays.copyOf(bytes, deflatedLength(bytes));
        byte[] ending = endingOf(keysOf(zone), zone.history().withoutShapes());
        return stamped(Base64.getEncoder().encodeToString(Bytes.concat(deflated, ending)));
    }

    /** Makes each put's value unlike the last, so that a backup sees that an order was put again. The result is still base 64. */
    public static String stamped(String value) {
        return value.replace('=', 'A')
                + STAMP
                + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt());
    }

    public static String unstamped(String value) {
        int end = value.length() - STAMP_CHARS;
        return value.startsWith(STAMP, end) ? value.substring(0, end) : value;
    }

    public static byte[] jsonOf(String value) {
        return readAll(new InflaterInputStream(
                new ByteArrayInputStream(Base64.getDecoder().decode(value))));
    }

    public static Order orderOf(String key, String value) {
        Shelf shelf = ZONES.has(key) ? ZONES : WATCH_LISTS;
        String id = shelf.idOf(key);
        JsonNode json = Json.MAPPER.readTree(jsonOf(value));
        return shelf == ZONES ? zoneOf(id, json, value) : OrderJson.storedWatchList(id, json);
    }

    private static Zone zoneOf(String id, JsonNode json, String value) {
        byte[] bytes = Base64.getDecoder().decode(unstamped(value));
        var ending = new ByteReader(Arrays.copyOfRange(bytes, deflatedLength(bytes), bytes.length));
        List<Long> keys = RuleKeys.of(id, json);
        if (ending.remaining() >= Long.BYTES) {
            keys = Stream.generate(ending::getLong).limit(keys.size()).toList();
        }
        Zone zone = OrderJson.storedZone(id, json, keys);
        return ending.remaining() > MOST_PADDING ? zone.with(ZoneHistory.read(ending)) : zone;
    }

    /** A row that cannot be read must not bar the put that mends it. */
    private static @Nullable Zone readable(String id, JsonNode json, String value) {
        try {
            return zoneOf(id, json, value);
        } catch (FormatException _) {
            return null;
        }
    }

    private static List<Long> keysOf(Zone zone) {
        return zone.rules().stream().map(Rule::key).toList();
    }

    private static byte[] endingOf(List<Long> keys, ZoneHistory history) {
        var out = new ByteWriter();
        keys.forEach(out::putLong);
        if (!history.isEmpty()) {
            history.write(out);
        }
        return out.toBytes();
    }

    private static int deflatedLength(byte[] bytes) {
        try (var inflater = new Inflater()) {
            var _ = readAll(new InflaterInputStream(new ByteArrayInputStream(bytes), inflater));
            return (int) inflater.getBytesRead();
        }
    }

    private static byte[] readAll(InputStream in) {
        try (in) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
