package harborwatch.api.names;

import com.google.common.base.Strings;
import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Permits;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.model.Hull;
import harborwatch.model.Name;
import harborwatch.model.ObservationRules;
import harborwatch.model.TypedIdentity;
import harborwatch.model.UnknownKeys;
import harborwatch.model.Voyage;
import harborwatch.services.ApiException;
import harborwatch.services.access.Grant;
import harborwatch.services.access.Tokens;
import harborwatch.services.names.NameDirectory;
import harborwatch.services.names.NameWriter;
import io.vertx.ext.web.RoutingContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Takes names and callsigns, which have no position and so belong to no cell. */
public final class NameEndpoints implements Endpoints {
    private static final String HELD =
            "another token has set a different name, callsign, hull or voyage, and still holds it";

    private static final List<String> KEYS = List.of(
            "identity",
            "name",
            "callsign",
            "ship_type",
            "length_m",
            "beam_m",
            "imo",
            "draught_m",
            "eta",
            "eta_day",
            "destination",
            "no_voyage",
            "age_ms");

    private static final int POSTS_AT_ONCE = 256;

    private final Permits posts = new Permits(POSTS_AT_ONCE);
    private final NameDirectory directory;
    private final Tokens tokens;

    public NameEndpoints(NameDirectory directory, Tokens tokens) {
        this.tokens = tokens;
        this.directory = directory;
    }

    @Override
    public void addTo(Routes routes) {
        routes.post("/v1/names", Access.WRITE, this::put);
    }

    private void put(RoutingContext request) {
        JsonNode body = Params.jsonBody(request);
        JsonNode entries = body.path("names");
        if (!entries.isArray()) {
            throw new ApiException(400, "names must be a list of objects with an identity and a name or a callsign");
        }
        UnknownKeys unknown = Params.unknownKeys(request, body, "names", KEYS);
        List<NameWriter.Entry> names = new ArrayList<>();
        for (JsonNode entry : entries) {
            String where = "names[" + names.size() + "]";
            String identity = text(entry, where, "identity", ObservationRules.MAX_TEXT_LENGTH);
            String name = text(entry, where, "name", Name.MAX_LENGTH);
            String callsign = text(entry, where, "callsign", Name.MAX_LENGTH);
            var hull = new Hull(
                    number(entry, where, "ship_type", Hull.MAX_SHIP_TYPE),
                    number(entry, where, "length_m", Hull.MAX_METRES),
                    number(entry, where, "beam_m", Hull.MAX_METRES));
            Voyage voyage = voyage(entry, where);
            if (identity == null || (name == null && callsign == null && !hull.isKnown() && !voyage.isKnown())) {
                throw new ApiException(
                        400, where + " needs an identity, and a name, a callsign, a ship type, a size or a voyage");
            }
            names.add(new NameWriter.Entry(
                    new Name(TypedIdentity.inOneForm(identity), name, callsign, hull, voyage),
                    (long) exact(entry, where, "age_ms", Long.MAX_VALUE),
                    !voyage.isBlank() && !entry.has("eta") && !entry.has("eta_day"),
                    !voyage.isBlank() && !entry.has("destination")));
        }
        List<Grant> valid =
                tokens.all().stream().filter(grant -> !tokens.hasExpired(grant)).toList();
        var post = new NameWriter.Post(names, Routes.caller(request), valid, () -> Routes.checkBeforeChange(request));
        Runnable release = posts.acquire(request);
        // A node that has just been cut off would else go on showing the old name.
        var shown = directory
                .writer()
                .put(post)
                .thenCompose(refused -> tokens.freshness().reachServing().thenApply(_ -> refused));
        Replies.when(request, shown.whenComplete((_, _) -> release.run()), refused -> {
            var reasons = refused.stream()
                    .map(name -> Map.of("identity", name.identity(), "reason", "forbidden", "detail", HELD))
                    .toList();
            Replies.json(request, unknown.addTo(Map.of("saved", names.size() - refused.size(), "refused", reasons)));
        });
    }

    private static Voyage voyage(JsonNode entry, String where) {
        String eta = text(entry, where, "eta", Name.MAX_LENGTH);
        if (eta != null && !Voyage.isEta(eta)) {
            throw new ApiException(400, where + ".eta must be a month, a day and a time, as in 03-15 14:30");
        }
        String day = text(entry, where, "eta_day", Name.MAX_LENGTH);
        if (day != null && !Voyage.isDay(day)) {
            throw new ApiException(400, where + ".eta_day must be a month and a day, as in 03-15");
        }
        var voyage = new Voyage(
                number(entry, where, "imo", Voyage.MAX_IMO),
                (int) Math.round(10 * exact(entry, where, "draught_m", Voyage.MAX_DRAUGHT_M)),
                Strings.nullToEmpty(eta == null ? day : eta),
                Strings.nullToEmpty(text(entry, where, "destination", Name.MAX_LENGTH)));
        return entry.path("no_voyage").booleanValue(false) ? voyage.orBlank() : voyage;
    }

    private static int number(JsonNode entry, String where, String field, int max) {
        return (int) Math.round(exact(entry, where, field, max));
    }

    private static double exact(JsonNode entry, String where, String field, long max) {
        JsonNode value = entry.path(field);
        if (value.isNull() || value.isMissingNode()) {
            return 0;
        }
        double number = value.isNumber() ? value.numberValue().doubleValue() : -1;
        if (number < 0 || number > max) {
            throw new ApiException(400, where + "." + field + " must be a number from 0 to " + max);
        }
        return number;
    }

    private static @Nullable String text(JsonNode entry, String where, String field, int maxLength) {
        JsonNode value = entry.path(field);
        if (value.isNull() || value.isMissingNode()) {
            return null;
        }
        String text = value.isString() ? value.asString() : "";
        if (text.isBlank() || text.length() > maxLength || !text.matches("[^\\p{Cc}\\p{Cs}]*")) {
            throw new ApiException(400, where + "." + field + " must be 1 to " + maxLength + " printable characters");
        }
        return text;
    }
}
