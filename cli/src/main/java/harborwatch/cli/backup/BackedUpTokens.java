package harborwatch.cli.backup;

import harborwatch.api.history.BackupEndpoints;
import harborwatch.cli.UserError;
import harborwatch.client.HarborClient;
import harborwatch.client.Retries;
import harborwatch.control.state.Change;
import harborwatch.history.BackupItem;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.services.access.Grant;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The tokens in a backup. It cannot know which of them were revoked after it was made, so they are let in apart from the
 * rest, and only those that the operator names.
 *
 * @param grants oldest first
 * @param format the backup's
 */
public record BackedUpTokens(List<Grant> grants, int format) {
    public static BackedUpTokens in(Path path, Consumer<String> warnings) {
        var folder = new BackupFolder(path, warnings);
        var table = new HashMap<String, String>();
        Manifest manifest = folder.requireManifest();
        for (BackupItem item : manifest.items()) {
            if (areIn(item)) {
                folder.read(item)
                        .orElseThrow(() -> new UserError("the backup's tokens are damaged or missing; issue new ones"))
                        .forEach(part -> table.putAll(Change.readTable(new ByteReader(part))));
            }
        }
        return new BackedUpTokens(
                table.entrySet().stream()
                        .map(entry -> Grant.decode(entry.getKey(), entry.getValue()))
                        .sorted(Comparator.comparingLong(Grant::issuedAt))
                        .toList(),
                manifest.format());
    }

    static boolean areIn(BackupItem item) {
        return item.id().equals(BackupEndpoints.TOKENS_ITEM);
    }

    /** Refuses an id that is not here, so that a slip in it is noticed. */
    public BackedUpTokens only(List<String> ids) {
        for (String id : ids) {
            if (grants.stream().noneMatch(grant -> grant.id().equals(id))) {
                throw new UserError("the backup has no token " + id + ", so none was restored; --list shows them");
            }
        }
        return new BackedUpTokens(
                grants.stream().filter(grant -> ids.contains(grant.id())).toList(), format);
    }

    public void letInto(HarborClient client) throws IOException, InterruptedException {
        Map<String, String> table = grants.stream().collect(Collectors.toMap(Grant::hash, Grant::encode));
        byte[] content = ByteWriter.bytesOf(out -> Change.writeTable(out, table));
        Retries.patiently(
                () -> client.post("/v1/restore/" + BackupEndpoints.TOKENS_ITEM + "?backup_format=" + format, content));
    }
}
