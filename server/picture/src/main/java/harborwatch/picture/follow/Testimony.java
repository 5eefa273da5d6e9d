package harborwatch.picture.follow;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.commit.Commit;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * What one node knows of a shard that has fallen silent.
 *
 * @param newest the last commit that its clients may have seen, if any
 * @param ledEpoch see {@link harborwatch.picture.port.LocalShards#ledEpoch}
 */
public record Testimony(List<Commit> newest, long ledEpoch) {
    static final Testimony NONE = new Testimony(List.of(), 0);

    ByteBuffer encode() {
        return new ByteWriter()
                .putBytes(Page.of(newest, 0).encode())
                .putVarint(ledEpoch)
                .putVarint(ledEpoch)
                .view();
    }

    /** The epoch comes twice. 0.14.0 sends only the first, and is not believed, since its followers may commit before it. */
    static Testimony decode(int shard, ByteBuffer bytes) {
        var in = new ByteReader(bytes);
        Page page = Page.read(in);
        var _ = in.getVarint();
        return new Testimony(page.commits(shard, page.follows()), in.remaining() > 0 ? in.getVarint() : 0);
    }
}
