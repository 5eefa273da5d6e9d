package harborwatch.alerts;

import java.util.List;

/** The numbers of the tables that only a worker reads. Readers have {@link harborwatch.model.alert.AlertRows#TABLE}. */
public final class Table {
    public static final int CASES = 2;
    static final int CANCELLATIONS = 3;
    static final int MAIL = 4;
    static final int APPLIED_RULE_VERSION = 5;
    static final int RULE_CASES = 6;
    public static final int CONTACTS = 7;
    public static final int RECEIVERS = 8;
    public static final int WAYS = 9;
    static final int ENDINGS = 12;
    public static final int ENDED_BEARERS = 14;
    public static final int ENDED_WAYS = 16;
    public static final int ARREARS = 17;
    public static final int EXPIRIES = 20;
    public static final int LATE_IDS = 24;
    static final int BRIEFING = 31;

    /** Those in which 0.13.0 kept the zones' history. A worker deletes their rows. */
    public static final List<Integer> RETIRED = List.of(10, 13);

    private Table() {}
}
