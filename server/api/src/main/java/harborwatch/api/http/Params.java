package harborwatch.api.http;

import harborwatch.model.Bbox;
import harborwatch.model.Rfc3339;
import harborwatch.model.UnknownKeys;
import harborwatch.services.ApiException;
import harborwatch.services.Json;
import io.vertx.ext.web.RoutingContext;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;

/** Reads a request's parameters. A bad one ends the request with status 400 and a message that names it. */
public final class Params {
    private static final ObjectReader BODIES = Json.MAPPER.reader(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY);

    static final String BEGINNING = "beginning";

    private Params() {}

    /** The whole world if there is no {@code bbox}. It is cut to the caller's area. */
    public static Bbox bbox(RoutingContext request) {
        String text = request.queryParams().get("bbox");
        return (text == null ? Bbox.WORLD : Bbox.parse(text))
                .within(Routes.caller(request).area());
    }

    /** False if absent. */
    public static boolean flag(RoutingContext request, String name) {
        String text = Objects.requireNonNullElse(request.queryParams().get(name), "false");
        if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
            throw new ApiException(400, name + " must be true or false");
        }
        return Boolean.parseBoolean(text);
    }

    public static long number(RoutingContext request, String name, long min, long max, long ifAbsent) {
        String text = request.queryParams().get(name);
        if (text == null) {
            return ifAbsent;
        }
        if (!text.matches("-?\\d{1,18}") || Long.parseLong(text) < min || Long.parseLong(text) > max) {
            throw new ApiException(400, name + " must be a whole number from " + min + " to " + max);
        }
        return Long.parseLong(text);
    }

    /** Milliseconds since 1970, given as such or in RFC 3339. */
    public static OptionalLong time(RoutingContext request, String name) {
        return time(name, request.queryParams().get(name));
    }

    public static OptionalLong time(String name, @Nullable String text) {
        if (text == null) {
            return OptionalLong.empty();
        }
        try {
            // An offset's plus sign arrives as a space unless the caller escaped it.
            return OptionalLong.of(
                    text.matches("\\d{1,15}") ? Long.parseLong(text) : Rfc3339.toMillis(text.replace(' ', '+')));
        } catch (DateTimeParseException | ArithmeticException e) {
            throw new ApiException(
                    400, name + " must be milliseconds since 1970, or RFC 3339 as in 2027-01-04T22:15:00Z");
        }
    }

    /** For a {@link Routes.Turnstile}, once: the first bytes of a body that has yet to come. */
    public static byte[] takeBeginning(RoutingContext request) {
        return request.remove(BEGINNING);
    }

    public static byte[] body(RoutingContext request) {
        return request.get(Routes.BODY);
    }

    /** The same, once: the request no longer keeps it from being collected. */
    public static byte[] takeBody(RoutingContext request) {
        return request.remove(Routes.BODY);
    }

    /**
     * The body of a request that orders something, which may be empty if it has no keys. Any other key is
     * refused: it may be meant to limit the order, which would then do more than was asked.
     */
    public static JsonNode order(RoutingContext request, String... keys) {
        byte[] bytes = request.get(Routes.BODY, new byte[0]);
        JsonNode body = keys.length == 0 && bytes.length == 0 ? Json.MAPPER.createObjectNode() : jsonBody(request);
        Json.refuseOtherKeys(body, keys);
        return body;
    }

    /** For a sender's data, which is saved all the same. It begins with those of the address. */
    public static UnknownKeys unknownKeys(RoutingContext request) {
        var unknown = new UnknownKeys();
        QueryParameters.unheededIn(request).forEach(unknown::add);
        return unknown;
    }

    /** The same, with those of a body that has one list of objects. */
    public static UnknownKeys unknownKeys(RoutingContext request, JsonNode body, String list, List<String> known) {
        UnknownKeys unknown = unknownKeys(request);
        unknown.addOthers(body.propertyNames(), List.of(list));
        body.path(list).forEach(entry -> unknown.addOthers(entry.propertyNames(), known));
        return unknown;
    }

    /** The body of a POST or PUT, which must be a JSON object. */
    public static JsonNode jsonBody(RoutingContext request) {
        try {
            JsonNode body = BODIES.readTree(body(request));
            if (!body.isObject()) {
                throw new ApiException(400, "the body must be a JSON object");
            }
            return body;
        } catch (JacksonException e) {
            throw new ApiException(400, "the body is not valid JSON: " + e.getOriginalMessage());
        }
    }
}
