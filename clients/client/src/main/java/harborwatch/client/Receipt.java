package harborwatch.client;

import harborwatch.model.Verdict;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What became of each row of a packet. A refusal is final: no attempt saved that row, and none will. */
public final class Receipt {
    private final @Nullable Verdict[] verdicts;
    private final @Nullable String[] details;

    Receipt(int rows) {
        verdicts = new Verdict[rows];
        details = new String[rows];
    }

    public int size() {
        return verdicts.length;
    }

    /** Null if an attempt got no answer and no later one settled it: the row may or may not be saved. */
    public @Nullable Verdict verdict(int row) {
        return verdicts[row];
    }

    /** Why the row is not known to be saved; empty if it is. */
    public String detail(int row) {
        return Objects.requireNonNullElse(details[row], "");
    }

    public int saved() {
        return (int) Arrays.stream(verdicts).filter(Verdict.SAVED::equals).count();
    }

    void set(int row, @Nullable Verdict verdict, @Nullable String detail) {
        verdicts[row] = verdict;
        details[row] = detail;
    }
}
