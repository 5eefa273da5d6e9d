package harborwatch.clustersim.raft;

import harborwatch.clustersim.Mutant;
import java.io.IOException;
import java.nio.file.Path;

/** A mistake that a Raft could make, as a change to one piece of the core's source. */
enum PlantedBug {
    /** As Ratis does when a new leader drops a joint membership. */
    SWAPS_A_MEMBER_IN_ONE_STEP(
            "MemberChange",
            "new Voters(List.copyOf(goal), voters)",
            "new Voters(List.copyOf(goal), goal.contains(raft.self) ? List.of() : voters)",
            Rule.LEADER_COMPLETENESS,
            1),
    FORGETS_THE_OUTGOING_VOTERS(
            "Voters",
            "isJoint() ? leadIn(outgoing, counts) : Integer.MAX_VALUE",
            "Integer.MAX_VALUE",
            Rule.LEADER_COMPLETENESS,
            1),
    COUNTS_JOINT_VOTERS_AS_ONE_SET(
            "Voters", "return lead(counts) > 0;", "return leadIn(all(), counts) > 0;", Rule.LEADER_COMPLETENESS, 1),
    A_NEW_LEADER_DROPS_JOINT_VOTERS(
            "Leader",
            "firstIndex, log.voters())",
            "firstIndex, log.voters().incoming().contains(raft.self) ? Voters.of(log.voters().incoming()) : log.voters())",
            Rule.LEADER_COMPLETENESS,
            1),
    LEAVES_THE_VOTERS_JOINT(
            "MemberChange", "now.isJoint() ? Voters.of(now.incoming())", "now.isJoint() ? now", Rule.RECOVERS, 1),
    /** As Ratis does. */
    A_NEWCOMER_GIVES_NO_VOTE(
            "Raft",
            "&& gate.admits(theirs)",
            "&& gate.admits(theirs) && log.voters().contains(self)",
            Rule.MAJORITY_SUFFICES,
            108),
    /** As Ratis does. */
    NO_VOTE_FOR_AN_UNKNOWN_CANDIDATE(
            "Raft",
            "&& wouldVoteFor(theirs)",
            "&& wouldVoteFor(theirs) && (log.voters().contains(candidate) || !log.voters().contains(self))",
            Rule.MAJORITY_SUFFICES,
            36),
    /** Figure 3.7 of the thesis. */
    COMMITS_AN_EARLIER_TERMS_ENTRY("Leader", "onMajority >= firstIndex", "true", Rule.LEADER_COMPLETENESS, 153),
    VOTES_BEFORE_THE_FSYNC(
            "Raft",
            "send(candidate, new Message.Vote(term))",
            "effects.send(candidate, new Message.Vote(term))",
            Rule.DURABLE_FIRST,
            1),
    CONFIRMS_BEFORE_THE_WRITE(
            "Follower", "matched, stored, raft.node", "matched, matched, raft.node", Rule.DURABLE_FIRST, 1),
    /** The thesis's erratum. */
    CHANGES_MEMBERS_BEFORE_ITS_FIRST_COMMIT(
            "MemberChange",
            "!isUnderWay() || !log.areMembersCommitted()",
            "!isUnderWay()",
            Rule.LEADER_COMPLETENESS,
            6),
    VOTES_TWICE("Raft", "(votedFor == 0 || votedFor == candidate)", "true", Rule.ONE_LEADER_A_TERM, 23),
    /** As 0.14.0 does where a follower's copy completes a majority. */
    A_FOLLOWER_COMMITS_AS_IT_STORES(
            "Follower",
            "log.commit(Math.min(leaderCommit, stored))",
            "log.commit(stored)",
            Rule.LEADER_COMMITS_FIRST,
            1),
    COUNTS_A_TRUNCATED_WRITE("Follower", "raft.writer.onTruncated(entry.index());", "", Rule.LOG_MATCHING, 125),
    TRUSTS_ANY_DISK("VoteGate", "mark == null ? null : mark.progress()", "Progress.NONE", Rule.LEADER_COMPLETENESS, 2),
    /** As the vote gate of 0.5.0 does. */
    SETS_NO_FENCE("VoteGate", "fresh.leaveNoPromiseOpen()", "true", Rule.LEADER_COMPLETENESS, 2);

    private final String file;
    private final String right;
    private final String wrong;
    final Rule broken;
    /** The search begins here, where it last ended, only to save time. */
    final long firstSeed;

    PlantedBug(String file, String right, String wrong, Rule broken, long firstSeed) {
        this.file = file;
        this.right = right;
        this.wrong = wrong;
        this.broken = broken;
        this.firstSeed = firstSeed;
    }

    Mutant plant(Path folder) throws IOException, ReflectiveOperationException {
        return new Mutant("raft/" + file + ".java", right, wrong, folder, RaftSimulation.class, "run");
    }
}
