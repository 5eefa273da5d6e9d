package harborwatch.checker.promise;

/** The ways in which a cluster can break its word. */
public enum Breach {
    LOST("a saved observation was never published"),
    APPLIED_TWICE("an observation was listed twice"),
    INVENTED("an observation was listed that nobody had sent"),
    REFUSED_YET_APPLIED("a refused observation was published"),
    NOT_STORED("a saved observation could not be read back"),
    STORED_WRONG("what was read back is not what was saved"),
    FALSE_REFUSAL("a refusal gave a reason that was not true"),
    WRONGLY_SAVED("a report that was late or from the future was saved"),
    STREAMS_DIFFER("two clients were told different things"),
    VERSION_NOT_HIGHER("a track's version did not increase"),
    UPDATE_AFTER_END("a track had an update after its last"),
    EPOCH_WENT_DOWN("a deposed worker published"),
    CURSOR_NOT_HELD("a cursor under 60 s old was turned down"),
    STALE_READ("a read was older than what a client had seen"),
    TOO_SLOW("under 99% of saved observations were published within 3 s"),
    OVERDUE("an observation took over 100 s to be published"),
    TOO_MANY_REFUSED("over 1% of timely reports were not saved"),
    SHOWN_TWICE("an object was shown as two live tracks for over 10 s"),
    IDS_LOST("an outage cost over 5% of steady ships their ids, or passed 0.1% of ids to others"),
    NO_SERVICE("the cluster did not do its job");

    private final String meaning;

    Breach(String meaning) {
        this.meaning = meaning;
    }

    public String meaning() {
        return meaning;
    }
}
