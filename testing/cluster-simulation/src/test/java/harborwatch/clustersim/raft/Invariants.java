package harborwatch.clustersim.raft;

import com.google.errorprone.annotations.FormatMethod;
import harborwatch.raft.Entry;
import harborwatch.raft.LogEnd;
import harborwatch.raft.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Watches every replica of one log from outside, and checks each thing that one does against Raft's guarantees. */
public final class Invariants {
    private record Logged(LogEnd previous, Entry entry) {}

    /** How many checkpoints were copied. */
    int copies;

    private final Map<Long, Integer> leaders = new HashMap<>();
    private final NavigableMap<Long, LogEnd> logsWhenElected = new TreeMap<>();
    private final Map<LogEnd, Logged> logged = new HashMap<>();
    private final List<Entry> committed = new ArrayList<>();
    /** By the term in which it was first known to be so. */
    private final NavigableMap<Long, LogEnd> lastCommitted = new TreeMap<>();

    private final Map<Integer, Disk> disks = new TreeMap<>();
    private Entry.@Nullable Members committedMembers;
    private int changes;
    private boolean excused;
    private boolean mayFork;

    @FormatMethod
    static void require(boolean holds, Rule rule, String what, Object... values) {
        if (!holds) {
            throw new AssertionError(rule + ": " + what.formatted(values));
        }
    }

    /** More disks were harmed than Raft can bear, so nothing is checked any more. */
    public void excuse() {
        excused = true;
        mayFork = true;
    }

    /** The log may go on from old disks. Terms and entries must still be unique among all its histories. */
    void allowHistories() {
        mayFork = true;
    }

    /** This is now the node's disk, or it has none. */
    public void watch(int node, @Nullable Disk disk) {
        disks.compute(node, (_, _) -> disk);
    }

    public int changesOfMembers() {
        return changes;
    }

    int commits() {
        return committed.size();
    }

    int elections() {
        return logsWhenElected.size();
    }

    void onLeader(int leader, long term) {
        int first = leaders.computeIfAbsent(term, _ -> leader);
        require(
                first == leader || excused,
                Rule.ONE_LEADER_A_TERM,
                "nodes %d and %d lead term %d",
                first,
                leader,
                term);
    }

    void onElected(long term, LogEnd log) {
        if (!excused) {
            require(logsWhenElected.put(term, log) == null, Rule.ONE_LEADER_A_TERM, "term %d is led twice", term);
            Map.Entry<Long, LogEnd> before = lastCommitted.lowerEntry(term);
            if (before != null) {
                requireInLog(before.getValue(), term, log);
            }
        }
    }

    void requireInLog(LogEnd entry, long term, LogEnd log) {
        require(isInLog(entry, log), Rule.LEADER_COMPLETENESS, "the leader of term %d lacks %s", term, entry);
    }

    boolean isInLog(LogEnd entry, LogEnd log) {
        LogEnd reached = log;
        while (reached.index() > entry.index()) {
            reached = Objects.requireNonNull(logged.get(reached)).previous;
        }
        return reached.equals(entry);
    }

    /** By induction, logs match if each entry is always the same, and always follows the same one. */
    void onLogged(LogEnd previous, Entry entry) {
        var seen = new Logged(previous, entry);
        Logged first = logged.putIfAbsent(entry.end(), seen);
        require(
                first == null || (first.previous.equals(previous) && isSame(first.entry, entry)) || excused,
                Rule.LOG_MATCHING,
                "%s differs from %s",
                seen,
                first == null ? "" : first);
    }

    @SuppressWarnings("ReferenceEquality") // Entries are never copied, and their payloads may be large.
    private static boolean isSame(Entry one, Entry other) {
        return one == other;
    }

    void onSent(int node, Disk disk, Message message) {
        if (!(message instanceof Message.ReportRequest)) {
            require(message.term() <= disk.term, Rule.DURABLE_FIRST, "node %d sent %s", node, message);
        }
        if (message instanceof Message.Ack ack) {
            require(ack.stored() <= disk.end().index(), Rule.DURABLE_FIRST, "node %d sent %s", node, ack);
        } else if (message instanceof Message.Append append) {
            LogEnd previous = append.previous();
            for (Entry entry : append.entries()) {
                onLogged(previous, entry);
                previous = entry.end();
            }
        }
    }

    void onCommitted(int node, long term, Disk disk, long first, long last) {
        require(last <= disk.end().index(), Rule.DURABLE_FIRST, "node %d committed %d", node, last);
        if (mayFork || last < committed.size()) {
            return;
        }
        require(first <= committed.size(), Rule.COMMITTED_NEVER_CHANGES, "node %d skipped to entry %d", node, first);
        require(
                Objects.equals(leaders.get(term), node),
                Rule.LEADER_COMMITS_FIRST,
                "node %d committed %d in term %d",
                node,
                last,
                term);
        while (committed.size() <= last) {
            Entry entry = disk.get(committed.size());
            committed.add(entry);
            if (entry instanceof Entry.Members members) {
                changes += committedMembers == null || committedMembers.voters().equals(members.voters()) ? 0 : 1;
                committedMembers = members;
            }
        }
        LogEnd end = committed.getLast().end();
        lastCommitted.put(term, end);
        logsWhenElected.tailMap(term, false).forEach((later, log) -> requireInLog(end, later, log));
        disks.forEach((other, its) -> requireUnelectableWithout(end, other, its));
    }

    /** This finds at once what would otherwise need a further series of faults to show. */
    private void requireUnelectableWithout(LogEnd entry, int node, Disk disk) {
        if (!disk.isSound() || disk.holds(entry)) {
            return;
        }
        List<Entry.Members> memberships = disk.memberships();
        List<List<Integer>> voters = memberships.isEmpty() ? List.of() : setsOf(memberships.getLast());
        Predicate<Integer> wouldVote = voter -> {
            Disk its = disks.get(voter);
            return its != null && its.isSound() && !disk.end().isBefore(its.end());
        };
        require(
                voters.stream().noneMatch(set -> set.contains(node))
                        || voters.stream()
                                .anyMatch(set -> set.stream().filter(wouldVote).count() <= set.size() / 2),
                Rule.LEADER_COMPLETENESS,
                "node %d could be elected by %s without %s",
                node,
                voters,
                entry);
    }

    /** Each of which must have a majority. */
    private static List<List<Integer>> setsOf(Entry.Members members) {
        return Stream.of(members.voters().incoming(), members.voters().outgoing())
                .filter(set -> !set.isEmpty())
                .toList();
    }

    void onApplied(int node, Entry entry) {
        require(
                mayFork || isSame(committed.get((int) entry.index()), entry),
                Rule.COMMITTED_NEVER_CHANGES,
                "node %d applied %s",
                node,
                entry);
    }

    /** The committed members, and any that may yet take their place. */
    public List<List<Integer>> possibleVoters() {
        Entry.Members settled = committedMembers;
        return settled == null
                ? List.of()
                : logged.values().stream()
                        .map(Logged::entry)
                        .filter(entry -> !entry.end().isBefore(settled.end()))
                        .flatMap(entry -> entry instanceof Entry.Members members ? setsOf(members).stream() : null)
                        .toList();
    }
}
