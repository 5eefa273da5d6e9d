package harborwatch.api.people;

import harborwatch.api.http.Replies;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@link #TABLE}, whose key is the hash of the session's token.
 *
 * @param groups those that had a role when the provider last vouched
 */
record Session(
        String registration,
        String subject,
        List<String> groups,
        String refreshToken,
        long vouchedMs,
        @Nullable Claim claim) {
    static final String TABLE = "sessions";

    /** A node is using the refresh token, which a provider may honour only once. */
    record Claim(String id, long atMs) {}

    static Session decode(String row) {
        return Replies.JSON.readValue(row, Session.class);
    }

    String encode() {
        return Replies.JSON.writeValueAsString(this);
    }

    Session with(String token, @Nullable Claim held) {
        return new Session(registration, subject, groups, token, vouchedMs, held);
    }

    Session vouched(List<String> memberships, long nowMs) {
        return new Session(registration, subject, memberships, refreshToken, nowMs, claim);
    }
}
