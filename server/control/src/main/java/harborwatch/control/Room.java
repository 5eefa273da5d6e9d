package harborwatch.control;

import harborwatch.control.registry.Registry;
import harborwatch.control.registry.Table;
import harborwatch.control.registry.Tables;
import harborwatch.control.state.Change;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.Entry;
import harborwatch.control.state.Upgrade;
import harborwatch.model.Levels;
import harborwatch.stream.log.ReplicatedLog;

/** The registry's limits. Each table has room of its own, so that none can crowd out another. */
final class Room {
    /** Of what the tables share below level 3, this much is only for tokens and audit events. */
    private static final int RESERVED_CHARS = 1 << 20;

    /** The rest is for lengths, wide characters and the topology. */
    private static final int CHARS_IN_ONE_ENTRY = ReplicatedLog.MAX_ENTRY_BYTES / 8 * 7;

    private Room() {}

    /** Throws {@link Refusal} if an edit does not fit. What frees room always does, and so does a revocation. */
    static void check(ClusterState state, Change.TableEdit edit) {
        String name = edit.table();
        ClusterState next = state.after(new Entry(state.version(), edit));
        Table before = Table.copyOf(state.table(name));
        Table after = Table.copyOf(next.table(name));
        if (after.chars() <= before.chars() || (Tables.URGENT.contains(name) && after.size() <= before.size())) {
            return;
        }
        if (name.equals(Tables.ORDERS)) {
            if (after.chars() > Registry.MAX_CHARS_OF_ORDERS) {
                throw new Refusal(
                        "there is no room for more zones and watch lists; delete some, or give them fewer vertices");
            }
        } else if (after.chars() > Registry.MAX_CHARS) {
            throw new Refusal(
                    "there is no room for more " + name + ": they hold " + Registry.MAX_CHARS + " characters");
        }
        if (new Upgrade(state).level() < Levels.THIRD && !suitsEarlierReleases(next, name)) {
            throw new Refusal(
                    "the registry holds as much as the last release can; run harbor-watch finalize for more room");
        }
    }

    /** They log the whole state as one entry, and have one limit for all tables but that of zones. */
    private static boolean suitsEarlierReleases(ClusterState state, String grown) {
        if (grown.equals(Tables.ORDERS)) {
            return state.tableChars() <= CHARS_IN_ONE_ENTRY;
        }
        long shared =
                state.tableChars() - Table.copyOf(state.table(Tables.ORDERS)).chars();
        return Tables.URGENT.contains(grown)
                || grown.startsWith(Tables.AUDIT)
                || shared <= Registry.MAX_CHARS - RESERVED_CHARS;
    }
}
