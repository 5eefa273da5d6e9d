package harborwatch.services.holds;

import harborwatch.control.registry.Registry;
import harborwatch.history.Archiver;
import harborwatch.model.alert.AlertCommand;
import harborwatch.stream.gateway.AlertDesk;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** Has the archive's alert stand while any node that is up has trouble with it. */
public record ArchiveAlarm(int self, IntPredicate isUp, Registry registry, AlertDesk desk) {
    /** By node, what is wrong. */
    private static final String TABLE = "archive-troubles";

    /** {@code own} is empty if this node has no archive. */
    void review(Optional<Archiver.Report> own, boolean isSpeaker) {
        String key = Integer.toString(self);
        var troubles = new TreeMap<>(registry.table(TABLE));
        boolean isSure = own.filter(Archiver.Report::isInDoubt).isEmpty();
        String problem = own.map(Archiver.Report::problem).orElse(null);
        if (isSure && !Objects.equals(problem, troubles.get(key))) {
            troubles.compute(key, (_, _) -> problem);
            var _ = problem == null
                    ? registry.update(TABLE, Map.of(), Set.of(key))
                    : registry.update(TABLE, Map.of(key, problem), Set.of());
        }
        Optional<String> first = troubles.entrySet().stream()
                .filter(row -> row.getKey().equals(key) || isUp.test(Integer.parseInt(row.getKey())))
                .map(row -> "%s (on node %s)".formatted(row.getValue(), row.getKey()))
                .findFirst();
        if (isSpeaker && (isSure || first.isPresent())) {
            var _ = desk.submit(List.of(new AlertCommand.ArchiveTrouble(first.orElse(null))));
        }
    }
}
