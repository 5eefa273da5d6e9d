package harborwatch.raft;

import harborwatch.raft.Message.Report;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica from backing or following a log of an era that it does not know, until reports show that this
 * descends from its own, or that its own must {@link Histories give way}. A node that was vouched away while it slept
 * passes no gate as it wakes, and may have the highest terms.
 */
final class Vetting {
    private static final long ASK_EVERY_MS = 50;
    private static final long RIVAL_REMEMBERED_MS = 10_000;

    private record Pass(long era, long ownSettled) {}

    private final Raft raft;
    private @Nullable Pass passed;
    private long askAtMs = Long.MIN_VALUE;
    private Set<Integer> rivals = Set.of();

    Vetting(Raft raft) {
        this.raft = raft;
    }

    /** If not, the message counts as lost. */
    boolean lets(int from, Message message) {
        long era = Eras.of(
                switch (message) {
                    case Message.Append _, Message.Heartbeat _, Message.TooFarBehind _ -> message.term();
                    case Message.PreVoteRequest request -> request.end().term();
                    case Message.VoteRequest request -> request.end().term();
                    default -> 0;
                });
        if (era == 0 || (era <= Eras.of(raft.log.end().term()) && !raft.gate.isAstray())) {
            if (era > 0
                    && message instanceof Message.PreVoteRequest
                    && !raft.log.lineage().has(era)) {
                raft.gate.askForReport(from);
            }
            return true;
        }
        Report own = raft.gate.history();
        var pass = new Pass(era, own.lineage().settled());
        if (pass.equals(passed) || pass.ownSettled < 0 || own.lineage().has(era) || mayGoWith(from, era, own)) {
            passed = pass;
            return true;
        }
        return false;
    }

    /**
     * Whether its own history gives way to that of a candidate's log. It has acknowledged nothing in that one, so it may vote as
     * an empty log would, however high its own terms are.
     */
    boolean givesWayTo(LogEnd candidate) {
        Map<Integer, Report> reports = raft.gate.freshReports();
        long era = Eras.of(candidate.term());
        return !raft.log.lineage().has(era)
                && new Histories(raft.gate.placed(), reports)
                        .betterRivalsOf(raft.self)
                        .anyMatch(rival -> rival.lineage().has(era));
    }

    /** Why it heeds no peer of another history, though neither gives way. Empty if it has met none lately. */
    String rivalry() {
        if (rivals.isEmpty() || raft.nowMs - RIVAL_REMEMBERED_MS > askAtMs) {
            return "";
        }
        return "nodes " + rivals + " run different histories of the log, and neither is on most disks; start the other"
                + " nodes, or else move the data of the unwanted one away, start it, and vouch for it";
    }

    private boolean mayGoWith(int peer, long era, Report own) {
        Map<Integer, Report> reports = raft.gate.freshReports();
        reports.put(raft.self, own);
        Report theirs = reports.get(peer);
        if (theirs == null
                || !(theirs.lineage().has(era) || Eras.of(theirs.end().term()) == era)) {
            raft.gate.askForReport(peer);
            return false;
        }
        var histories = new Histories(raft.gate.placed(), reports);
        if (!Histories.areRivals(own, theirs) || histories.isStray(raft.self)) {
            return true;
        }
        if (raft.nowMs >= askAtMs) {
            askAtMs = raft.nowMs + ASK_EVERY_MS;
            rivals = histories.isStray(peer) ? Set.of() : new TreeSet<>(Set.of(raft.self, peer));
            Set<Integer> voters = new TreeSet<>(own.voters().all());
            voters.addAll(theirs.voters().all());
            voters.remove(raft.self);
            voters.forEach(raft.gate::askForReport);
        }
        return false;
    }
}
