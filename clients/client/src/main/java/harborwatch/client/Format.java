package harborwatch.client;

/** How observations and updates travel. Both carry the same data; the binary form costs less CPU. */
public enum Format {
    BINARY,
    JSON
}
