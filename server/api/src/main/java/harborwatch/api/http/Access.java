package harborwatch.api.http;

import harborwatch.services.access.Role;

/** What an endpoint asks of its caller. */
public enum Access {
    /** No token. */
    PUBLIC,
    ANY_TOKEN,
    /** For those who may read. It tells of the cluster and not of the picture. */
    STATUS,
    /** The same, for what any console needs to start, a partner's too. */
    SETTING,
    READ,
    /** For the same, to read the past. */
    HISTORY,
    /** As {@link #READ}, and for partners. The endpoint must give nothing from outside {@code Grant.area}. */
    READ_IN_AREA,
    /** As {@link #HISTORY}, on the same terms. */
    HISTORY_IN_AREA,
    BACKUP,
    WRITE,
    /** For those, and for the watch. The endpoint itself audits what a person enters. */
    CALL,
    /** To acknowledge and close alerts, and to add notes. */
    ACKNOWLEDGE,
    CORRECT,
    MANAGE,
    /** For the same, to bring back a controller that waits, and so can confirm no list of tokens. */
    RESCUE;

    public boolean allows(Role role) {
        return switch (this) {
            case PUBLIC, ANY_TOKEN -> true;
            case STATUS, READ, HISTORY, ACKNOWLEDGE ->
                role == Role.OFFICER || role == Role.SUPERVISOR || role == Role.ADMIN;
            case SETTING, READ_IN_AREA, HISTORY_IN_AREA -> role == Role.PARTNER || READ.allows(role);
            case BACKUP -> role == Role.BACKUP || role == Role.ADMIN;
            case WRITE -> role == Role.SENSOR || role == Role.ADMIN;
            case CALL -> WRITE.allows(role) || ACKNOWLEDGE.allows(role);
            case CORRECT -> role == Role.SUPERVISOR || role == Role.ADMIN;
            case MANAGE, RESCUE -> role == Role.ADMIN;
        };
    }

    /** A node that is cut off cannot know of revocations, but must still let people find out what is wrong. */
    public boolean needsFreshTokens() {
        return this != PUBLIC && this != ANY_TOKEN && this != STATUS && this != SETTING;
    }

    /** Whether the controller must also have confirmed the node's list. */
    public boolean needsConfirmedTokens() {
        return needsFreshTokens() && this != RESCUE;
    }

    /** Whether the node's log says who asked for what. */
    public boolean isAudited() {
        return this == HISTORY || this == HISTORY_IN_AREA || this == BACKUP;
    }

    /** Whether a request that is no GET sets something that another may set otherwise. */
    public boolean isForChanges() {
        return isForSensors() || this == ACKNOWLEDGE || this == CORRECT || this == MANAGE;
    }

    /** Whether a request that is no GET belongs in the audit log. */
    public boolean isForAuditEvents() {
        return this != PUBLIC && this != ANY_TOKEN && !isForSensors();
    }

    boolean isForSensors() {
        return this == WRITE || this == CALL;
    }
}
