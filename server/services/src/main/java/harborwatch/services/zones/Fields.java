package harborwatch.services.zones;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import harborwatch.model.FormatException;
import harborwatch.model.Rfc3339;
import harborwatch.services.Json;
import java.time.DateTimeException;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Reads one JSON object, and names the place of whatever is wrong. A null counts as absent, since map programs write those. */
public record Fields(String path, JsonNode json) {
    public Fields {
        if (!json.isObject()) {
            throw new FormatException(path + " must be an object");
        }
    }

    /** The same for equal JSON, however its keys and lists are ordered and its numbers spelt. It is stored, so it must never change. */
    static long print(JsonNode value) {
        if (value.isObject()) {
            return value.propertyStream()
                    .filter(field -> !field.getValue().isNull())
                    .mapToLong(field -> print(field.getKey() + ":" + print(field.getValue())))
                    .sum();
        }
        return value.isArray()
                ? value.valueStream().mapToLong(Fields::print).sum()
                : print(value.isNumber() ? Double.toHexString(value.asDouble()) : value.asString());
    }

    static long print(String text) {
        return Hashing.farmHashFingerprint64().hashString(text, UTF_8).asLong();
    }

    public FormatException wrong(String key, String wanted) {
        return new FormatException("%s.%s must be %s".formatted(path, key, wanted));
    }

    void allowOnly(List<String> keys) {
        for (String key : json.propertyNames()) {
            if (!keys.contains(key)) {
                throw new FormatException(
                        "%s has the unknown key \"%s\"; it takes %s".formatted(path, key, String.join(", ", keys)));
            }
        }
    }

    public boolean has(String key) {
        return json.hasNonNull(key);
    }

    /** Empty if absent. */
    Fields object(String key) {
        return new Fields(path + "." + key, has(key) ? json.get(key) : Json.MAPPER.createObjectNode());
    }

    public List<Fields> objects(String key, int most) {
        List<JsonNode> all = list(key, most);
        return IntStream.range(0, all.size())
                .mapToObj(i -> new Fields("%s.%s[%d]".formatted(path, key, i), all.get(i)))
                .toList();
    }

    List<String> texts(String key, int most, int longest) {
        return list(key, most).stream()
                .map(value -> textOf(value, key, longest))
                .toList();
    }

    String text(String key, int longest) {
        return textOf(json.path(key), key, longest);
    }

    double number(String key, long least, long most, double ifAbsent) {
        if (!has(key)) {
            return ifAbsent;
        }
        double value = json.get(key).doubleValue(Double.NaN);
        if (value >= least && value <= most) {
            return value;
        }
        throw wrong(key, "a number from %d to %d".formatted(least, most));
    }

    long time(String key, long ifAbsent) {
        return json.path(key).isNumber()
                ? (long) number(key, 0, 1L << 50, 0)
                : parsed(key, Rfc3339::toMillis, "milliseconds since 1970, or RFC 3339", ifAbsent);
    }

    <T> T parsed(String key, Function<String, T> parser, String wanted, T ifAbsent) {
        try {
            return has(key) ? parser.apply(json.get(key).stringValue("")) : ifAbsent;
        } catch (DateTimeException | ArithmeticException _) {
            throw wrong(key, wanted);
        }
    }

    public <T> T oneOf(String key, List<T> choices, Function<T, String> label) {
        return choice(json.path(key), key, choices, label);
    }

    /** All of them if absent. */
    <T> Set<T> someOf(String key, List<T> choices, Function<T, String> label) {
        List<T> chosen = list(key, 100).stream()
                .map(value -> choice(value, key, choices, label))
                .toList();
        if (has(key) && chosen.isEmpty()) {
            throw wrong(key, "left out, or a list of at least one");
        }
        return Set.copyOf(has(key) ? chosen : choices);
    }

    private <T> T choice(JsonNode value, String key, List<T> choices, Function<T, String> label) {
        return choices.stream()
                .filter(choice -> label.apply(choice).equals(value.stringValue("")))
                .findAny()
                .orElseThrow(() -> wrong(
                        key,
                        "among %s, not %.40s"
                                .formatted(
                                        choices.stream().map(label).toList(),
                                        value.isMissingNode() ? "absent" : value)));
    }

    private String textOf(JsonNode value, String key, int longest) {
        String text = value.isString() ? value.stringValue() : "";
        if (text.isBlank() || text.length() > longest) {
            throw wrong(key, "text of 1 to %d characters".formatted(longest));
        }
        return text;
    }

    private List<JsonNode> list(String key, int most) {
        if (has(key) && (!json.get(key).isArray() || json.get(key).size() > most)) {
            throw wrong(key, "a list of at most " + most);
        }
        return json.path(key).valueStream().toList();
    }
}
