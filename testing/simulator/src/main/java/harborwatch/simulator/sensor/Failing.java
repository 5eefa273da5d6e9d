package harborwatch.simulator.sensor;

import harborwatch.simulator.small.FixFault;
import harborwatch.simulator.small.Pose;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** How one transponder of the coast goes wrong, if it does. Call it for each fix, in order. */
final class Failing {
    private static final int ONE_IN = 50;
    private static final long SPREAD_MS = 30_000;

    private final long fromMs;
    private final @Nullable FixFault fault;
    private final boolean keepsVelocity;
    private final boolean changesIdentity;
    private @Nullable Pose lastSound;

    /** It begins a little after a time. */
    Failing(long afterMs, RandomGenerator random) {
        fromMs = afterMs + random.nextLong(SPREAD_MS);
        FixFault.Sort[] sorts = FixFault.Sort.values();
        int lot = random.nextInt(ONE_IN);
        long untilMs = fromMs + random.nextLong(30_000, 120_000);
        fault = lot < sorts.length ? new FixFault(sorts[lot], fromMs, untilMs, random) : null;
        keepsVelocity = lot == sorts.length;
        changesIdentity = lot == sorts.length + 1;
    }

    boolean misplacesAt(long timeMs) {
        return fault != null && fault.holdsAt(timeMs);
    }

    boolean isRenamedAt(long timeMs) {
        return changesIdentity && timeMs >= fromMs;
    }

    Pose spoil(Pose fix, long timeMs) {
        if (fault != null) {
            return fault.spoil(fix, timeMs);
        }
        if (!keepsVelocity || timeMs < fromMs || lastSound == null) {
            lastSound = fix;
        }
        return new Pose(fix.x(), fix.y(), lastSound.vx(), lastSound.vy(), fix.headingRad());
    }
}
