package harborwatch.model.alert;

import harborwatch.model.Levels;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** What a gateway asks of the alerts. Each may be repeated, on any node and at any time, and then does nothing more. */
public sealed interface AlertCommand {
    /** The most characters of a note or of a call's words. */
    int LONGEST_TEXT = 1_000;

    /** One watch. */
    int LONGEST_SHELVING_S = 12 * 3_600;

    /** The lowest level at which a cluster can take it. */
    default int level() {
        return Levels.FIRST;
    }

    /**
     * A call, a cancellation or a mention that is not an observation.
     *
     * @param sender the id of the token that sent it. One sender cannot use up the room for alerts.
     */
    record Hear(Signal signal, String sender) implements AlertCommand {}

    /**
     * What a person does to an alert.
     *
     * @param version the one that the person saw. A note needs none.
     * @param untilMs the end of a shelving. One that is past ends it now.
     */
    record Act(
            Action action,
            long alert,
            long version,
            String by,
            @Nullable String note,
            long untilMs) implements AlertCommand {
        public Act(Action action, long alert, long version, String by, @Nullable String note) {
            this(action, alert, version, by, note, 0);
        }

        @Override
        public int level() {
            return action == Action.SHELVE ? Levels.SECOND : Levels.FIRST;
        }
    }

    /** All the sensors that are dead, each with when it was last heard. */
    record DeadSensors(SortedMap<String, Long> lastHeardMs) implements AlertCommand {
        @Override
        public int level() {
            return Levels.SECOND;
        }
    }

    /** What is wrong with the archive, if anything. */
    record ArchiveTrouble(@Nullable String problem) implements AlertCommand {
        @Override
        public int level() {
            return Levels.SECOND;
        }
    }

    /** Has every shard judge by this edition of the rules, or a later one, from now on. */
    record Heed(long edition) implements AlertCommand {
        @Override
        public int level() {
            return Levels.SECOND;
        }
    }

    /** Puts back an alert of a backup, unless the cluster has it. */
    record Restore(Alert alert) implements AlertCommand {
        @Override
        public int level() {
            return alert.on() == Cause.DISTRESS && alert.shelved() == null ? Levels.FIRST : Levels.SECOND;
        }
    }

    /** The ordinals are sent. */
    enum Action {
        ACKNOWLEDGE,
        CLOSE,
        NOTE,
        SHELVE
    }
}
