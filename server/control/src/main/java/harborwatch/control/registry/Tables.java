package harborwatch.control.registry;

import java.util.Set;

/** The {@link Registry}'s tables that the controller or a node treats specially. */
public final class Tables {
    public static final String TOKENS = "tokens";
    public static final String ENDED_SESSIONS = "ended-sessions";
    public static final String FOUNDING_TOKEN = "founding-token";
    public static final String REVOKED_FOUNDING_TOKENS = "revoked-founding-tokens";
    public static final String NODE_KEYS = "node-keys";
    public static final String LEVELS = "levels";

    public static final String LAYOUT = "layout";
    public static final String LEAPS = "leaps";
    public static final String FORKS = "forks";
    public static final String EDITS = "edits";
    public static final String AUDIT = "audit";

    /** Zones and watch lists. */
    public static final String ORDERS = "orders";

    /** These decide which tokens work. */
    public static final Set<String> OF_TOKENS = Set.of(TOKENS, FOUNDING_TOKEN, REVOKED_FOUNDING_TOKENS);

    /** A change to these waits behind no other table's, and each node saves it at once. */
    public static final Set<String> URGENT = Set.of(TOKENS, FOUNDING_TOKEN, REVOKED_FOUNDING_TOKENS, NODE_KEYS, LEVELS);

    private Tables() {}
}
