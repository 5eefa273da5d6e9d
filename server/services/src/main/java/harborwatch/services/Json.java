package harborwatch.services;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The JSON of requests, replies and the registry's rows. */
public final class Json {
    /** Writes a record's {@code lagMs} as {@code lag_ms}, and leaves nulls out. */
    public static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .changeDefaultPropertyInclusion(value -> value.withValueInclusion(JsonInclude.Include.NON_NULL))
            .build();

    private Json() {}

    public static void refuseOtherKeys(JsonNode body, String... keys) {
        for (String key : body.propertyNames()) {
            if (!List.of(keys).contains(key)) {
                throw new ApiException(
                        400,
                        "unknown key \"%s\"; this request takes %s"
                                .formatted(key, keys.length == 0 ? "none" : String.join(", ", keys)));
            }
        }
    }
}
