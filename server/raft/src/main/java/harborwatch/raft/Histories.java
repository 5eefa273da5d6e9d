package harborwatch.raft;

import harborwatch.raft.Message.Report;
import harborwatch.raft.Message.Trust;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Which replicas give way, where reports show two histories of one log. That follows when the log has gone on from old
 * disks, and a newer one comes back. Their terms say nothing of which was served last, so the disks are counted.
 *
 * @param placed the nodes that the log is said to be on
 */
record Histories(List<Integer> placed, Map<Integer, Report> reports) {
    /** Within one history, the log that an election would prefer has all that the other has committed. */
    static boolean areRivals(Report one, Report other) {
        return one.end().isBefore(other.end())
                ? other.lineage().lacks(one.lineage())
                : one.lineage().lacks(other.lineage());
    }

    /** The nodes whose logs have a rival among these. */
    List<Integer> rivals() {
        return reports.keySet().stream()
                .filter(node -> !rivalsOf(node).isEmpty())
                .toList();
    }

    List<Integer> rivalsOf(int node) {
        return reports.keySet().stream()
                .filter(other -> areRivals(of(node), of(other)))
                .toList();
    }

    /** Whether a rival has the better claim. If neither has, only an operator can choose. */
    boolean isStray(int node) {
        return betterRivalsOf(node).findAny().isPresent();
    }

    Stream<Report> betterRivalsOf(int node) {
        return rivalsOf(node).stream()
                .filter(rival -> claim(rival, node) > claim(node, rival))
                .map(this::of);
    }

    /** The rival whose history an unsafe recovery for that node lets go on: one that is running, or else its own. */
    Optional<Integer> chosenByUnsafeRecoveryOf(int node) {
        return rivals().stream()
                .filter(this::isCurrent)
                .findFirst()
                .or(() -> Optional.of(node).filter(rivals()::contains));
    }

    /** Each reason outweighs all that follow it. */
    private int claim(int node, int rival) {
        List<Long> apart = of(node).lineage().erasBeyond(of(rival).lineage());
        List<Integer> side = reports.keySet().stream()
                .filter(other -> apart.stream().anyMatch(of(other).lineage()::has))
                .toList();
        List<Integer> running = side.stream().filter(this::isCurrent).toList();
        return (isMostOf(running, placed) ? 8 : 0)
                + (hasOutlived(node, rival) ? 4 : 0)
                + (of(node).voters().haveQuorum(side::contains) ? 2 : 0)
                + (isMostOf(side, placed) ? 1 : 0);
    }

    /** Only an unsafe recovery lets a log go on from old disks without hearing a voter that is current. */
    private boolean hasOutlived(int node, int rival) {
        return isCurrent(node)
                && of(rival).voters().contains(node)
                && !of(rival).lineage().hasUnsafeRecoverySince(of(node).lineage());
    }

    private boolean isCurrent(int node) {
        return of(node).trust() == Trust.CURRENT;
    }

    private static boolean isMostOf(List<Integer> side, List<Integer> nodes) {
        return 2 * nodes.stream().filter(side::contains).count() > nodes.size();
    }

    private Report of(int node) {
        return Objects.requireNonNull(reports.get(node));
    }
}
