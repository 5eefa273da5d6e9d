package harborwatch.control;

import com.google.common.collect.Maps;
import harborwatch.control.balance.Balancer;
import harborwatch.control.balance.Balancer.Move;
import harborwatch.control.plan.Claims;
import harborwatch.control.plan.Health;
import harborwatch.control.topology.Topology;
import harborwatch.model.CellMap;
import harborwatch.stream.shard.ShardReport;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** For one term of the controller: keeps the cell map true from the workers' reports, and has the balancer's moves made. */
final class CellMover {
    private static final Logger log = LoggerFactory.getLogger(CellMover.class);
    private static final long FORGET_MOVE_AFTER_MS = 20_000;
    /** A smaller cluster gains nothing, since a coast reaches all of its shards anyway (journal/placement.md). */
    private static final int FEWEST_NODES_TO_GATHER = 12;

    /** For so long a new node is still compiling. */
    private static final long NEW_FOR_MS = 120_000;

    /** By then a new worker has read its tracks, and the senders have resent what they held back. */
    private static final long TAKEOVER_LASTS_MS = 8_000;

    private final Workers workers;
    private final Supplier<Health> health;
    private final Balancer balancer = new Balancer();
    private final Queue<ShardReport> answers = new ConcurrentLinkedQueue<>();
    private final Queue<Move> declined = new ConcurrentLinkedQueue<>();
    private final Map<Integer, ShardReport> newest = new TreeMap<>();
    private final Map<Move, Long> startedAtMs = new LinkedHashMap<>();
    private final Map<Integer, Long> takenOverAtMs = new HashMap<>();

    private CellMap cells;
    private long plannedAtMs;

    CellMover(Workers workers, Supplier<Health> health, CellMap cells, long nowMs) {
        this.workers = workers;
        this.health = health;
        this.cells = cells;
        plannedAtMs = nowMs;
        // Any of them may have been lost with the controller's last leader.
        cells.owners().forEach(shard -> takenOverAtMs.put(shard, nowMs));
    }

    /** Returns the cell map as now known. */
    CellMap step(Topology topology, long nowMs) {
        workers.takeReports().forEach(report -> take(report, nowMs));
        for (ShardReport report; (report = answers.poll()) != null; ) {
            take(report, nowMs);
        }
        for (Move move; (move = declined.poll()) != null; ) {
            startedAtMs.remove(move);
        }
        startedAtMs
                .entrySet()
                .removeIf(move ->
                        cells.belongsTo(move.getKey().cells(), move.getKey().to())
                                || nowMs - move.getValue() > FORGET_MOVE_AFTER_MS);
        // Until the map shows a move, the cells' observations take a detour through their old owner.
        startedAtMs.keySet().stream().map(Move::to).distinct().forEach(this::ask);
        if (topology.balancing() && nowMs - plannedAtMs >= ReportSchedule.roundMs(topology.shardCount())) {
            plannedAtMs = nowMs;
            Health now = health.get();
            Set<Integer> led = now.reports().keySet();
            balancer.setNewcomers(Set.copyOf(Maps.filterValues(
                            now.reports(),
                            report -> report.group() >= cells.foundingShards()
                                    && now.upForMs().getOrDefault(report.leader(), 0L) < NEW_FOR_MS)
                    .keySet()));
            List<ShardReport> current = newest.values().stream()
                    .filter(report -> led.contains(report.shard()))
                    .toList();
            takenOverAtMs.values().removeIf(atMs -> nowMs - atMs >= TAKEOVER_LASTS_MS);
            balancer.setTakenOver(Set.copyOf(takenOverAtMs.keySet()));
            balancer.plan(
                            nowMs,
                            current,
                            cells,
                            List.copyOf(startedAtMs.keySet()),
                            topology.members().size() >= FEWEST_NODES_TO_GATHER)
                    .forEach(move -> start(move, nowMs));
        }
        return cells;
    }

    /** One that was overtaken may claim cells that its shard has since given away. */
    private void take(ShardReport report, long nowMs) {
        ShardReport last = newest.get(report.shard());
        if (last != null && last.epoch() != report.epoch()) {
            takenOverAtMs.put(report.shard(), nowMs);
        }
        if (last == null
                || last.epoch() != report.epoch()
                || last.position().sequence() <= report.position().sequence()) {
            newest.put(report.shard(), report);
            cells = Claims.accept(cells, report);
        }
    }

    private void ask(int shard) {
        var _ = workers.report(shard).thenAccept(answers::add);
    }

    private void start(Move move, long nowMs) {
        if (move.from() == move.to()) {
            cells = cells.assign(move.cells(), move.to());
            return;
        }
        log.info("moving-cells ranges={} from={} to={}", move.cells().ranges().size(), move.from(), move.to());
        startedAtMs.put(move, nowMs);
        var _ = workers.moveCells(move.from(), move.cells(), move.to())
                .exceptionally(_ -> false)
                .thenAccept(started -> {
                    if (!started) {
                        declined.add(move);
                    }
                });
    }
}
