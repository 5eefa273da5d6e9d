package harborwatch.control;

import com.google.common.geometry.S2CellId;
import harborwatch.control.balance.Balancer;
import harborwatch.control.balance.Balancer.Move;
import harborwatch.control.plan.Claims;
import harborwatch.control.topology.Topology;
import harborwatch.model.CellMap;
import harborwatch.stream.shard.ShardReport;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** For one term of the controller: surveys the workers, keeps the cell map true, and has the balancer's moves made. */
final class CellKeeper {
    private static final Logger log = LoggerFactory.getLogger(CellKeeper.class);
    private static final long SURVEY_EVERY_MS = 1000;
    // Time for the answers to a survey to come in before they are judged.
    private static final long PLAN_AFTER_SURVEY_MS = 200;
    private static final long FORGET_MOVE_AFTER_MS = 12_000;

    private final Workers workers;
    private final Balancer balancer = new Balancer();
    private final Queue<ShardReport> answers = new ConcurrentLinkedQueue<>();
    private final Queue<Move> declined = new ConcurrentLinkedQueue<>();
    private final Map<Integer, ShardReport> surveyed = new TreeMap<>();
    private final Map<Move, Long> startedAtMs = new LinkedHashMap<>();
    private CellMap cells;
    private long surveyedAtMs;
    private boolean planned = true;

    CellKeeper(Workers workers, CellMap cells, long nowMs) {
        this.workers = workers;
        this.cells = cells;
        surveyedAtMs = nowMs - SURVEY_EVERY_MS;
    }

    /** Returns the cell map as now known: the same object until it changes. */
    CellMap step(Topology topology, long nowMs) {
        for (ShardReport report; (report = answers.poll()) != null; ) {
            cells = Claims.accept(cells, report);
            surveyed.put(report.shard(), report);
        }
        for (Move move; (move = declined.poll()) != null; ) {
            startedAtMs.remove(move);
        }
        startedAtMs
                .entrySet()
                .removeIf(move -> isDone(move.getKey()) || nowMs - move.getValue() > FORGET_MOVE_AFTER_MS);
        if (!planned && nowMs - surveyedAtMs >= PLAN_AFTER_SURVEY_MS) {
            planned = true;
            if (topology.balancing()) {
                balancer.plan(nowMs, List.copyOf(surveyed.values()), cells, new ArrayList<>(startedAtMs.keySet()))
                        .forEach(move -> start(move, nowMs));
            }
        }
        if (nowMs - surveyedAtMs >= SURVEY_EVERY_MS) {
            surveyedAtMs = nowMs;
            planned = false;
            surveyed.clear();
            IntStream.range(0, topology.shardCount()).forEach(this::ask);
        } else {
            // Until the map shows a move, the cell's observations take a detour through its old owner.
            startedAtMs.keySet().forEach(move -> ask(move.to()));
        }
        return cells;
    }

    private boolean isDone(Move move) {
        return cells.ownerOfWhole(move.cell()) == move.to();
    }

    private void ask(int shard) {
        var _ = workers.report(shard).thenAccept(answers::add);
    }

    private void start(Move move, long nowMs) {
        var cell = new S2CellId(move.cell());
        log.info("moving-cell cell={} level={} from={} to={}", cell.toToken(), cell.level(), move.from(), move.to());
        startedAtMs.put(move, nowMs);
        var _ = workers.moveCell(move.from(), move.cell(), move.to())
                .exceptionally(_ -> false)
                .thenAccept(started -> {
                    if (!started) {
                        declined.add(move);
                    }
                });
    }
}
