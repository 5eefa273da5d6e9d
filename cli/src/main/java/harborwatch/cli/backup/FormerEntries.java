package harborwatch.cli.backup;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import harborwatch.api.history.BackupEndpoints;
import harborwatch.api.history.BackupTable;
import harborwatch.control.registry.Registry;
import harborwatch.control.state.Change;
import harborwatch.control.state.Edits;
import harborwatch.history.BackupItem;
import harborwatch.model.ByteReader;
import harborwatch.services.alerts.DroppedAlerts;
import harborwatch.services.alerts.LostAlerts;
import harborwatch.services.names.LostNames;
import harborwatch.services.sensors.LastKnown;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what a backup held of a table and the cluster no longer has, as another version of that table. A version that
 * cannot be read stays as it is, if it may have the last copy of a row.
 *
 * @param earlier the versions as of the time {@code earlierAt}
 * @param isRewound whether the registry has lost changes since then. If not, what is gone from it was deleted on purpose.
 * @param seenVersion the last of the registry's versions that they stem from; the highest number if that is unknown
 */
record FormerEntries(
        BackupFolder folder,
        BackupRun.Source source,
        List<BackupItem> earlier,
        long earlierAt,
        boolean isRewound,
        Edits edits,
        long seenVersion) {
    private static final String FORMER = "before-";

    /** A restored cluster must have room for them all, and for its tokens. */
    private static final int MAX_CHARS = Registry.MAX_CHARS / 4 * 3;

    /** Gives the table's versions, in the order of loading. {@code onLost} is told the keys that a rewind has cost. */
    List<BackupItem> beside(BackupItem current, List<byte[]> currentParts, Consumer<List<String>> onLost)
            throws IOException, InterruptedException {
        BackupTable kind = BackupTable.of(current.id()).orElse(null);
        Map<String, String> now = tableOf(currentParts.stream());
        BackupItem newest = kind == BackupTable.ALERTS ? earlier.getLast() : earlier.getFirst();
        var last = new LinkedHashMap<String, String>();
        var lost = new LinkedHashMap<String, String>();
        var unread = new ArrayList<BackupItem>();
        var named = new TreeSet<String>();
        for (BackupItem version : earlier) {
            List<byte[]> parts = folder.filesOf(version)
                    .flatMap(file -> folder.read(file).stream())
                    .toList();
            (version.equals(newest) ? last : lost).putAll(tableOf(parts.stream()));
            if (parts.size() < version.parts() && (!version.equals(newest) || mayHaveLastCopies(version, kind))) {
                unread.add(version);
            }
        }
        var held = new LinkedHashMap<>(last);
        held.putAll(lost);
        List<Map.Entry<String, String>> former = switch (kind) {
            case NAMES -> lostNames(held, earlierAt, now);
            case ALERTS -> {
                closeTheDropped(held, now);
                yield List.copyOf(LostAlerts.between(held, now).entrySet());
            }
            case ORDERS, SECTORS, NOTES, HOLDS -> {
                if (folder.isIntact(newest)) {
                    leaveOutTheRevived(current, kind, last, now, named::addAll);
                }
                yield lostRows(kind, last, lost, now, named::addAll);
            }
            case AUDIT -> lostRows(kind, last, lost, now, named::addAll);
            case ENDINGS, CLOSURES, PAST_NOTES -> lostRows(kind, last, lost, now, _ -> {});
            case LAST_KNOWN -> LastKnown.lostBetween(held, now);
            // It is safer to be without a token or a mute, and the rest is soon learnt again.
            case null, default -> List.of();
        };
        if (!named.isEmpty()) {
            onLost.accept(List.copyOf(named));
        }
        var versions = new ArrayList<>(List.of(current));
        versions.addAll(unread);
        if (!former.isEmpty()) {
            versions.add(write(current, former));
        }
        // Of an alert, the version that is loaded first counts. Of any other row, the last does.
        return kind == BackupTable.ALERTS ? versions.reversed() : versions;
    }

    private void closeTheDropped(Map<String, String> held, Map<String, String> now)
            throws IOException, InterruptedException {
        for (BackupItem item : DroppedAlerts.itemsFor(held, now)) {
            held.putAll(tableOf(Stream.of(source.read(item, 0)).filter(part -> part.length > 0)));
        }
    }

    /** A cluster drops old names and alerts with no rewind. The few of one run are not worth a folder that fails for good. */
    private boolean mayHaveLastCopies(BackupItem newest, @Nullable BackupTable kind) {
        return switch (kind) {
            case NAMES, ALERTS -> {
                if (isRewound || folder.filesOf(newest).anyMatch(BackupFolder::isUnreadable)) {
                    yield true;
                }
                folder.warnings()
                        .accept(
                                newest.id()
                                        + " was damaged, and is copied again. It lacks any rows that the cluster has dropped since the last run.");
                yield false;
            }
            case ORDERS, SECTORS, NOTES, HOLDS, AUDIT -> isRewound;
            case null, default -> false;
        };
    }

    /** A row that the last run lacked, and that nobody has put since, had been deleted before a rewind. */
    private void leaveOutTheRevived(
            BackupItem current,
            BackupTable kind,
            Map<String, String> last,
            Map<String, String> now,
            Consumer<List<String>> onNews)
            throws IOException {
        List<String> revived = now.keySet().stream()
                .filter(key -> !last.containsKey(key) && !wasEdited(kind, key))
                .toList();
        if (seenVersion == Long.MAX_VALUE || edits.areAllAfter() > seenVersion || revived.isEmpty()) {
            return;
        }
        revived.forEach(now::remove);
        writeParts(current, now);
        onNews.accept(isRewound ? revived : List.of());
    }

    private boolean wasEdited(BackupTable kind, String key) {
        return edits.hasOneAfter(seenVersion, kind.table, key);
    }

    /** A lost row stays until the cluster changes its key. */
    private List<Map.Entry<String, String>> lostRows(
            BackupTable kind,
            Map<String, String> last,
            Map<String, String> lost,
            Map<String, String> now,
            Consumer<List<String>> onLost) {
        Predicate<String> hasChanged = key -> !Objects.equals(last.get(key), now.get(key));
        lost.keySet().removeIf(key -> wasEdited(kind, key));
        if (isRewound) {
            Map<String, String> newly = Maps.filterKeys(last, key -> hasChanged.test(key) && !wasEdited(kind, key));
            // What an earlier rewind cost is newer still.
            newly.forEach(lost::putIfAbsent);
            if (!newly.isEmpty()) {
                onLost.accept(newly.keySet().stream().sorted().toList());
            }
        } else {
            lost.keySet().removeIf(hasChanged);
        }
        return List.copyOf(lost.entrySet());
    }

    private BackupItem write(BackupItem current, List<Map.Entry<String, String>> former) throws IOException {
        Map<String, String> rows = ImmutableMap.copyOf(former);
        var item = new BackupItem(current.id(), FORMER + current.version(), BackupEndpoints.partsOf(rows), 0);
        writeParts(item, rows);
        return item;
    }

    private void writeParts(BackupItem item, Map<String, String> rows) throws IOException {
        for (int part = 0; part < item.parts(); part++) {
            BackupFolder.write(folder.fileOf(item, part), BackupEndpoints.partOf(rows, part, item.parts()));
        }
    }

    private static List<Map.Entry<String, String>> lostNames(
            Map<String, String> held, long earlierAt, Map<String, String> now) {
        long chars = now.entrySet().stream().mapToLong(FormerEntries::charsOf).sum();
        var former = new ArrayList<Map.Entry<String, String>>();
        for (Map.Entry<String, String> entry :
                LostNames.between(held, earlierAt, now).entrySet()) {
            String replaced = now.get(entry.getKey());
            int more = replaced == null ? charsOf(entry) : entry.getValue().length() - replaced.length();
            if (chars < MAX_CHARS || replaced != null) {
                former.add(entry);
                chars += more;
            }
        }
        return former;
    }

    private static Map<String, String> tableOf(Stream<byte[]> parts) {
        var table = new LinkedHashMap<String, String>();
        parts.forEachOrdered(part -> table.putAll(Change.readTable(new ByteReader(part))));
        return table;
    }

    private static int charsOf(Map.Entry<String, String> entry) {
        return entry.getKey().length() + entry.getValue().length();
    }
}
