package harborwatch.node;

import harborwatch.control.state.ClusterState;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's copy of the cluster's state on its disk, so that it can start while the controller is down. */
final class StateFile {
    private static final Logger log = LoggerFactory.getLogger(StateFile.class);
    private static final int VERSION = 1;

    private final Path file;
    private final String owner;

    /** {@code owner} names the cluster and the node, so that another's data folder is refused. */
    StateFile(Path dataFolder, String owner) {
        file = dataFolder.resolve("cluster.state");
        this.owner = owner;
    }

    /** Empty if the file is missing or damaged: peers then supply the state. */
    Optional<ClusterState> load() throws IOException {
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        byte[] bytes = Files.readAllBytes(file);
        int length = bytes.length - Integer.BYTES;
        if (length <= 0
                || DurableFiles.checksum(ByteBuffer.wrap(bytes, 0, length))
                        != new ByteReader(ByteBuffer.wrap(bytes, length, Integer.BYTES)).getInt()) {
            log.warn("state-damaged file={}", file);
            return Optional.empty();
        }
        var in = new ByteReader(bytes).expectVersion(file.toString(), VERSION);
        String found = in.getString();
        if (!found.equals(owner)) {
            throw new IOException(file.getParent() + " is the data folder of " + found + ", but this is " + owner);
        }
        return Optional.of(ClusterState.read(new ByteReader(in.getBlob())));
    }

    /** Returns the file's size. */
    synchronized int save(ClusterState state) throws IOException {
        var out = new ByteWriter().putByte(VERSION).putString(owner).putBlob(state.toBytes());
        out.putInt(DurableFiles.checksum(out.view()));
        DurableFiles.write(file, out.toBytes());
        return out.size();
    }
}
