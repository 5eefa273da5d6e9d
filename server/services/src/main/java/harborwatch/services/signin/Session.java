package harborwatch.services.signin;

import harborwatch.services.Json;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@link #TABLE}, whose key is the hash of the session's token.
 *
 * @param groups those that had a role when the provider last vouched
 * @param start null if a node of 0.12.0 wrote the row
 */
record Session(
        String registration,
        String subject,
        List<String> groups,
        String refreshToken,
        long vouchedMs,
        @Nullable Claim claim,
        @Nullable Start start) {
    static final String TABLE = "sessions";

    /** A node is using the refresh token, which a provider may honour only once. */
    record Claim(String id, long atMs) {}

    /**
     * @param page the address of the console that signed in
     * @param leap the registry's last at that time
     * @param browser null if 0.13.0 wrote the row last
     */
    record Start(URI page, long leap, @Nullable Browser browser) {}

    /** A session from before an upgrade may be in any browser. */
    boolean sharesBrowserWith(Session other) {
        Browser own = start == null ? null : start.browser;
        Browser theirs = other.start == null ? null : other.start.browser;
        return subject.equals(other.subject)
                && !Browser.NONE.equals(own)
                && !Browser.NONE.equals(theirs)
                && (own == null || theirs == null || own.mayBe(theirs));
    }

    static Session decode(String row) {
        return Json.MAPPER.readValue(row, Session.class);
    }

    String encode() {
        return Json.MAPPER.writeValueAsString(this);
    }

    Session with(String token, @Nullable Claim held) {
        return new Session(registration, subject, groups, token, vouchedMs, held, start);
    }

    Session vouched(List<String> memberships, long nowMs) {
        return new Session(registration, subject, memberships, refreshToken, nowMs, claim, start);
    }
}
