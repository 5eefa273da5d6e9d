package harborwatch.stream.worker;

import harborwatch.model.TrackRows;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.AlertCommand.Act;
import harborwatch.model.alert.AlertCommand.DeadSensors;
import harborwatch.model.alert.AlertCommand.Hear;
import harborwatch.model.alert.AlertCommand.Restore;
import harborwatch.model.alert.AlertRows;
import harborwatch.model.alert.Finding;
import harborwatch.stream.message.Message.Ask;
import harborwatch.stream.message.Message.Told;
import harborwatch.stream.message.Network;
import harborwatch.stream.shard.Pending;
import harborwatch.stream.shard.ShardSnapshot.InTransit;
import harborwatch.stream.shard.ShardState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The gateways' queries for the alerts, until a record takes them. They go in the next one, however overloaded the worker is. One
 * that is dropped gets no word, since its gateway sends it again.
 */
final class Asks {
    private static final int MOST_WAITING = 10_000;
    private static final int MOST_QUERIES_A_RECORD = 1_000;

    private record Sender(int node, long requestId) {}

    private final Map<Sender, Ask> waiting = new LinkedHashMap<>();

    void add(Ask ask) {
        if (waiting.size() < MOST_WAITING) {
            waiting.putIfAbsent(new Sender(ask.replyNode(), ask.requestId()), ask);
        }
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    void offerTo(Pending record) {
        int queries = 0;
        for (Iterator<Ask> each = waiting.values().iterator(); each.hasNext() && queries < MOST_QUERIES_A_RECORD; ) {
            record.asks.add(each.next());
            queries += record.asks.getLast().queries().size();
            each.remove();
        }
    }

    /** Once the record is committed, and the state is as of that. */
    void answer(Pending record, ShardState state, Network network) {
        if (record.findings.isEmpty()) {
            // A record that has no step answers nothing.
            record.asks.forEach(this::add);
            return;
        }
        List<InTransit> leaving = state.inTransit();
        Iterator<Finding> next = record.findings.iterator();
        for (Ask ask : record.asks) {
            var findings = new ArrayList<Finding>();
            ask.queries().forEach(query -> {
                Finding found = next.next();
                boolean isLeaving = found.outcome() == null
                        && leaving.stream().anyMatch(transfer -> concerns(query.command(), transfer));
                findings.add(isLeaving ? found.leaving() : found);
            });
            network.send(ask.replyNode(), new Told(ask.requestId(), findings));
        }
    }

    private static boolean concerns(AlertCommand command, InTransit transfer) {
        return switch (command) {
            case Act act -> has(transfer, act.alert());
            case Restore restore -> has(transfer, restore.alert().id());
            case DeadSensors _,
                    AlertCommand.ArchiveTrouble _,
                    AlertCommand.Heed _,
                    AlertCommand.Recall _,
                    AlertCommand.Remember _ -> false;
            case Hear hear ->
                (hear.signal().identity() != null && hasCaller(transfer, hear))
                        || hasTrack(transfer.tracks(), hear.signal().track());
        };
    }

    private static boolean has(InTransit transfer, long alert) {
        return transfer.rows().stream().anyMatch(row -> row.key().equals(AlertRows.keyOf(alert)));
    }

    private static boolean hasTrack(TrackRows tracks, long track) {
        return IntStream.range(0, tracks.size()).anyMatch(row -> tracks.id(row) == track);
    }

    private static boolean hasCaller(InTransit transfer, Hear hear) {
        TrackRows tracks = transfer.tracks();
        long identity = hear.signal().identityKey();
        return IntStream.range(0, tracks.size()).anyMatch(row -> tracks.answersTo(row, identity))
                || AlertRows.in(transfer.rows()).stream()
                        .anyMatch(alert ->
                                Objects.equals(alert.identity(), hear.signal().identity()));
    }
}
