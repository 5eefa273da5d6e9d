package harborwatch.model.alert;

import com.google.common.primitives.Bytes;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Identity;
import harborwatch.model.Sections;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a gateway asks of the alerts. Each may be repeated, on any node and at any time, and then does nothing more. */
public sealed interface AlertCommand {
    /** The most characters of a note or of a call's words. */
    int LONGEST_TEXT = 1_000;

    /** One watch. */
    int LONGEST_SHELVING_S = 12 * 3_600;

    /**
     * A call, a cancellation or a mention that is not an observation.
     *
     * @param sender the id of the token that sent it. One sender cannot use up the room for alerts.
     * @param silentShards those that have not said whether they have its craft
     */
    record Hear(Signal signal, String sender, List<Integer> silentShards) implements AlertCommand {
        public Hear(Signal signal, String sender) {
            this(signal, sender, List.of());
        }

        public Sighting sighting() {
            return signal.sighting().on(signal.track());
        }

        /** The craft that it is taken for. A track that it names is the only one, unless that is known to have ended. */
        public List<Sighting> callersAmong(List<Craft> craft, List<Sighting> alerts) {
            List<Sighting> named = craft.stream()
                    .filter(one -> one.track() == signal.track())
                    .map(Craft::sighting)
                    .limit(1)
                    .toList();
            boolean isByNearness = signal.isOfficers() && signal.casualtyKey() == Identity.NONE;
            return !named.isEmpty() || mayNameASilentTrack() || isByNearness
                    ? named
                    : signal.sighting().candidatesAmong(craft, alerts);
        }

        public boolean mayNameASilentTrack() {
            return signal.track() != 0 && !silentShards.isEmpty();
        }
    }

    /**
     * What a person does to an alert.
     *
     * @param version the one that the person saw. A note needs none.
     * @param untilMs the end of a shelving. One that is past ends it now.
     * @param via the alert that the person saw, if that has been merged into this one, or else 0
     */
    record Act(
            Action action,
            long alert,
            long version,
            String by,
            @Nullable String note,
            long untilMs,
            long via) implements AlertCommand {
        public Act(Action action, long alert, long version, String by, @Nullable String note, long untilMs) {
            this(action, alert, version, by, note, untilMs, 0);
        }

        public Act(Action action, long alert, long version, String by, @Nullable String note) {
            this(action, alert, version, by, note, 0);
        }
    }

    /** All the sensors and feeds that are dead, each with when it was last heard, and why if that is known. */
    record DeadSensors(SortedMap<String, Long> lastHeardMs, SortedMap<String, String> reasons) implements AlertCommand {
        public DeadSensors(SortedMap<String, Long> lastHeardMs) {
            this(lastHeardMs, new TreeMap<>());
        }
    }

    /** What is wrong with the archive, if anything. */
    record ArchiveTrouble(@Nullable String problem) implements AlertCommand {}

    /** Has every shard judge by this edition of the rules, or a later one, from now on. */
    record Heed(long edition) implements AlertCommand {}

    /** Reads a page of the alerts' cases, or of the cancellations and closes, for a backup. */
    record Recall(boolean ofEndings, long fromId) implements AlertCommand {
        /** In ids, each of which may have a row on every shard. */
        public static final int PAGE = 250;
    }

    /** Gives every shard the cancellations and closes that were recalled, any number of payloads end to end. */
    record Remember(byte[] endings) implements AlertCommand {}

    /**
     * Puts back an alert of a backup, unless the cluster has it.
     *
     * @param itsCase as it was recalled, or empty
     */
    record Restore(Alert alert, byte[] itsCase) implements AlertCommand {
        private static final int CASE = 100;

        public Restore(Alert alert) {
            this(alert, new byte[0]);
        }

        /** An earlier release reads this as the alert alone. */
        public byte[] encode() {
            return Bytes.concat(
                    AlertCodec.encode(alert),
                    ByteWriter.bytesOf(out -> out.putSection(CASE, body -> body.putBytes(ByteBuffer.wrap(itsCase)))));
        }

        public static Restore decode(byte[] bytes) {
            Sections sections = Sections.read("an alert", new ByteReader(bytes), Sections.FIRST_OPTIONAL - 1);
            return new Restore(AlertCodec.decode(bytes), sections.copy(CASE));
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
