package harborwatch.node;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.node.link.Origin;
import harborwatch.storage.disk.DamageException;
import harborwatch.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** An {@link Origin} on disk. One that another cluster left there counts as none. */
record OriginFile(Path path, String clusterId) {
    /** A damaged file still shows that there was a founding, though not which. */
    Optional<Origin> read() throws IOException {
        if (!Files.exists(path)) {
            return Optional.empty();
        }
        try {
            var in = new ByteReader(DurableFiles.unseal(DurableFiles.read(path), path.toString()));
            return in.getString().equals(clusterId) ? Optional.of(Origin.read(in)) : Optional.empty();
        } catch (DamageException e) {
            return Optional.of(new Origin("", Origin.Stage.FOUNDED));
        }
    }

    void write(Origin origin) throws IOException {
        ByteWriter out = origin.write(new ByteWriter().putString(clusterId));
        byte[] seal = DurableFiles.seal(out.view());
        DurableFiles.write(path, out.putBytes(seal, seal.length).toBytes());
    }
}
