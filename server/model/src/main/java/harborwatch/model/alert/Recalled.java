package harborwatch.model.alert;

/**
 * A row that only the alerts can read, on its way to a backup.
 *
 * @param id an alert's, or the key of an identity
 */
public record Recalled(long id, byte[] payload) {}
