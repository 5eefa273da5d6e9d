package harborwatch.alerts;

/** The numbers of the tables that only this module reads. Readers have {@link harborwatch.model.alert.AlertRows#TABLE}. */
final class Table {
    static final int CASES = 2;
    static final int CANCELLATIONS = 3;
    static final int MAIL = 4;
    static final int PLEDGE = 5;

    private Table() {}
}
