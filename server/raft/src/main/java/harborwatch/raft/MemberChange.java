package harborwatch.raft;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a leader's voters toward those that were asked for (thesis, 4.1 and 4.2).
 *
 * <ul>
 *   <li>One voter is added or removed at a time, so that any old majority meets any new one.
 *   <li>The last membership entry is committed first. The leader's term begins with one, so no change comes before a
 *       commit in that term, which the thesis's erratum requires.
 *   <li>A newcomer is a learner until it has caught up and its vote gate is open. Only the leader knows of learners.
 *   <li>A log that grows waits for all its newcomers, since half of an even number of voters may be in one site.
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
        return !goal.isEmpty();
    }

    boolean isStaying(Replication follower) {
        return goal.contains(follower.node);
    }

    void aimAt(Collection<Integer> nodes) {
        goal = Set.copyOf(nodes);
        replicateToAll();
    }

    /** Makes the leader's followers match the voters and the newcomers. */
    void replicateToAll() {
        Set<Integer> wanted = new TreeSet<>(goal);
        wanted.addAll(log.voters());
        wanted.remove(raft.self);
        followers.removeIf(follower -> !wanted.remove(follower.node));
        wanted.forEach(node -> followers.add(new Replication(raft, node)));
        followers.forEach(follower -> follower.setVoter(log.voters().contains(follower.node)));
    }

    /** Takes the next step if it can. True if all that is left is for this replica to go. */
    boolean advance() {
        if (goal.isEmpty() || !log.areMembersCommitted()) {
            return false;
        }
        List<Replication> learners =
                followers.stream().filter(follower -> !follower.isVoter()).toList();
        if (!learners.isEmpty()) {
            promoteOneOf(learners);
            return false;
        }
        // A silent voter goes first, since the next step needs a majority of those that are left.
        Optional<Replication> leaving = followers.stream()
                .filter(follower -> !isStaying(follower))
                .min(Comparator.comparing(Replication::answers));
        if (leaving.isPresent()) {
            remove(leaving.get());
        } else if (goal.contains(raft.self)) {
            goal = Set.of();
        } else {
            return true;
        }
        return false;
    }

    private void promoteOneOf(List<Replication> learners) {
        List<Integer> ready = learners.stream()
                .filter(learner -> learner.isCaughtUp() && learner.isWhole())
                .map(learner -> learner.node)
                .toList();
        boolean waitsForAll = goal.size() > log.voters().size() && log.voters().size() % 2 == 1;
        if (ready.size() >= (waitsForAll ? learners.size() : 1)) {
            append(Stream.concat(log.voters().stream(), Stream.of(ready.getFirst()))
                    .toList());
            return;
        }
        if (learners.stream()
                .anyMatch(learner -> learner.stalledForMs() > GIVE_UP_AFTER_STALL_MS
                        || learner.silentForMs() > GIVE_UP_AFTER_SILENCE_MS)) {
            logger.info("a newcomer does not answer, or gets no entries group={} members={}", raft.group, goal);
            aimAt(List.of());
        }
    }

    private void remove(Replication leaving) {
        List<Integer> left =
                log.voters().stream().filter(node -> node != leaving.node).toList();
        long answering = followers.stream()
                .filter(follower -> left.contains(follower.node) && follower.isPrompt())
                .count();
        if (1 + answering > left.size() / 2) {
            append(left);
        }
    }

    private void append(List<Integer> voters) {
        log.append(new Entry.Members(raft.term(), log.end().index() + 1, voters));
        replicateToAll();
    }
}
