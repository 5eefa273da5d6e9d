package harborwatch.services.access;

import static harborwatch.control.registry.Tables.FOUNDING_TOKEN;

import harborwatch.control.registry.Registry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The admin token whose hash is in the nodes' files. The cluster has one at a time, and changes it when a node that it
 * knows comes back with its data and a new hash. So a file that is merely old, on a new node or a new disk, brings no token back.
 *
 * @param ownHash the one in this node's file
 * @param hadData whether the node started with data. Else its file may have been installed anew from an old copy.
 */
public record FoundingToken(int node, String ownHash, boolean hadData, Registry registry) {
    private static final String CURRENT = "current";
    private static final String REPLACED = "replaced-";

    String hash() {
        Map<String, String> table = registry.table(FOUNDING_TOKEN);
        boolean isNewHere = hadData && !table.getOrDefault(ownKey(), ownHash).equals(ownHash) && !wasReplaced(ownHash);
        return isNewHere ? ownHash : table.getOrDefault(CURRENT, ownHash);
    }

    boolean wasReplaced(String hash) {
        return registry.table(FOUNDING_TOKEN).containsKey(REPLACED + hash);
    }

    /** Tells the cluster what this node's file says, if that is news. */
    public CompletableFuture<Void> record() {
        Map<String, String> table = registry.table(FOUNDING_TOKEN);
        if (ownHash.equals(table.get(ownKey()))) {
            return CompletableFuture.allOf();
        }
        String before = table.get(CURRENT);
        String after = hash();
        var puts = new HashMap<>(Map.of(ownKey(), ownHash, CURRENT, after));
        if (before != null && !before.equals(after)) {
            puts.put(REPLACED + before, "");
        }
        return registry.update(
                FOUNDING_TOKEN, puts, Set.of(), List.of(new Registry.Expected(FOUNDING_TOKEN, CURRENT, before)));
    }

    private String ownKey() {
        return "node-" + node;
    }
}
