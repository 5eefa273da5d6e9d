package harborwatch.services.fakes;

import com.google.common.io.MoreFiles;
import harborwatch.history.Archiver;
import harborwatch.history.archive.AlertLayout;
import harborwatch.history.archive.Archive;
import harborwatch.history.archive.ArchiveSettings;
import harborwatch.history.archive.Inventory;
import harborwatch.history.archive.ObjectStore;
import harborwatch.history.archive.ShardArchiver;
import harborwatch.history.gaps.Origin;
import harborwatch.model.alert.Alert;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A real archive of one shard, which has nothing but what the test adds. */
public record FolderArchive(Path folder, String cluster, int days) {
    public FolderArchive(Path folder) {
        this(folder, "coast", 5);
    }

    /** That of a node which has just started. */
    public Archiver archiver() {
        return new Archiver(settings(), cluster, () -> "", () -> Long.MAX_VALUE, () -> 1);
    }

    /** As the shard's worker does once a minute. */
    public FolderArchive commit(long runningMs, List<Alert> closed) {
        var worker = new ShardArchiver(0, cluster, new Archive(settings().store()), settings());
        var inventory = new Inventory(0, runningMs, 0, Origin.NONE, List.of(AlertLayout.stockOf(closed, 0)));
        while (!worker.advance(inventory, 1, Optional::empty)) {}
        return this;
    }

    public void unmount() throws IOException {
        Files.move(folder, away());
        Files.createDirectory(folder);
    }

    public void mount() throws IOException {
        MoreFiles.deleteRecursively(folder);
        Files.move(away(), folder);
    }

    private Path away() {
        return folder.resolveSibling("away");
    }

    private ArchiveSettings settings() {
        String url = "file://" + folder;
        return new ArchiveSettings(url, ObjectStore.at(url, Map.of()), Duration.ofDays(1), Duration.ofDays(days));
    }
}
