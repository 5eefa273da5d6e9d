package harborwatch.client;

/** How observations and updates travel. The binary form costs less CPU, but its updates have no names and no {@code formerly}. */
public enum Format {
    BINARY,
    JSON
}
