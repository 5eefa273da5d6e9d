package harborwatch.node;

import harborwatch.control.state.ClusterState;
import harborwatch.control.state.Upgrade;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Levels;
import harborwatch.storage.disk.DurableFiles;
import harborwatch.stream.cluster.ClusterLevel;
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
 * From format 6 on, the state is followed by the level at which the folder may have been written. A later release may add to that.
 */
final class StateFile {
    private static final Logger log = LoggerFactory.getLogger(StateFile.class);
    /** It rose with each release from 0.6.0 to 0.10.0, and stays now: raising it would forbid going back. */
    private static final int FORMAT = 6;

    private final Path file;
    private final String owner;
    private final Levels supported;
    private byte[] state = {};
    private int level;

    /** {@code owner} names the cluster and the node, so that another's data folder is refused. */
    StateFile(Path dataFolder, String owner, Levels supported) {
        this.supported = supported;
        file = dataFolder.resolve("cluster.state");
        this.owner = owner;
        level = supported.lowest();
    }

    /**
     * Takes the folder for this release, or throws and leaves it alone. Empty if the file was missing or damaged: peers
     * then supply the state.
     */
    synchronized Optional<ClusterState> open() throws IOException {
        ByteReader in = content().orElse(null);
        if (in == null) {
            write(new byte[0], level);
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
        state = in.getBlob();
        int stored = format < FORMAT ? Levels.FIRST : in.getVarintAsInt();
        // Every earlier level is still read, but no longer written.
        level = Math.max(stored, supported.lowest());
        if (!supported.includes(level)) {
            throw new IOException(
                    "%s is at level %d, and this release, %s, runs at %s. Nothing was changed; start it with %s"
                            .formatted(
                                    file.getParent(),
                                    level,
                                    Release.VERSION,
                                    supported,
                                    "a release that runs at level " + level));
        }
        if (stored < level) {
            log.warn(
                    "level-raised from={} to={} detail=\"releases before this level no longer open the folder\"",
                    stored,
                    level);
            write(state, level);
        }
        return state.length == 0 ? Optional.empty() : Optional.of(ClusterState.read(new ByteReader(state)));
    }

    /** Returns the file's size. */
    synchronized int save(ClusterState newest) throws IOException {
        return write(newest.toBytes(), Math.max(level, new Upgrade(newest).level()));
    }

    /** After {@link #open}. It is saved here whenever it rises. */
    synchronized ClusterLevel level() {
        return new ClusterLevel(supported, level, this::raise);
    }

    private synchronized boolean raise(int higher) {
        try {
            write(state, Math.max(level, higher));
            return true;
        } catch (IOException e) {
            log.warn("level-not-saved reason=\"{}\"", e.getMessage());
            return false;
        }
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

    private int write(byte[] newState, int newLevel) throws IOException {
        var out = new ByteWriter()
                .putByte(FORMAT)
                .putString(Release.VERSION)
                .putString(owner)
                .putBlob(newState)
                .putVarint(newLevel);
        out.putInt(DurableFiles.checksum(out.view()));
        DurableFiles.write(file, out.toBytes());
        state = newState;
        level = newLevel;
        return out.size();
    }
}
