package harborwatch.stream.log;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides when a replica that has just started may take part in its log. Its disk may be empty, old or damaged, so it
 * may have forgotten entries that it acknowledged and votes that it gave.
 *
 * <p>The <i>catch-up target</i> is a progress that covers all it may have forgotten. Until the target is known, the replica does
 * nothing. It then takes the target's term as its own, with its vote in that term spent, and backs only a log that is
 * {@link #admits admitted}, its own included. The gate is open once its own log is.
 */
public final class VoteGate {
    /** A log's last entry. Ordered as Raft compares logs. */
    public record LogEnd(long term, long index) {
        public static final LogEnd EMPTY = new LogEnd(0, -1);
        private static final Comparator<LogEnd> ORDER =
                Comparator.comparingLong(LogEnd::term).thenComparingLong(LogEnd::index);

        public boolean isBefore(LogEnd other) {
            return ORDER.compare(this, other) < 0;
        }
    }

    /** How far a replica has come: the highest term that it has seen, and its log. */
    public record Progress(long term, LogEnd end) {
        public static final Progress NONE = new Progress(0, LogEnd.EMPTY);

        public Progress max(Progress other) {
            return new Progress(Math.max(term, other.term), end.isBefore(other.end) ? other.end : end);
        }
    }

    /** What a replica knows of its own disk. */
    public enum Trust {
        /** It is new or has lost something, and has not caught up since. */
        INCOMPLETE,
        /** It looks sound, as an old copy does too. */
        UNPROVEN,
        /** It has reached a target that was learnt since the last reboot. */
        CURRENT
    }

    /**
     * What a replica says of its disk.
     *
     * @param voters the log's members: one set, or two while they change
     */
    public record Report(Progress progress, Trust trust, List<Set<Integer>> voters) {}

    private VoteGate() {}

    /**
     * The target, if these reports prove one. They must have been made after this replica started.
     *
     * @param peers the reports by node, without this one's
     */
    public static Optional<Progress> catchUpTarget(Report own, int self, Map<Integer, Report> peers) {
        Progress highest = highest(own, peers);
        boolean brandNew = highest.equals(Progress.NONE);
        for (Set<Integer> voters : voters(own, peers)) {
            List<Trust> heard = voters.stream()
                    .filter(node -> node == self || peers.containsKey(node))
                    .map(node -> peers.getOrDefault(node, own).trust())
                    .toList();
            boolean allHeard = heard.size() == voters.size();
            // An unproven disk may be an old copy, so it counts only when no better witness can exist.
            long witnesses = heard.stream()
                    .filter(trust -> trust == Trust.CURRENT || (allHeard && trust == Trust.UNPROVEN))
                    .count();
            long unsure = voters.size() - witnesses;
            boolean everyMajorityHasAWitness = unsure <= voters.size() / 2;
            if (!everyMajorityHasAWitness && !(allHeard && brandNew)) {
                return Optional.empty();
            }
        }
        return Optional.of(highest);
    }

    /** The target to take when an operator vouches that no silent or damaged disk held more. */
    public static Progress highest(Report own, Map<Integer, Report> peers) {
        return peers.values().stream().map(Report::progress).reduce(own.progress(), Progress::max);
    }

    /** The members according to the most complete log. */
    public static List<Set<Integer>> voters(Report own, Map<Integer, Report> peers) {
        return Stream.concat(Stream.of(own), peers.values().stream())
                .reduce((best, next) ->
                        best.progress().end().isBefore(next.progress().end()) ? next : best)
                .orElseThrow()
                .voters();
    }

    /** Whether a replica with this target may vote for such a log, or stand with it. */
    public static boolean admits(Progress target, LogEnd candidate) {
        return !candidate.isBefore(target.end());
    }
}
