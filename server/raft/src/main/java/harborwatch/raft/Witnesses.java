package harborwatch.raft;

import harborwatch.raft.Message.Report;
import harborwatch.raft.Message.Trust;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * What some replicas' reports prove, if fewer than half of a log's disks are bad at a time.
 *
 * @param placed the nodes that the log is said to be on
 * @param reports by node, the asker's own among them. All were made after the asker started.
 */
record Witnesses(int self, List<Integer> placed, Map<Integer, Report> reports) {
    Witnesses only(Predicate<Report> test) {
        var kept = new TreeMap<>(reports);
        kept.entrySet().removeIf(report -> report.getKey() != self && !test.test(report.getValue()));
        return new Witnesses(self, placed, kept);
    }

    Histories histories() {
        return new Histories(placed, reports);
    }

    Witnesses withoutLogsOf(Predicate<Integer> isStray) {
        var kept = new TreeMap<>(reports);
        kept.replaceAll((node, report) -> isStray.test(node) ? report.withoutLog() : report);
        return new Witnesses(self, placed, kept);
    }

    /** The highest term of all, and the voters' longest log. Any other replica's entries may never be sent again. */
    Progress highest() {
        List<Integer> voters = voters();
        Progress highest = Progress.NONE;
        for (Map.Entry<Integer, Report> heard : reports.entrySet()) {
            boolean counts = heard.getKey() == self || voters.contains(heard.getKey());
            highest = highest.max(new Progress(
                    heard.getValue().term(), counts ? heard.getValue().end() : LogEnd.EMPTY));
        }
        return highest;
    }

    List<Integer> voters() {
        return mostComplete().voters().all();
    }

    /** Of equal logs, the asker's own counts. */
    Report mostComplete() {
        Report best = Objects.requireNonNull(reports.get(self));
        for (Report report : reports.values()) {
            best = best.end().isBefore(report.end()) ? report : best;
        }
        return best;
    }

    /**
     * The voters, and the nodes that a blank one was told hold the log. Its copy may have been deleted because the log
     * moved on to those.
     */
    Set<Integer> possibleHolders() {
        Set<Integer> holders = new TreeSet<>(voters());
        voters().stream()
                .map(reports::get)
                .filter(report -> report != null && report.end().equals(LogEnd.EMPTY))
                .forEach(report -> holders.addAll(report.voters().all()));
        return holders;
    }

    /** Whether every quorum, of these members or of the next ones, has a witness that has forgotten nothing. */
    boolean areEnough() {
        List<Integer> voters = voters();
        boolean allHeard = reports.keySet().containsAll(voters);
        // An unproven disk may be an old copy, so it counts only when no better witness can exist.
        boolean noneBetter = reports.keySet().containsAll(possibleHolders());
        int lead = mostComplete().voters().lead(voter -> {
            Report report = reports.get(voter);
            return report != null
                    && (report.trust() == Trust.CURRENT || (noneBetter && report.trust() == Trust.UNPROVEN));
        });
        // Half will do, so that a log of two can mend one disk. But half may have missed the next change of members,
        // and all that followed, so the nodes that hold the log now must be heard as well.
        boolean halfWillDo = allHeard && reports.keySet().containsAll(placed);
        return lead > 0 || (halfWillDo && lead == 0) || (allHeard && areAllBlank());
    }

    /** Whether nobody can still be holding a vote or a confirmation of the asker's that these reports do not cover. */
    boolean leaveNoPromiseOpen() {
        long term = highest().term();
        return areAllBlank()
                || reports.size() == 1
                || reports.values().stream()
                        .filter(report -> report.settledLeader() && report.term() == term)
                        .map(report -> report.voters().all())
                        .anyMatch(voters ->
                                !voters.contains(self) || reports.keySet().containsAll(voters));
    }

    boolean haveACurrentVoter() {
        return voters().stream()
                .map(reports::get)
                .anyMatch(report -> report != null && report.trust() == Trust.CURRENT);
    }

    /** Whether a current witness's log has reached that era, which is then not one of a lost stretch. */
    boolean haveOneCurrentIn(long era) {
        return reports.values().stream()
                .anyMatch(report ->
                        report.trust() == Trust.CURRENT && Eras.of(report.end().term()) == era);
    }

    /** Whether no voter has a longer log than the asker, or an equal one and a lower id. */
    boolean putTheAskerFirst() {
        LogEnd own = Objects.requireNonNull(reports.get(self)).end();
        return voters().stream().noneMatch(voter -> {
            Report report = reports.get(voter);
            return report != null && (own.isBefore(report.end()) || (own.equals(report.end()) && voter < self));
        });
    }

    boolean areAllBlank() {
        return highest().equals(Progress.NONE);
    }
}
