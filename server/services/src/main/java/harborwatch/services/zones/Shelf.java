package harborwatch.services.zones;

import com.google.common.primitives.Bytes;
import harborwatch.alerts.rules.Order;
import harborwatch.alerts.rules.Rule;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.FormatException;
import harborwatch.model.ObservationRules;
import harborwatch.services.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.DeflaterInputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The kinds of standing order. All are in one table of the registry, each as the JSON that was put, deflated and in base 64.
 * More follows the deflated bytes, where earlier releases pass over it: the keys that a zone's rules have kept, if any,
 * and a {@linkplain #stamped stamp}.
 */
public enum Shelf {
    ZONES("zone/"),
    WATCH_LISTS("list/");

    private static final String STAMP = "+stamped";
    private static final int STAMP_CHARS = STAMP.length() + 8;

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
    public String pack(String id, JsonNode json, @Nullable String former, boolean mayKeepKeys) {
        JsonNode before = former == null ? Json.MAPPER.missingNode() : Json.MAPPER.readTree(jsonOf(former));
        var keys = new ByteWriter();
        if (this == WATCH_LISTS) {
            OrderJson.checkWatchList(id, json, before);
        } else {
            List<Long> fresh = OrderJson.zone(id, json, before).rules().stream()
                    .map(Rule::key)
                    .toList();
            if (former != null && mayKeepKeys) {
                List<Long> kept = RuleKeys.after(before, ruleKeysOf(id, before, former), id, json);
                if (!kept.equals(fresh)) {
                    kept.forEach(keys::putLong);
                }
            }
        }
        byte[] text = Json.MAPPER.writeValueAsBytes(((ObjectNode) json).put("id", id));
        byte[] deflated = readAll(new DeflaterInputStream(new ByteArrayInputStream(text)));
        return Base64.getEncoder().encodeToString(Bytes.concat(deflated, keys.toBytes()));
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
        String id = key.substring(shelf.prefix.length());
        JsonNode json = Json.MAPPER.readTree(jsonOf(value));
        return shelf == ZONES
                ? OrderJson.storedZone(id, json, ruleKeysOf(id, json, value))
                : OrderJson.storedWatchList(id, json);
    }

    private static List<Long> ruleKeysOf(String id, JsonNode json, String value) {
        byte[] bytes = Base64.getDecoder().decode(unstamped(value));
        var kept = new ArrayList<Long>();
        try (var inflater = new Inflater()) {
            var _ = readAll(new InflaterInputStream(new ByteArrayInputStream(bytes), inflater));
            var rest = new ByteReader(Arrays.copyOfRange(bytes, (int) inflater.getBytesRead(), bytes.length));
            while (rest.remaining() >= Long.BYTES) {
                kept.add(rest.getLong());
            }
        }
        return kept.isEmpty() ? RuleKeys.of(id, json) : kept;
    }

    private static byte[] readAll(InputStream in) {
        try (in) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
