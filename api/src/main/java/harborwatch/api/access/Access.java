package harborwatch.api.access;

/** What an endpoint asks of its caller. */
public enum Access {
    /** No token. */
    PUBLIC,
    ANY_TOKEN,
    READ,
    WRITE,
    MANAGE;

    public boolean allows(Role role) {
        return switch (this) {
            case PUBLIC, ANY_TOKEN -> true;
            case READ -> role != Role.SENSOR;
            case WRITE -> role != Role.OFFICER;
            case MANAGE -> role == Role.ADMIN;
        };
    }
}
