package harborwatch.alerts;

import harborwatch.model.Levels;
import harborwatch.model.alert.Alert.Origin;
import harborwatch.model.alert.AlertDraft;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Priority;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Tells the watch of a period in which a shard lacks confirmed zones or lists. Not every rule can judge that period afterwards. */
final class MissingRulesWarning {
    /** A new worker may lack them for some seconds, which only delays alerts. */
    private static final long AFTER_MS = 10_000;

    private final int shard;
    private final Cases cases;
    private final LongSupplier newIds;
    private final IntSupplier level;
    private @Nullable Case active;
    /** 0 while this worker has them. */
    private long missingSinceMs;

    MissingRulesWarning(int shard, Cases cases, LongSupplier newIds, IntSupplier level) {
        this.shard = shard;
        this.cases = cases;
        this.newIds = newIds;
        this.level = level;
    }

    /** For each case that a new worker finds. */
    void resume(Case one) {
        active = one.alert.on == Cause.RULES && one.isActive() ? one : active;
    }

    void follow(boolean hasRules, long nowMs) {
        missingSinceMs = hasRules ? 0 : missingSinceMs == 0 ? nowMs : missingSinceMs;
        if (hasRules && active != null) {
            active.alert.text += " It got them at %s.".formatted(secondOf(nowMs));
            active.alert.isActive = false;
            Actions.closeIfDone(active, nowMs);
            cases.touch(active);
            active = null;
        } else if (!hasRules
                && active == null
                && nowMs - missingSinceMs >= AFTER_MS
                && level.getAsInt() >= Levels.FOURTH) {
            var alert =
                    new AlertDraft(newIds.getAsLong(), Cause.RULES, Priority.WARNING, nowMs, new Origin(0, 0, nowMs));
            alert.text =
                    "From %s, shard %d lacked the newest zones and watch lists, so their alerts may be late or missing."
                            .formatted(secondOf(missingSinceMs), shard);
            active = new Case(alert);
            cases.add(active);
        }
    }

    private static Instant secondOf(long timeMs) {
        return Instant.ofEpochMilli(timeMs).truncatedTo(ChronoUnit.SECONDS);
    }
}
