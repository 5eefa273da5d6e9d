package harborwatch.clustersim;

import static harborwatch.clustersim.Promise.require;

import harborwatch.model.TableChanges;
import harborwatch.model.TableRow;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertRows;
import harborwatch.stream.commit.Commit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Follows every alert through the commits: it has one holder, each version is published once, and none vanishes. */
final class AlertRecord {
    final SortedMap<Long, Alert> newest = new TreeMap<>();
    int moves;

    private final Map<Long, Integer> holders = new HashMap<>();

    void onCommit(Commit commit) {
        TableChanges changes = commit.tables();
        for (Alert alert : AlertRows.in(changes.puts())) {
            int holder = holders.computeIfAbsent(alert.id(), _ -> commit.shard());
            require(
                    holder == commit.shard(),
                    Promise.ONE_OWNER,
                    "shard %d used %s of %d",
                    commit.shard(),
                    alert,
                    holder);
            checkVersion(commit, alert, newest.put(alert.id(), alert));
        }
        for (TableRow.Key key : changes.released()) {
            if (key.table() == AlertRows.TABLE) {
                holders.remove(key.id());
                moves++;
            }
        }
        require(
                changes.deleted().stream().noneMatch(key -> key.table() == AlertRows.TABLE),
                Promise.ALERTS_LAST,
                "shard %d deleted an alert",
                commit.shard());
    }

    /** The alert that stands for this one now. */
    Alert survivorOf(long id) {
        Alert alert = Objects.requireNonNull(newest.get(id));
        return alert.into() == 0 ? alert : survivorOf(alert.into());
    }

    List<Alert> about(String identity) {
        return newest.values().stream()
                .filter(alert -> identity.equals(alert.identity()))
                .toList();
    }

    void checkAllHaveArrived() {
        require(holders.keySet().equals(newest.keySet()), Promise.ALERTS_LAST, "an alert is on no shard");
    }

    private static void checkVersion(Commit commit, Alert alert, @Nullable Alert before) {
        boolean isPublishedHere = alert.origin().shard() == commit.shard()
                && alert.origin().sequence() == commit.position().sequence();
        boolean follows = before == null
                ? alert.version() == 1
                : alert.version() > before.version()
                        && before.origin().equals(alert.previous())
                        && (!before.isClosed() || alert.isClosed());
        require(
                isPublishedHere ? follows : alert.equals(before),
                Promise.VERSIONS_RISE,
                "%s after %s",
                alert,
                String.valueOf(before));
    }
}
