package harborwatch.raft;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a leader's voters to those that were asked for, through {@link Voters} that are joint (thesis, 4.2 and 4.3).
 *
 * <ul>
 *   <li>The last membership entry is committed first. The leader's term begins with one, so no change comes before a
 *       commit in that term, which the thesis's erratum requires.
 *   <li>A newcomer is a learner until all have caught up and their vote gates are open. Only the leader knows of learners.
 *   <li>Joint voters that are committed only ever give way to their incoming ones, whoever leads and whatever was asked since.
 *   <li>A leader never removes itself, and never sends a voter the entry that removes it. So no replica has to
 *       stand or lead while its own log leaves it out.
 * </ul>
 */
final class MemberChange {
    private static final Logger logger = LoggerFactory.getLogger(MemberChange.class);

    /** A newcomer is silent while it installs a copy. */
    private static final long GIVE_UP_AFTER_SILENCE_MS = 15_000;

    /** On a slow link, its entries may wait behind megabytes of other logs'. */
    private static final long GIVE_UP_AFTER_STALL_MS = 60_000;

    private final Raft raft;
    private final RaftLog log;
    private final List<Replication> followers;
    private Set<Integer> goal = Set.of();

    MemberChange(Raft raft, List<Replication> followers) {
        this.raft = raft;
        this.followers = followers;
        log = raft.log;
    }

    boolean isUnderWay() {
        return !goal.isEmpty() || log.voters().isJoint();
    }

    boolean isStaying(Replication follower) {
        return (log.voters().isJoint() ? log.voters().incoming() : goal).contains(follower.node);
    }

    void aimAt(Collection<Integer> nodes) {
        goal = Set.copyOf(nodes);
        replicateToAll();
    }

    /** Makes the leader's followers match the voters and the newcomers. */
    void replicateToAll() {
        Set<Integer> wanted = new TreeSet<>(goal);
        wanted.addAll(log.voters().all());
        wanted.remove(raft.self);
        followers.removeIf(follower -> !wanted.remove(follower.node));
        wanted.forEach(node -> followers.add(new Replication(raft, node)));
        followers.forEach(follower -> follower.setVoter(log.voters().contains(follower.node)));
    }

    /** Takes the next step if it can. True if all that is left is for this replica to go. */
    boolean advance() {
        if (!isUnderWay() || !log.areMembersCommitted()) {
            return false;
        }
        Voters now = log.voters();
        if (!now.isJoint() && !areNewcomersReady()) {
            return false;
        }
        Voters next = now.isJoint() ? Voters.of(now.incoming()) : stepFrom(now.incoming());
        if (!next.contains(raft.self)) {
            return true;
        }
        if (next.equals(now)) {
            goal = Set.of();
        } else if (next.haveQuorum(this::isPrompt)) {
            append(next);
        }
        return false;
    }

    private boolean areNewcomersReady() {
        List<Replication> learners =
                followers.stream().filter(follower -> !follower.isVoter()).toList();
        if (learners.stream().allMatch(learner -> learner.isCaughtUp() && learner.isWhole())) {
            return true;
        }
        if (learners.stream()
                .anyMatch(learner -> learner.stalledForMs() > GIVE_UP_AFTER_STALL_MS
                        || learner.silentForMs() > GIVE_UP_AFTER_SILENCE_MS)) {
            logger.info("a newcomer does not answer, or gets no entries group={} members={}", raft.group, goal);
            aimAt(List.of());
        }
        return false;
    }

    private Voters stepFrom(List<Integer> voters) {
        if (goal.equals(Set.copyOf(voters))) {
            return Voters.of(goal);
        }
        if (raft.node.allowsJointVoters()) {
            return new Voters(List.copyOf(goal), voters);
        }
        // Beside 0.13.0, one voter comes or goes, so that old and new majorities meet. Newcomers go first, then the
        // silent.
        Set<Integer> next = new TreeSet<>(voters);
        int changing = Stream.concat(goal.stream(), voters.stream())
                .filter(node -> goal.contains(node) != next.contains(node))
                .min(Comparator.<Integer, Boolean>comparing(next::contains)
                        .thenComparing(node -> node == raft.self)
                        .thenComparing(this::isPrompt)
                        .thenComparing(Comparator.naturalOrder()))
                .orElseThrow();
        var _ = next.add(changing) || next.remove(changing);
        return Voters.of(next);
    }

    private boolean isPrompt(int node) {
        return node == raft.self || followers.stream().anyMatch(other -> other.node == node && other.isPrompt());
    }

    private void append(Voters voters) {
        logger.info(
                "changing voters group={} incoming={} outgoing={}", raft.group, voters.incoming(), voters.outgoing());
        log.append(new Entry.Members(raft.term(), log.end().index() + 1, voters));
        replicateToAll();
    }
}
