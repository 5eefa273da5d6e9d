package harborwatch.control.state;

import harborwatch.control.registry.Tables;

/** Below level 3, two histories of a large state could share versions, so each began with a random mark. Stored states keep those. */
public record Forks(ClusterState state) {

    long markAt(long version) {
        return state.table(Tables.FORKS).entrySet().stream()
                .filter(fork -> Long.parseLong(fork.getKey()) <= version)
                .mapToLong(fork -> Long.parseLong(fork.getValue()))
                .sum();
    }
}
