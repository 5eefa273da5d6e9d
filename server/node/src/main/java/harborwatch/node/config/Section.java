package harborwatch.node.config;

import harborwatch.model.FormatException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** One mapping of a YAML file. Every error names its key in full. */
final class Section {
    private final JsonNode node;
    private final String path;

    /** Refuses any key but those given, since a misspelt one would otherwise be ignored. */
    Section(JsonNode node, String path, String spacedKeys) {
        List<String> keys = List.of(spacedKeys.split(" ", -1));
        this.node = node;
        this.path = path;
        if (!node.isObject() && isGiven(node)) {
            throw new FormatException(
                    (path.isEmpty() ? "the file" : path) + ": must hold the keys " + String.join(", ", keys));
        }
        for (String key : node.propertyNames()) {
            if (!keys.contains(key)) {
                throw error(key, "is not a setting; those here are " + String.join(", ", keys));
            }
        }
    }

    Section section(String key, String spacedKeys) {
        return new Section(node.path(key), nameOf(key), spacedKeys);
    }

    List<Section> sections(String key, String spacedKeys) {
        if (!node.path(key).isArray() || node.path(key).isEmpty()) {
            throw error(key, "must be a list with at least one entry");
        }
        var sections = new ArrayList<Section>();
        node.path(key)
                .forEach(
                        item -> sections.add(new Section(item, nameOf(key) + "[" + sections.size() + "]", spacedKeys)));
        return sections;
    }

    <T> T required(String key, Function<String, T> parser) {
        return optional(key, parser).orElseThrow(() -> error(key, "is missing"));
    }

    <T> Optional<T> optional(String key, Function<String, T> parser) {
        JsonNode value = node.path(key);
        if (!isGiven(value)) {
            return Optional.empty();
        }
        if (!value.isValueNode()) {
            throw error(key, "must be a single value");
        }
        try {
            return Optional.of(parser.apply(value.asString()));
        } catch (FormatException | IllegalArgumentException e) {
            throw error(key, String.valueOf(e.getMessage()));
        }
    }

    static Function<String, Integer> whole(int least, int most) {
        return text -> {
            if (!text.matches("[0-9]{1,9}") || Integer.parseInt(text) < least || Integer.parseInt(text) > most) {
                throw new FormatException("'%s' is not a whole number from %d to %d".formatted(text, least, most));
            }
            return Integer.parseInt(text);
        };
    }

    static Function<String, String> matching(String pattern, String description) {
        return text -> {
            if (!text.matches(pattern)) {
                throw new FormatException("must be " + description);
            }
            return text;
        };
    }

    FormatException error(String key, String problem) {
        return new FormatException(nameOf(key) + ": " + problem);
    }

    private String nameOf(String key) {
        return path.isEmpty() ? key : path + "." + key;
    }

    private static boolean isGiven(JsonNode value) {
        return !value.isMissingNode() && !value.isNull();
    }
}
