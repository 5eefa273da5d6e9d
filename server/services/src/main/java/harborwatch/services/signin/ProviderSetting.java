package harborwatch.services.signin;

import harborwatch.services.ApiException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The OpenID Connect provider that an admin has named.
 *
 * @param caPem the authorities that its certificate must come from, if not the system's
 * @param metadata what it said of itself then, so that a node can start while it is down
 */
public record ProviderSetting(
        String issuer,
        String clientId,
        @Nullable String clientSecret,
        @Nullable String caPem,
        String scope,
        String groupsClaim,
        int checkEveryS,
        List<Group> groups,
        String metadata) {
    /** Without offline access, the provider's own session would run out in the middle of a watch. */
    private static final String USUAL_SCOPE = "openid profile offline_access";

    private static final int USUAL_CHECK_S = 60;
    private static final int RAREST_CHECK_S = 3600;

    /** It has no metadata yet. */
    public static ProviderSetting of(JsonNode body) {
        int checkEveryS = body.has("check_every_s") ? body.path("check_every_s").intValue(0) : USUAL_CHECK_S;
        if (checkEveryS < 1 || checkEveryS > RAREST_CHECK_S) {
            throw new ApiException(400, "check_every_s must be a whole number from 1 to " + RAREST_CHECK_S);
        }
        if (!body.path("groups").isArray() || body.path("groups").isEmpty()) {
            throw new ApiException(400, "groups must be a list of the provider's groups, each with its role");
        }
        return new ProviderSetting(
                text(body, "issuer"),
                text(body, "client_id"),
                body.has("client_secret") ? text(body, "client_secret") : null,
                body.has("ca_pem") ? text(body, "ca_pem") : null,
                body.has("scope") ? text(body, "scope") : USUAL_SCOPE,
                body.has("groups_claim") ? text(body, "groups_claim") : "groups",
                checkEveryS,
                body.path("groups").valueStream().map(Group::of).toList(),
                "");
    }

    ProviderSetting with(String discovered) {
        return new ProviderSetting(
                issuer, clientId, clientSecret, caPem, scope, groupsClaim, checkEveryS, groups, discovered);
    }

    /** A session is good only with the provider and the client that began it. */
    String registration() {
        return issuer + " " + clientId;
    }

    /** Empty if none of a person's groups has a role. */
    Optional<Group> rightsOf(List<String> memberships) {
        return groups.stream()
                .filter(each -> memberships.contains(each.group()))
                .reduce(Group::and);
    }

    @Override
    public String toString() {
        return registration();
    }

    private static String text(JsonNode body, String key) {
        String text = body.path(key).stringValue("");
        if (text.isBlank()) {
            throw new ApiException(400, key + " must be some text");
        }
        return text;
    }
}
