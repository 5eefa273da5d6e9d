package harborwatch.api.http;

import harborwatch.services.Json;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** What may be logged of a request. It has not been checked yet, so a secret can stand under any name. */
final class AuditText {
    /** Enough for the most alerts that one request can name. */
    private static final int LONGEST = 3_000;

    private static final Pattern HARMLESS_PARAMETER = Pattern.compile(
            "(after|as_of|backup_format|backup_time|bbox|cluster|complete_from|compress|format|from|identity|in|limit|name|over_mps"
                    + "|part|partial|parts|plots|q|replaced|sensors?|shards?|step_ms|to|track|unconfirmed|under_mps|version)=.*");

    /** By each route that takes a secret. */
    private static final Map<String, Predicate<String>> HARMLESS_KEYS = Map.of(
            "/v1/sign-in", _ -> false,
            "/v1/webhooks/:name", _ -> false,
            "/v1/sign-in/provider",
                    Set.of("issuer", "client_id", "scope", "groups_claim", "check_every_s", "groups")::contains);

    /** Their bodies can also be sent to another route by mistake. */
    private static final Predicate<String> HARMLESS_ELSEWHERE = Pattern.compile("(?i).*secret|url|ca_pem|code|verifier")
            .asMatchPredicate()
            .negate();

    /** One that was issued, or whatever stands where only an id should: a founding token can have any form. */
    private static final Pattern TOKEN =
            Pattern.compile("hw_[\\w-]{43}|(?<=^DELETE /v1/tokens/)(?!\\p{XDigit}{12}(\\?|$))[^?]+");

    private AuditText() {}

    static String lineOf(HttpServerRequest request) {
        String query = request.query() == null
                ? ""
                : Arrays.stream(request.query().split("[&;]"))
                        .map(parameter -> HARMLESS_PARAMETER.matcher(parameter).matches() ? parameter : "…")
                        .collect(Collectors.joining("&", "?", ""));
        return shortened(request.method() + " " + request.path() + query);
    }

    /** Null unless it begins as a JSON object. It reads no more than it keeps. */
    static @Nullable String bodyOf(RoutingContext request) {
        Predicate<String> isHarmless =
                HARMLESS_KEYS.getOrDefault(request.currentRoute().getPath(), HARMLESS_ELSEWHERE);
        byte[] body = request.get(Routes.BODY, new byte[0]);
        var text = new StringWriter();
        try (JsonParser in = Json.MAPPER.createParser(body);
                JsonGenerator out = Json.MAPPER.createGenerator(text)) {
            if (in.nextToken() != JsonToken.START_OBJECT) {
                return null;
            }
            do {
                if (in.currentToken() == JsonToken.PROPERTY_NAME
                        && in.streamReadContext().getNestingDepth() == 1
                        && !isHarmless.test(in.currentName())) {
                    in.nextToken();
                    in.skipChildren();
                } else {
                    out.copyCurrentEvent(in);
                    out.flush();
                }
            } while (text.getBuffer().length() <= 2 * LONGEST
                    && !in.streamReadContext().inRoot()
                    && in.nextToken() != null);
            return shortened(text.toString());
        } catch (JacksonException _) {
            return null;
        }
    }

    private static String shortened(String whole) {
        String text = TOKEN.matcher(whole).replaceAll("…");
        return text.codePointCount(0, text.length()) <= LONGEST
                ? text
                : text.substring(0, text.offsetByCodePoints(0, LONGEST)) + "…";
    }
}
