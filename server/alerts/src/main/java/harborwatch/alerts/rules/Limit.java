package harborwatch.alerts.rules;

import harborwatch.model.alert.Cause;
import java.util.List;
import java.util.Locale;

/** The numbers that rules take, each with its greatest value and the rules that take it. None is negative. */
public enum Limit {
    AFTER_S(30 * 86_400),
    UNDER_MPS(10_000),
    OVER_MPS(10_000),
    SWING_M(100_000),
    CPA_M(20_000),
    TCPA_S(3_600),
    WITHIN_M(20_000);

    public final long most;

    Limit(long most) {
        this.most = most;
    }

    public static List<Limit> of(Cause on) {
        return switch (on) {
            case DWELL -> List.of(AFTER_S, UNDER_MPS, OVER_MPS);
            case DRAG -> List.of(AFTER_S, SWING_M);
            case COLLISION -> List.of(AFTER_S, CPA_M, TCPA_S);
            case MEET -> List.of(AFTER_S, WITHIN_M, UNDER_MPS);
            case LOITER -> List.of(AFTER_S, WITHIN_M);
            default -> List.of(AFTER_S);
        };
    }

    /** The name in the public interface. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
