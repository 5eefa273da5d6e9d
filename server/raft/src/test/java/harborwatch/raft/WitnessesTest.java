package harborwatch.raft;

import static harborwatch.raft.Message.Trust.CURRENT;
import static harborwatch.raft.Message.Trust.INCOMPLETE;
import static harborwatch.raft.Message.Trust.UNPROVEN;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.raft.Message.Report;
import harborwatch.raft.Message.Trust;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Node 1 asks. */
class WitnessesTest {
    private static final List<Integer> THREE = List.of(1, 2, 3);
    private static final List<Integer> FIVE = List.of(1, 2, 3, 4, 5);
    private static final Report BLANK = new Report(
            0,
            0,
            LogEnd.EMPTY,
            INCOMPLETE,
            Voters.of(THREE),
            false,
            Lineage.NONE,
            new Message.Founding(0, List.of(), List.of()),
            false);

    @Test
    void aBrandNewLogStartsOnlyWhenAllItsMembersSaySo() {
        assertThat(heard(BLANK, BLANK).areEnough()).isFalse();
        assertThat(heard(BLANK, BLANK, BLANK).areEnough()).isTrue();
    }

    @Test
    void twoWipedDisksOfThreeAreNotTakenForANewLog() {
        assertThat(heard(BLANK, BLANK, report(CURRENT, THREE)).areEnough()).isFalse();
    }

    @Test
    void theMembersComeFromTheMostCompleteLog() {
        Witnesses heard = heard(BLANK, report(CURRENT, List.of(1, 4, 5)), report(CURRENT, List.of(1, 4, 5)));

        assertThat(heard.voters()).containsExactly(1, 4, 5);
        assertThat(heard.areEnough()).isFalse();
    }

    @Test
    void besideASilentPeerItTakesAMajorityOfCurrentDisks() {
        Report rebooted = report(UNPROVEN, FIVE);
        Report current = report(CURRENT, FIVE);

        assertThat(heard(rebooted, rebooted, current, current).areEnough()).isFalse();
        assertThat(heard(rebooted, current, current, current).areEnough()).isTrue();
        assertThat(heard(rebooted, rebooted, rebooted, rebooted, rebooted).areEnough())
                .isTrue();
    }

    @Test
    void halfOfFourCouldMissTheCommitThatMadeThemThree() {
        Report current = report(CURRENT, List.of(1, 2, 3, 4));

        assertThat(heard(BLANK, current, current).areEnough()).isFalse();
    }

    @Test
    void oneOfTwoIsEnoughOnlyIfTheLogIsStillOnThoseTwo() {
        Witnesses heard = heard(BLANK, report(CURRENT, List.of(1, 2)));

        assertThat(new Witnesses(1, List.of(1, 2), heard.reports()).areEnough()).isTrue();
        assertThat(new Witnesses(1, List.of(4), heard.reports()).areEnough()).isFalse();
    }

    /** The log left node 3 for node 4, and node 3 is now joining again. */
    @Test
    void anOldDiskIsNoWitnessWhileANodeThatABlankOneNamesIsSilent() {
        Report old = report(UNPROVEN, THREE);
        Report behind = report(CURRENT, THREE);
        var rejoining = new Report(
                0,
                0,
                LogEnd.EMPTY,
                INCOMPLETE,
                Voters.of(List.of(1, 2, 4)),
                false,
                Lineage.NONE,
                new Message.Founding(0, List.of(), List.of()),
                false);

        assertThat(heard(old, behind, rejoining).areEnough()).isFalse();
        assertThat(heard(old, behind, rejoining, behind).areEnough()).isTrue();
    }

    @Test
    void onlyALeaderWhoseVotersAreAllHeardSparesTheFence() {
        Report follower = report(CURRENT, FIVE);
        var leader = new Report(
                follower.term(),
                0,
                follower.end(),
                CURRENT,
                Voters.of(FIVE),
                true,
                Lineage.NONE,
                new Message.Founding(0, List.of(), List.of()),
                false);

        assertThat(heard(BLANK, leader, follower, follower, follower).leaveNoPromiseOpen())
                .isTrue();
        assertThat(heard(BLANK, leader, follower, follower).leaveNoPromiseOpen())
                .isFalse();
        assertThat(heard(BLANK, follower, follower, follower, follower).leaveNoPromiseOpen())
                .isFalse();
    }

    private static Report report(Trust trust, List<Integer> voters) {
        return new Report(
                2,
                0,
                new LogEnd(2, 9),
                trust,
                Voters.of(voters),
                false,
                Lineage.NONE,
                new Message.Founding(0, List.of(), List.of()),
                false);
    }

    private static Witnesses heard(Report... fromNodeOneOn) {
        Map<Integer, Report> reports = new TreeMap<>();
        Stream.of(fromNodeOneOn).forEach(report -> reports.put(reports.size() + 1, report));
        return new Witnesses(1, THREE, reports);
    }
}
