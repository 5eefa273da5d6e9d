package harborwatch.api.zones;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import harborwatch.alerts.rules.Order;
import harborwatch.alerts.rules.Rule;
import harborwatch.api.http.Replies;
import harborwatch.model.FormatException;
import harborwatch.model.ObservationRules;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The kinds of standing order. All are in one table of the registry, each as the JSON that was put, deflated and in base 64.
 * From level 3, a zone whose rules have kept earlier keys has those after it, each behind a space.
 */
enum Shelf {
    ZONES("zone/"),
    WATCH_LISTS("list/");

    private static final Splitter WORDS = Splitter.on(' ');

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

    /** It must be one that the registry can keep, and a path can name. */
    static void checkNew(String id) {
        ObservationRules.checkText("an id", id);
        if (id.equals(".") || id.equals("..")) {
            throw new FormatException("an id cannot be one dot or two");
        }
    }

    /**
     * The value to store. It throws unless the order is valid.
     *
     * @param former the value whose rules may keep their keys
     */
    String pack(String id, JsonNode json, @Nullable String former) {
        var words = new ArrayList<Object>();
        if (this == WATCH_LISTS) {
            OrderJson.checkWatchList(id, json);
        } else {
            List<Long> fresh =
                    OrderJson.zone(id, json).rules().stream().map(Rule::key).toList();
            if (former != null) {
                JsonNode before = Replies.JSON.readTree(jsonOf(former));
                List<Long> kept = RuleKeys.after(before, ruleKeysOf(id, before, former), id, json);
                words.addAll(kept.equals(fresh) ? List.of() : kept);
            }
        }
        byte[] text = Replies.JSON.writeValueAsBytes(((ObjectNode) json).put("id", id));
        words.addFirst(
                Base64.getEncoder().encodeToString(readAll(new DeflaterInputStream(new ByteArrayInputStream(text)))));
        return Joiner.on(' ').join(words);
    }

    static byte[] jsonOf(String value) {
        return readAll(new InflaterInputStream(new ByteArrayInputStream(
                Base64.getDecoder().decode(WORDS.splitToList(value).getFirst()))));
    }

    static Order orderOf(String key, String value) {
        Shelf shelf = ZONES.has(key) ? ZONES : WATCH_LISTS;
        String id = key.substring(shelf.prefix.length());
        JsonNode json = Replies.JSON.readTree(jsonOf(value));
        return shelf == ZONES
                ? OrderJson.storedZone(id, json, ruleKeysOf(id, json, value))
                : OrderJson.storedWatchList(id, json);
    }

    private static List<Long> ruleKeysOf(String id, JsonNode json, String value) {
        List<Long> kept = WORDS.splitToStream(value).skip(1).map(Long::valueOf).toList();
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
