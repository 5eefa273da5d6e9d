package harborwatch.storage.gate;

import harborwatch.storage.disk.ProgressMark;
import harborwatch.storage.disk.ReplicaFolder;
import harborwatch.stream.log.VoteGate;
import harborwatch.stream.log.VoteGate.LogEnd;
import harborwatch.stream.log.VoteGate.Progress;
import harborwatch.stream.log.VoteGate.Report;
import harborwatch.stream.log.VoteGate.Trust;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's {@link VoteGate}. It takes the target from the progress mark, from the peers' reports or from an
 * operator's word, whichever gives the lowest. Only the replica's keeper thread changes it.
 */
public final class LocalVoteGate {
    private static final Logger log = LoggerFactory.getLogger(LocalVoteGate.class);
    private static final Duration LISTEN_IF_ALONE = Duration.ofMillis(1500);
    private static final String UNLESS_VOUCHED = "; put the lost disks back, or vouch to go on with what is left";

    /** What the replica holds now. */
    public record Holdings(Progress progress, List<Set<Integer>> voters) {}

    /** The other replicas of a log. */
    public interface Witnesses {
        /** The reports of the nodes that answered. */
        Map<Integer, Report> ask(int group, Set<Integer> nodes);
    }

    private final int group;
    private final int self;
    private final ReplicaFolder folder;
    private final ProgressMark mark;
    private final Witnesses witnesses;
    private final LongSupplier nanoTime;
    private final Set<Integer> nodesToAsk = new TreeSet<>();
    private final Map<Integer, Report> heard = new HashMap<>();
    private final Set<Integer> callers = ConcurrentHashMap.newKeySet();
    private long inspectedNs;
    private volatile @Nullable Supplier<Holdings> holdings;
    private volatile @Nullable Progress target;
    private volatile boolean open;
    private volatile boolean vouched;
    private volatile String waitingFor = "checking its disk";

    public LocalVoteGate(
            int group,
            int self,
            List<Integer> members,
            ReplicaFolder folder,
            ProgressMark mark,
            Witnesses witnesses,
            LongSupplier nanoTime) {
        this.group = group;
        this.self = self;
        this.folder = folder;
        this.mark = mark;
        this.witnesses = witnesses;
        this.nanoTime = nanoTime;
        nodesToAsk.addAll(members);
    }

    /** Another node holds a replica of this log, whatever this disk says of the members. */
    public void onCallFrom(int node) {
        if (!open) {
            callers.add(node);
        }
    }

    /** Shuts the gate, and answers no peer until the disk has been {@link #inspected}. */
    public void shut(String why) {
        holdings = null;
        open = false;
        waitingFor = why;
    }

    public void inspected(Holdings disk) throws IOException {
        target = mark.get().orElse(null);
        boolean behind = target != null && !admits(disk.progress().end());
        if (behind) {
            folder.markIncomplete("its disk is older than what it acknowledged");
        }
        heard.clear();
        callers.clear();
        inspectedNs = nanoTime.getAsLong();
        Holdings held =
                behind && !mark.members().isEmpty() ? new Holdings(disk.progress(), List.of(mark.members())) : disk;
        holdings = () -> held;
    }

    /** From now on, the log is running and changes. */
    public void watch(Supplier<Holdings> running) {
        holdings = running;
    }

    /** Asks the peers once, unless the mark shows that the disk is current. Returns the target to start with, if any. */
    public Optional<Progress> seekTarget() throws IOException {
        Report own = report();
        if (admits(own.progress().end())) {
            return Optional.ofNullable(target);
        }
        VoteGate.voters(own, heard).forEach(nodesToAsk::addAll);
        nodesToAsk.addAll(callers);
        nodesToAsk.remove(self);
        Map<Integer, Report> answers = witnesses.ask(group, nodesToAsk);
        heard.putAll(answers);
        // Read once: a word that comes after this line is kept for the next round.
        boolean onWord = vouched;
        Optional<Progress> found = onWord ? Optional.of(VoteGate.highest(own, answers)) : provenTarget(own);
        Progress known = target;
        if (found.isPresent() && (known == null || found.get().end().isBefore(known.end()))) {
            if (known != null && found.get().end().equals(LogEnd.EMPTY)) {
                log.error("no replica has this log any more, so it starts again empty group={}", group);
            }
            if (onWord || found.get().end().equals(LogEnd.EMPTY)) {
                folder.keepWhatWasSetAside();
            }
            mark.set(found.get());
            target = found.get();
        }
        if (onWord) {
            vouched = false;
        }
        explain(own, answers);
        // Starting writes the target's term to the disk. If all copies were wiped, none would then pass for blank.
        boolean blankSoFar = VoteGate.highest(own, heard).equals(Progress.NONE);
        return blankSoFar && !admits(LogEnd.EMPTY) ? Optional.empty() : Optional.ofNullable(target);
    }

    /** A log that was founded with one member may have grown since. Its other members soon call, if so. */
    private Optional<Progress> provenTarget(Report own) {
        boolean alone = VoteGate.voters(own, heard).equals(List.of(Set.of(self)));
        boolean listened = nanoTime.getAsLong() - inspectedNs > LISTEN_IF_ALONE.toNanos();
        return alone && !(listened && heard.keySet().containsAll(callers))
                ? Optional.empty()
                : VoteGate.catchUpTarget(own, self, heard);
    }

    /** Opens the gate if the running log has reached the target. */
    public void review() throws IOException {
        if (!open && seekTarget().isPresent() && admits(report().progress().end())) {
            if (report().voters().equals(List.of(Set.of(self)))) {
                // No peer has a copy, and damage can look like a torn tail.
                folder.keepWhatWasSetAside();
            }
            folder.markComplete();
            openAndForgetWord();
            log.info("gate open group={}", group);
        }
        if (open) {
            mark.noteMembers(report().voters().getFirst());
        }
    }

    /** In one step with {@link #vouch}, or a late word would be kept for a start that nobody vouched for. */
    private synchronized void openAndForgetWord() {
        open = true;
        vouched = false;
    }

    private void explain(Report own, Map<Integer, Report> answers) throws IOException {
        Set<Integer> silent = new TreeSet<>();
        VoteGate.voters(own, heard).forEach(silent::addAll);
        silent.addAll(callers);
        silent.remove(self);
        silent.removeAll(answers.keySet());
        String need = need(VoteGate.highest(own, answers).end(), silent);
        waitingFor = folder.incomplete().orElse("its disk may be an old copy") + ": " + need;
    }

    private String need(LogEnd bestHeard, Set<Integer> silent) {
        Progress known = target;
        if (known == null) {
            return silent.isEmpty()
                    ? "too few replicas have an intact disk to show that nothing is lost" + UNLESS_VOUCHED
                    : "it must hear from nodes " + silent + " what it may have missed";
        }
        long index = known.end().index();
        if (VoteGate.admits(known, bestHeard)) {
            return "it must catch up to entry " + index;
        }
        if (silent.isEmpty()) {
            return "no replica has entry " + index + " any more" + UNLESS_VOUCHED;
        }
        // Nodes that joined later run no replica until the controller is back, which may be waiting for them.
        String ifWiped = bestHeard.equals(LogEnd.EMPTY) ? ", or make a new cluster if their disks are empty too" : "";
        return "it must catch up to entry " + index + ", which no running replica has; start nodes " + silent + ifWiped;
    }

    /** Whether the replica may vote for such a log, or stand with it. */
    public boolean admits(LogEnd candidate) {
        Progress known = target;
        return open || (known != null && VoteGate.admits(known, candidate));
    }

    /** A sole member elects itself without a message that could be refused, so it must not run while it is behind. */
    public boolean mayRunWith(List<Set<Integer>> voters, LogEnd own) {
        return admits(own) || !voters.contains(Set.of(self));
    }

    /** Must return before the promise leaves the node. */
    public void promise(Progress progress) throws IOException {
        mark.raise(progress);
    }

    public Report report() throws IOException {
        Supplier<Holdings> source = holdings;
        if (source == null) {
            throw new IOException("log " + group + " is not ready: " + waitingFor);
        }
        boolean incomplete = folder.incomplete().isPresent();
        Holdings now = source.get();
        Trust trust = incomplete ? Trust.INCOMPLETE : isCurrent(now.progress()) ? Trust.CURRENT : Trust.UNPROVEN;
        return new Report(now.progress(), trust, now.voters());
    }

    /** Peers rely on the term too, which an old disk may lack although it has every entry. */
    private boolean isCurrent(Progress disk) {
        Progress known = target;
        return open || (known != null && disk.max(known).equals(disk));
    }

    /** The members as far as is known, for a log that has no membership entry yet. */
    public Set<Integer> voters() throws IOException {
        return VoteGate.voters(report(), heard).getFirst();
    }

    /** Takes the operator's word that no silent or damaged disk holds more. False if the gate was open. */
    public synchronized boolean vouch() {
        vouched = !open;
        return !open;
    }

    public boolean isOpen() {
        return open;
    }

    /** Empty when the gate is open. */
    public String waitingFor() {
        return open ? "" : waitingFor;
    }
}
