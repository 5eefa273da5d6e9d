package harborwatch.model.alert;

/** What a gateway asks of one shard's alerts, on the way to carrying out an {@link AlertCommand}. */
public record Query(AlertCommand command, Mode mode) {
    /** The ordinals are sent. */
    public enum Mode {
        /** Say what is here of the command's alert or identity, and change nothing. */
        LOOK,
        /** Carry it out if its alert or its craft is here. */
        IF_HERE,
        /** Carry it out in any case. */
        ANYWAY
    }
}
