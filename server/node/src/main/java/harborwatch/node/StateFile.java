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

/**
 * A node's copy of the cluster's state on its disk, so that it can start while the controller is down. Every release
 * reads it before anything else in the data folder, and stops at a version that it does not know. So its first byte is the
 * format of the whole folder. From format 2 on, the name of the release that wrote it follows, and the checksum comes last.
 */
final class StateFile {
    private static final Logger log = LoggerFactory.getLogger(StateFile.class);
    /** Raise this in any release whose data the one before it would misread. It is 1 up to 0.5.0, and has risen in each since. */
    private static final int FORMAT = 5;

    private final Path file;
    private final String owner;

    /** {@code owner} names the cluster and the node, so that another's data folder is refused. */
    StateFile(Path dataFolder, String owner) {
        file = dataFolder.resolve("cluster.state");
        this.owner = owner;
    }

    /**
     * Takes the folder for this release, or throws and leaves it alone. Empty if the file was missing or damaged: peers
     * then supply the state.
     */
    Optional<ClusterState> open() throws IOException {
        ByteReader in = content().orElse(null);
        if (in == null) {
            write(new byte[0]);
            return Optional.empty();
        }
        int format = in.getByte();
        String release = format == 1 ? "" : in.getString();
        if (format > FORMAT) {
            throw new IOException(
                    "%s was written by Harbor Watch %s, which this release, %s, cannot read. Nothing was changed; start it with %2$s or later"
                            .formatted(file.getParent(), release, Release.VERSION));
        }
        String found = in.getString();
        if (!found.equals(owner)) {
            throw new IOException(file.getParent() + " is the data folder of " + found + ", but this is " + owner);
        }
        byte[] state = in.getBlob();
        if (format < FORMAT) {
            write(state);
        }
        return state.length == 0 ? Optional.empty() : Optional.of(ClusterState.read(new ByteReader(state)));
    }

    /** Returns the file's size. */
    int save(ClusterState state) throws IOException {
        return write(state.toBytes());
    }

    private Optional<ByteReader> content() throws IOException {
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
        return Optional.of(new ByteReader(bytes));
    }

    private synchronized int write(byte[] state) throws IOException {
        var out = new ByteWriter()
                .putByte(FORMAT)
                .putString(Release.VERSION)
                .putString(owner)
                .putBlob(state);
        out.putInt(DurableFiles.checksum(out.view()));
        DurableFiles.write(file, out.toBytes());
        return out.size();
    }
}
