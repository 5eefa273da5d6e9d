package harborwatch.cli.backup;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import harborwatch.api.history.BackupEndpoints;
import harborwatch.api.standards.LostNames;
import harborwatch.control.registry.Registry;
import harborwatch.control.state.Change;
import harborwatch.history.BackupItem;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps the names and alerts that a backup held and the cluster no longer has, as another version of their table. */
final class FormerEntries {
    private static final String NAMES = BackupItem.TABLE + "-names";

    /** A restored cluster must have room for them all, and for its tokens. */
    private static final int MAX_CHARS = Registry.MAX_CHARS / 4 * 3;

    private FormerEntries() {}

    /** A token, a mute or a sensor that is gone may have been taken away on purpose. */
    static boolean areKeptOf(BackupItem table) {
        return table.id().equals(NAMES) || table.id().equals(BackupEndpoints.ALERTS_ITEM);
    }

    /**
     * Empty if there are none. It must be loaded after the current version, some of whose entries it may replace.
     *
     * @param earlier the versions as of the time {@code earlierAt}, in the order of loading
     */
    static Optional<BackupItem> write(
            BackupFolder folder,
            List<BackupItem> earlier,
            long earlierAt,
            BackupItem current,
            List<byte[]> currentParts)
            throws IOException {
        Map<String, String> now = tableOf(currentParts.stream());
        Map<String, String> held =
                tableOf(earlier.stream().flatMap(folder::filesOf).flatMap(file -> folder.read(file).stream()));
        List<Map.Entry<String, String>> former = current.id().equals(NAMES)
                ? lostNames(held, earlierAt, now)
                : List.copyOf(Maps.filterKeys(held, id -> !now.containsKey(id)).entrySet());
        List<List<Map.Entry<String, String>>> parts = Lists.partition(former, BackupEndpoints.ENTRIES_PER_PART);
        var item = new BackupItem(current.id(), "before-" + current.version(), parts.size(), 0);
        for (int part = 0; part < parts.size(); part++) {
            Map<String, String> table =
                    parts.get(part).stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
            BackupFolder.write(folder.fileOf(item, part), ByteWriter.bytesOf(out -> Change.writeTable(out, table)));
        }
        return former.isEmpty() ? Optional.empty() : Optional.of(item);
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
