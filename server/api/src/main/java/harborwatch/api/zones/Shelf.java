package harborwatch.api.zones;

import harborwatch.alerts.rules.Order;
import harborwatch.api.http.Replies;
import harborwatch.model.FormatException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The kinds of standing order. All are in one table of the registry, each as the JSON that was put, deflated and in base 64. */
enum Shelf {
    ZONES("zone/"),
    WATCH_LISTS("list/");

    private final String prefix;

    Shelf(String prefix) {
        this.prefix = prefix;
    }

    String keyOf(String id) {
        if (!id.matches("[^\\p{Cntrl}/]{1,128}")) {
            throw new FormatException("an id has 1 to 128 characters, and no slash");
        }
        return prefix + id;
    }

    boolean has(String key) {
        return key.startsWith(prefix);
    }

    /** The value to store. It throws unless the order is valid. */
    String pack(String id, JsonNode json) {
        var _ = read(id, json);
        byte[] text = Replies.JSON.writeValueAsBytes(((ObjectNode) json).put("id", id));
        return Base64.getEncoder().encodeToString(readAll(new DeflaterInputStream(new ByteArrayInputStream(text))));
    }

    static byte[] jsonOf(String value) {
        return readAll(new InflaterInputStream(
                new ByteArrayInputStream(Base64.getDecoder().decode(value))));
    }

    static Order orderOf(String key, String value) {
        Shelf shelf = ZONES.has(key) ? ZONES : WATCH_LISTS;
        return shelf.read(key.substring(shelf.prefix.length()), Replies.JSON.readTree(jsonOf(value)));
    }

    private Order read(String id, JsonNode json) {
        return this == ZONES ? OrderJson.zone(id, json) : OrderJson.watchList(id, json);
    }

    private static byte[] readAll(InputStream in) {
        try (in) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
