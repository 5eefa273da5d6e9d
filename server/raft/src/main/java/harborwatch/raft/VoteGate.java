package harborwatch.raft;

import harborwatch.raft.Message.Report;
import harborwatch.raft.Message.Trust;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a replica that has just started may take part. Its disk may be empty, old or damaged, so it may have
 * forgotten entries that it confirmed and votes that it gave.
 *
 * <p>The <i>catch-up target</i> is a progress that covers all it may have forgotten. It comes from the mark, from the
 * peers' reports or from an operator's word, whichever gives the lowest.
 *
 * <ul>
 *   <li>Until the target is known, the replica only reports.
 *   <li>It then enters the target's term with its vote spent, and votes only for a log that reaches the target.
 *   <li>The gate opens, and the replica may stand, once its own disk does.
 * </ul>
 *
 * <p>A forgotten promise may still be on its way, or lie with a silent peer, and complete a majority after the reports
 * were made. Nobody stands for a term before a majority is in the one before, so that promise is of the reports' term
 * or the next. Unless a leader's report rules this out, the witnesses are first made to enter that next term, the
 * <i>fence</i>, and report again.
 *
 * <p>A log of a history that {@link Histories gives way} counts for nothing, however far it goes. Its term still does,
 * so the others go on in an era above it, and then replace it as they would any older log.
 */
final class VoteGate {
    private static final Logger logger = LoggerFactory.getLogger(VoteGate.class);
    private static final long ASK_EVERY_MS = 100;
    private static final long REPORT_HOLDS_FOR_MS = 2000;
    private static final long LISTEN_IF_ALONE_MS = 1500;
    private static final long LISTEN_BEFORE_WORD_MS = 1000;

    /** A caller may have been a newcomer whose move was then called off. */
    private static final long CALL_COUNTS_FOR_MS = 10_000;

    /** A fence costs an election, so slow peers and an election that is under way get this long. */
    private static final long FENCE_AFTER_MS = 300;

    private static final String UNLESS_VOUCHED = "; put the lost disks back, or vouch to go on with what is left";

    private record Heard(Report report, long atMs) {}

    private final Raft raft;
    private final RaftLog log;
    private final long run;
    private final Founders founders;
    private List<Integer> placed;
    private final Set<Integer> nodesToAsk;
    private final Map<Integer, Long> calledMs = new TreeMap<>();
    private final Map<Integer, Heard> heard = new TreeMap<>();
    private @Nullable Mark mark;
    private @Nullable Progress target;

    /** The best log that the target came from. */
    private @Nullable Report guide;

    private boolean takesPart;
    private boolean open;
    private boolean mayRecoverUnsafely;
    private long askAtMs;
    private long fenceAtMs = Raft.NEVER;
    private long fence;

    VoteGate(Raft raft, List<Integer> members, @Nullable Mark mark) {
        this.raft = raft;
        this.mark = mark;
        log = raft.log;
        run = raft.random.nextLong();
        founders = new Founders(raft.self, run);
        placed = List.copyOf(members);
        nodesToAsk = new TreeSet<>(members);
        askAtMs = raft.nowMs;
        target = mark == null ? null : mark.progress();
        if (isBehindItsMark() && raft.writer.incomplete().isEmpty()) {
            raft.writer.saveIncomplete("its disk is older than what it acknowledged");
        }
        if (mark != null && admits(log.end()) && !isOfThisLog(mark.progress())) {
            this.mark = null;
            target = null;
            if (raft.writer.incomplete().isEmpty()
                    && !holdsEraOf(mark.progress().end())) {
                raft.writer.saveIncomplete("its disk holds another history than it acknowledged");
            }
        }
    }

    /** A disk from a lost stretch may go further than the mark, and yet lack what was promised. */
    private boolean isOfThisLog(Progress promised) {
        long era = Eras.of(log.end().term());
        return holdsEraOf(promised.end()) && (era == Eras.of(promised.end().term()) || era == Eras.of(promised.term()));
    }

    private boolean holdsEraOf(LogEnd end) {
        return end.equals(LogEnd.EMPTY) || log.lineage().has(Eras.of(end.term()));
    }

    private boolean isBehindItsMark() {
        return !open && mark != null && !mark.voters().equals(Voters.NONE) && !admits(log.end());
    }

    boolean takesPart() {
        return takesPart;
    }

    boolean isOpen() {
        return open;
    }

    /** Whether the replica may vote for such a log. */
    boolean admits(LogEnd candidate) {
        return open || (target != null && !candidate.isBefore(target.end()));
    }

    /** Whether its own log is of another history than the target. */
    boolean isAstray() {
        return !open && guide != null && Histories.areRivals(guide, report(run));
    }

    /** The log whose commits this replica is to defend: its own, or the one that it is catching up with. */
    Report history() {
        Report own = report(run);
        return open || guide == null || hasReachedTarget(log.end())
                ? own
                : new Report(
                        own.term(),
                        run,
                        guide.end(),
                        own.trust(),
                        guide.voters(),
                        false,
                        guide.lineage(),
                        own.founding(),
                        own.intact());
    }

    private boolean hasReachedTarget(LogEnd own) {
        return admits(own) && !isAstray();
    }

    List<Integer> placed() {
        return placed;
    }

    boolean recoverUnsafely() {
        mayRecoverUnsafely = !open;
        return mayRecoverUnsafely;
    }

    /** As if the replica had started now. It would otherwise wait for nodes that the log has left. */
    void onPlaced(List<Integer> members) {
        if (!open && !members.equals(placed)) {
            nodesToAsk.addAll(members);
            log.setFirstVoters(members);
        }
        placed = List.copyOf(members);
    }

    /** Another node holds a replica of this log, whatever this disk says of the members. */
    void onCallFrom(int node) {
        if (!open) {
            calledMs.put(node, raft.nowMs);
        }
    }

    void askForReport(int node) {
        raft.send(node, new Message.ReportRequest(0, run));
    }

    void askVotersForReports() {
        raft.sendToVoters(new Message.ReportRequest(0, run));
    }

    /** Every commit was on a quorum. So if these disks are current, as the operator has said, this log has them all. */
    boolean holdsAllOfAnIntactQuorum() {
        Map<Integer, Report> fresh = freshReports();
        return new Histories(placed, fresh).rivals().isEmpty()
                && log.voters().haveQuorum(voter -> {
                    Report report = fresh.get(voter);
                    return report != null && report.intact() && !log.end().isBefore(report.end());
                });
    }

    void onAsked(int by, long itsRun) {
        if (raft.term() == 0) {
            founders.onMet(by, itsRun);
        }
        raft.send(by, report(itsRun));
    }

    void onReport(int from, Report report) {
        if (report.run() == run) {
            heard.put(from, new Heard(report, raft.nowMs));
        }
    }

    /** It counts entries that are not yet durable, since a peer may have confirmed those. */
    private Report report(long askersRun) {
        Trust trust = open ? Trust.CURRENT : raft.writer.incomplete().isEmpty() ? Trust.UNPROVEN : Trust.INCOMPLETE;
        // A disk that has lost entries may name the wrong members. So may the mark, beside a log that goes as far.
        boolean markKnowsBest =
                isBehindItsMark() && heard.values().stream().noneMatch(peer -> admits(peer.report.end()));
        Voters voters = mark != null && markKnowsBest ? mark.voters() : log.voters();
        return new Report(
                raft.term(),
                askersRun,
                log.end(),
                trust,
                voters,
                raft.isSettledLeader(),
                log.lineage(),
                founders.report(),
                raft.isIntact());
    }

    long poll() {
        if (open) {
            return Raft.NEVER;
        }
        if (!hasReachedTarget(log.end())) {
            seekTarget();
        }
        // Taking part writes the target's term to the disk. If all copies were wiped, none would then pass for blank.
        if (target != null && (admits(LogEnd.EMPTY) || !witnesses(Raft.NEVER).areAllBlank())) {
            takesPart = true;
            raft.enterWithoutVote(target.term());
        }
        if (takesPart && hasReachedTarget(log.at(log.durableIndex())) && !raft.writer.isAbandoning()) {
            open = true;
            raft.writer.saveIncomplete("");
            logger.info("gate open group={}", raft.group);
            return Raft.NEVER;
        }
        if (raft.nowMs >= askAtMs) {
            askAtMs = raft.nowMs + ASK_EVERY_MS;
            nodesToAsk.addAll(witnesses(Raft.NEVER).possibleHolders());
            calledMs.values().removeIf(atMs -> raft.nowMs - atMs > CALL_COUNTS_FOR_MS);
            nodesToAsk.addAll(calledMs.keySet());
            nodesToAsk.remove(raft.self);
            var request = new Message.ReportRequest(raft.nowMs >= fenceAtMs ? fence : 0, run);
            nodesToAsk.forEach(node -> raft.send(node, request));
        }
        return askAtMs;
    }

    private void seekTarget() {
        Witnesses fresh = witnesses(REPORT_HOLDS_FOR_MS);
        Histories histories = fresh.histories();
        Optional<Integer> chosen = histories.chosenByUnsafeRecoveryOf(raft.self);
        if (mayRecoverUnsafely
                && (histories.rivals().isEmpty() || chosen.isPresent())
                && (silent(fresh).isEmpty() || raft.nowMs - raft.startedMs >= LISTEN_BEFORE_WORD_MS)) {
            mayRecoverUnsafely = false;
            Witnesses left = fresh.withoutLogsOf(chosen.map(histories::rivalsOf).orElse(List.of())::contains);
            Progress highest = left.highest();
            long term = Eras.termAfterUnsafeRecovery(highest);
            lowerTarget(new Progress(term, highest.end()), left.mostComplete(), true);
            return;
        }
        if (founders.joinThrough(fresh)) {
            lowerTarget(Progress.NONE, report(run), true);
            return;
        }
        if (!fresh.areEnough()
                || !histories.rivals().isEmpty()
                || mayHaveGrown(fresh)
                || !isBetter(fresh.highest(), fresh.mostComplete())
                || (fresh.areAllBlank() && !founders.admitAll(fresh))) {
            return;
        }
        if (fresh.leaveNoPromiseOpen()) {
            takeTarget(fresh.highest(), fresh);
        } else {
            fence = fence == 0 ? fresh.highest().term() + 1 : fence;
            fenceAtMs = Math.min(fenceAtMs, raft.nowMs + FENCE_AFTER_MS);
            Witnesses fenced = fresh.only(report -> report.term() >= fence);
            if (fenced.areEnough()) {
                takeTarget(fenced.highest().max(new Progress(fence, LogEnd.EMPTY)), fenced);
            }
        }
    }

    /**
     * Without a current witness, all the disks may be old copies, so the log goes on in a new era. Only one replica begins
     * it, and is then the others' current witness. Two eras at once would make a failed election look like a loss.
     */
    private void takeTarget(Progress found, Witnesses witnesses) {
        boolean isEmpty = found.end().equals(LogEnd.EMPTY);
        long era = Eras.of(found.end().term());
        boolean isOutlived = witnesses.haveACurrentVoter();
        if (isEmpty || (isOutlived && (Eras.of(found.term()) > era || witnesses.haveOneCurrentIn(era)))) {
            lowerTarget(found, witnesses.mostComplete(), isEmpty);
        } else if (isOutlived || witnesses.putTheAskerFirst()) {
            long term = Eras.termAfterRestart(found.term());
            lowerTarget(new Progress(term, found.end()), witnesses.mostComplete(), false);
        }
    }

    /** A log that was founded with one member may have grown since. Its other members soon call, if so. */
    private boolean mayHaveGrown(Witnesses fresh) {
        return fresh.voters().equals(List.of(raft.self))
                && (raft.nowMs - raft.startedMs <= LISTEN_IF_ALONE_MS
                        || !silent(fresh).isEmpty());
    }

    private boolean isBetter(Progress found, Report best) {
        return target == null
                || found.end().isBefore(target.end())
                || (guide != null && Histories.areRivals(guide, best));
    }

    private void lowerTarget(Progress found, Report best, boolean unproven) {
        if (isBetter(found, best)) {
            if (target != null && found.end().equals(LogEnd.EMPTY)) {
                logger.error("no replica has this log any more, so it starts again empty group={}", raft.group);
            }
            if (unproven) {
                raft.writer.abandonDamagedFiles();
            }
            target = found;
            guide = best;
            fenceAtMs = Raft.NEVER;
        }
    }

    private Witnesses witnesses(long maxAgeMs) {
        var all = new Witnesses(raft.self, placed, reports(maxAgeMs));
        return all.withoutLogsOf(all.histories()::isStray);
    }

    Map<Integer, Report> freshReports() {
        return reports(REPORT_HOLDS_FOR_MS);
    }

    private Map<Integer, Report> reports(long maxAgeMs) {
        Map<Integer, Report> reports = new TreeMap<>();
        heard.forEach((node, last) -> {
            if (raft.nowMs - last.atMs < maxAgeMs) {
                reports.put(node, last.report);
            }
        });
        reports.put(raft.self, report(run));
        return reports;
    }

    private Set<Integer> silent(Witnesses fresh) {
        Set<Integer> silent = witnesses(Raft.NEVER).possibleHolders();
        silent.addAll(calledMs.keySet());
        silent.removeAll(fresh.reports().keySet());
        return silent;
    }

    /**
     * The mark follows the disk: raised sooner, it would make a plain kill look like a loss. It falls before a
     * truncation for the same reason.
     */
    void updateMark() {
        if (target == null || !takesPart || raft.writer.isAbandoning()) {
            return;
        }
        LogEnd durable = log.at(log.durableIndex());
        var promised = new Progress(
                Math.max(raft.writer.savedTerm(), target.term()),
                open ? durable : isAstray() ? target.end() : durable.max(target.end()));
        var next = new Mark(promised, open ? log.voters() : mark == null ? Voters.NONE : mark.voters());
        if (!next.equals(mark)) {
            mark = next;
            raft.effects.mark(next);
        }
    }

    /** Empty once the gate is open. */
    String waitingFor() {
        if (open) {
            return "";
        }
        String incomplete = raft.writer.incomplete();
        return (incomplete.isEmpty() ? "its disk may be an old copy" : incomplete) + ": " + need();
    }

    private String need() {
        Witnesses fresh = witnesses(REPORT_HOLDS_FOR_MS);
        Set<Integer> silent = silent(fresh);
        if (silent.isEmpty() && !fresh.areEnough()) {
            placed.stream().filter(node -> !fresh.reports().containsKey(node)).forEach(silent::add);
        }
        if (target == null && silent.isEmpty() && !fresh.histories().rivals().isEmpty()) {
            return "nodes " + fresh.histories().rivals()
                    + " hold different histories of the log, and none is on most of its disks;"
                    + " put the right disks back, or vouch to go on with one that is running, or else with that of the first node vouched for";
        }
        if (target == null) {
            if (fresh.areEnough() && silent.isEmpty()) {
                return "it must hear once more from the other replicas";
            }
            return silent.isEmpty()
                    ? "too few replicas have an intact disk to show that nothing is lost" + UNLESS_VOUCHED
                    : "it must hear from nodes " + silent + " what it may have missed";
        }
        long index = target.end().index();
        LogEnd bestHeard = fresh.highest().end();
        if (admits(bestHeard)) {
            return "it must catch up to entry " + index;
        }
        if (silent.isEmpty()) {
            return "no replica has entry " + index + " any more" + UNLESS_VOUCHED;
        }
        // Nodes that joined later run no replica until the controller is back, which may be waiting for them.
        String ifWiped = bestHeard.equals(LogEnd.EMPTY) ? ", or make a new cluster if their disks are empty too" : "";
        return "it must catch up to entry " + index + ", which no running replica has; start nodes " + silent + ifWiped;
    }
}
