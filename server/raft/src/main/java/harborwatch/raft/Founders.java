package harborwatch.raft;

import harborwatch.raft.Message.Founding;
import harborwatch.raft.Message.Report;
import harborwatch.raft.Message.Trust;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Lets the first members of a log join it together. A blank replica has promised nothing if every other was blank after
 * it started. None joins until it can show that for all, so any that has joined can admit one that was slow to hear it.
 */
final class Founders {
    private final long run;
    private final Map<Integer, Long> met = new TreeMap<>();
    private List<Long> admitted = List.of();

    Founders(int self, long run) {
        this.run = run;
        met.put(self, run);
    }

    /** This replica is blank, and has heard from that run of a peer. */
    void onMet(int node, long itsRun) {
        met.put(node, itsRun);
    }

    Founding report() {
        return new Founding(run, List.copyOf(met.values()), admitted);
    }

    /** For witnesses that are all blank. Whether they have all met each that waits to found the log with them. */
    boolean admitAll(Witnesses blank) {
        List<Integer> voters = blank.voters();
        List<Report> founders = voters.stream()
                .map(blank.reports()::get)
                .filter(Objects::nonNull)
                .toList();
        if (founders.size() < voters.size()) {
            return true;
        }
        List<Long> waiting = founders.stream()
                .filter(report ->
                        report.trust() != Trust.CURRENT && report.voters().all().equals(voters))
                .map(report -> report.founding().run())
                .toList();
        boolean haveMet =
                founders.stream().allMatch(report -> report.founding().met().containsAll(waiting));
        if (haveMet) {
            admitted = waiting;
        }
        return haveMet;
    }

    /** Whether one of them admits this run, which can then do so for the rest. */
    boolean joinThrough(Witnesses witnesses) {
        for (Report report : witnesses.reports().values()) {
            if (report.founding().admitted().contains(run)) {
                admitted = report.founding().admitted();
                return true;
            }
        }
        return false;
    }
}
