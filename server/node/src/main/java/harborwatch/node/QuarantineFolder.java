package harborwatch.node;

import harborwatch.storage.disk.DurableFiles;
import harborwatch.stream.shard.Evidence;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What this node's trackers have failed on, a file for each. The alert stays on until an operator takes them away. */
final class QuarantineFolder implements Evidence {
    private static final Logger log = LoggerFactory.getLogger(QuarantineFolder.class);

    private final Path folder;

    QuarantineFolder(Path dataFolder, PrometheusRegistry metrics) {
        folder = dataFolder.resolve("quarantine");
        GaugeWithCallback.builder()
                .name("harborwatch_quarantined_files")
                .help("Inputs that a tracker failed on, kept in the data folder's quarantine/.")
                .callback(gauge -> {
                    String[] files = folder.toFile().list();
                    gauge.call(files == null ? 0 : files.length);
                })
                .register(metrics);
    }

    @Override
    public void keep(String name, byte[] bytes) {
        try {
            DurableFiles.createFolder(folder);
            DurableFiles.write(folder.resolve(name), bytes);
        } catch (IOException e) {
            // The shard must go on. A transfer is also in its sender's log.
            log.error("quarantine-not-written name={} reason=\"{}\"", name, e.getMessage());
        }
    }
}
