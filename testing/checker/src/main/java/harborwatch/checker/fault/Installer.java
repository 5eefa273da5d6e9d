package harborwatch.checker.fault;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;

/** All that the fault suite knows of the server: how a cluster's folder is made, and how a node is run. */
public interface Installer {
    /** Writes the files that {@code harbor-watch init} writes, and returns the nodes' addresses. */
    List<URI> install(Path folder, List<String> hosts, Layout layout, int basePort) throws IOException;

    /** Where a node keeps what only a reboot clears. */
    Path volatileFolder(Path nodeFile) throws IOException;

    List<String> nodeCommand(Path nodeFile) throws IOException;

    /** The same, with the release before this one. */
    List<String> earlierNodeCommand(Path nodeFile);
}
