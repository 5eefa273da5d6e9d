package harborwatch.control;

import harborwatch.control.registry.Registry;
import harborwatch.control.registry.Table;
import harborwatch.control.registry.Tables;
import harborwatch.control.state.Change;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.Entry;

/** The registry's limits. Each table has room of its own, so that none can crowd out another. */
final class Room {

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
    }
}
