package harborwatch.control.state;

import harborwatch.control.registry.Tables;
import java.util.Map;
import java.util.Set;

/**
 * Below level 3, a large state cannot {@linkplain Leaps leap} at a restart, so two histories can share versions. Each then begins with
 * a random mark instead. Copies compare those, and the controller leaps only if two differ.
 */
public record Forks(ClusterState state) {
    /** The change that is to follow this state. */
    public Change marked(long random) {
        return new Change.TableEdit(
                Tables.FORKS, Map.of(Long.toString(state.version() + 1), Long.toString(random)), Set.of());
    }

    long markAt(long version) {
        return state.table(Tables.FORKS).entrySet().stream()
                .filter(fork -> Long.parseLong(fork.getKey()) <= version)
                .mapToLong(fork -> Long.parseLong(fork.getValue()))
                .sum();
    }
}
