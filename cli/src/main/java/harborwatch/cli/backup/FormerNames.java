package harborwatch.cli.backup;

import com.google.common.collect.Lists;
import harborwatch.api.history.BackupEndpoints;
import harborwatch.control.registry.Registry;
import harborwatch.control.state.Change;
import harborwatch.history.BackupItem;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps the names that a backup held and the cluster no longer has, as another version of their table. */
final class FormerNames {
    static final String ID = BackupItem.TABLE + "-names";

    /** A restored cluster must have room for them all, and for its tokens. */
    private static final int MAX_CHARS = Registry.MAX_CHARS / 4 * 3;

    private FormerNames() {}

    /**
     * Empty if there are none.
     *
     * @param earlier the versions so far, the newest last
     */
    static Optional<BackupItem> write(
            BackupFolder folder, List<BackupItem> earlier, BackupItem current, List<byte[]> currentParts)
            throws IOException {
        var keys = new HashSet<String>();
        long chars = 0;
        for (Map.Entry<String, String> entry : entriesOf(currentParts.stream())) {
            keys.add(entry.getKey());
            chars += charsOf(entry);
        }
        var former = new ArrayList<Map.Entry<String, String>>();
        for (Map.Entry<String, String> entry : entriesOf(
                earlier.reversed().stream().flatMap(folder::filesOf).flatMap(file -> folder.read(file).stream()))) {
            if (chars < MAX_CHARS && keys.add(entry.getKey())) {
                former.add(entry);
                chars += charsOf(entry);
            }
        }
        List<List<Map.Entry<String, String>>> parts = Lists.partition(former, BackupEndpoints.ENTRIES_PER_PART);
        var item = new BackupItem(ID, "before-" + current.version(), parts.size(), 0);
        for (int part = 0; part < parts.size(); part++) {
            Map<String, String> table =
                    parts.get(part).stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
            BackupFolder.write(folder.fileOf(item, part), ByteWriter.bytesOf(out -> Change.writeTable(out, table)));
        }
        return former.isEmpty() ? Optional.empty() : Optional.of(item);
    }

    private static List<Map.Entry<String, String>> entriesOf(Stream<byte[]> parts) {
        return parts.flatMap(part -> Change.readTable(new ByteReader(part)).entrySet().stream())
                .toList();
    }

    private static int charsOf(Map.Entry<String, String> entry) {
        return entry.getKey().length() + entry.getValue().length();
    }
}
