package harborwatch.services.alerts;

import harborwatch.control.registry.Registry;
import harborwatch.model.Emergency;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.AlertOutcome;
import harborwatch.model.alert.Signal;
import harborwatch.stream.gateway.AlertDesk;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Releases up to 0.9.0 kept calls without a position in the controller. This moves them into alerts. */
public final class ListedCalls {
    public static final long TRY_EVERY_MS = 2_000;

    /** In this order, so that a call that was cancelled raises nothing. */
    private static final List<String> TABLES = List.of("cancellations", "calls");

    private static final int MOST_AT_ONCE = 50;

    private final Registry registry;
    private final AlertDesk desk;
    private CompletableFuture<?> moving = CompletableFuture.allOf();

    public ListedCalls(Registry registry, AlertDesk desk) {
        this.registry = registry;
        this.desk = desk;
    }

    /** Every node may do so at once, since hearing a call again changes nothing. What fails stays for the next time. */
    public synchronized void moveSome() {
        if (moving.isDone()) {
            TABLES.stream()
                    .filter(table -> !registry.table(table).isEmpty())
                    .findFirst()
                    .ifPresent(this::moveFrom);
        }
    }

    private void moveFrom(String table) {
        var identities = new ArrayList<String>();
        var commands = new ArrayList<AlertCommand>();
        registry.table(table).entrySet().stream().limit(MOST_AT_ONCE).forEach(entry -> {
            identities.add(entry.getKey());
            commands.add(commandOf(entry.getKey(), entry.getValue()));
        });
        moving = desk.submit(commands).thenCompose(outcomes -> {
            var moved = new HashSet<String>();
            for (int i = 0; i < outcomes.size(); i++) {
                if (outcomes.get(i).result() != AlertOutcome.Result.FULL) {
                    moved.add(identities.get(i));
                }
            }
            return registry.update(table, Map.of(), moved);
        });
    }

    /** An entry is its emergency, time, token and sensor. */
    private static AlertCommand commandOf(String identity, String entry) {
        String[] fields = entry.split(" ", 4);
        Emergency emergency = Emergency.valueOf(fields[0]);
        Signal.Type type = emergency == Emergency.NONE ? Signal.Type.CANCELLATION : Signal.Type.CALL;
        long timeMs = Long.parseLong(fields[1]);
        return new AlertCommand.Hear(
                new Signal(type, emergency, fields[3], identity, timeMs, timeMs, null, null), fields[2]);
    }
}
