package harborwatch.history.archive;

import com.google.common.primitives.Longs;
import harborwatch.history.gaps.Origin;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.Arrays;
import java.util.List;

/**
 * The pointer to all that the archive has of one shard. Creating the next version is the commit, and only one writer can.
 *
 * @param version from 1; 0 stands for a shard that has none yet
 * @param founding which founding of that cluster; empty if 0.14.0 or earlier wrote it
 * @param shards how many the cluster had
 * @param catalogs by {@link Series}
 */
public record Manifest(
        int shard,
        long version,
        String cluster,
        String founding,
        int shards,
        Clock clock,
        Terms terms,
        List<Catalog> catalogs,
        Origin origin) {
    static final String FOLDER = "manifests/";

    private static final int FORMAT = 1;

    /**
     * The worker's {@link ShardClock}.
     *
     * @param keptMs all its running time that the archive has seen. That goes on if the shard is wiped, and ages the packs.
     */
    public record Clock(long logTime, long runningMs, long stepsBack, long keptMs) {
        Clock at(Inventory now) {
            return new Clock(
                    now.logTime(), now.runningMs(), now.stepsBack(), keptMs + Math.max(0, now.runningMs() - runningMs));
        }
    }

    /** The worker's retentions. After a change nothing expires for a day, so that one node's wrong file can be mended in time. */
    public record Terms(long observationsMs, long trailsMs, long inForceAtKeptMs) {
        public boolean areThoseOf(ArchiveSettings settings) {
            return observationsMs == settings.observations().toMillis()
                    && trailsMs == settings.trails().toMillis();
        }
    }

    /** A new archive waits too, since the nodes may bring it a past that is older than its retention. */
    Terms termsBy(ArchiveSettings settings, long keptMs) {
        long graceMs = version == 0
                ? Longs.min(
                        Day.LENGTH_MS,
                        settings.observations().toMillis(),
                        settings.trails().toMillis())
                : Day.LENGTH_MS;
        return terms.areThoseOf(settings)
                ? terms
                : new Terms(
                        settings.observations().toMillis(), settings.trails().toMillis(), keptMs + graceMs);
    }

    static Manifest none(int shard) {
        return new Manifest(
                shard,
                0,
                "",
                "",
                0,
                new Clock(0, 0, 0, 0),
                new Terms(0, 0, 0),
                Arrays.stream(Series.values()).map(Catalog::empty).toList(),
                Origin.NONE);
    }

    public Catalog of(Series series) {
        return catalogs.get(series.ordinal());
    }

    /** An empty {@code ownFounding} stands for any. */
    Manifest ownedBy(String ownCluster, String ownFounding) {
        if (version > 0 && !cluster.equals(ownCluster)) {
            throw ArchiveException.unusable("it is another cluster's, by " + FOLDER + shard
                    + "/; give this one a folder or a prefix of its own");
        }
        // A second founding knows none of the first's holds, and would delete all that they keep.
        if (!founding.isEmpty() && !ownFounding.isEmpty() && !founding.equals(ownFounding)) {
            throw ArchiveException.unusable("it belongs to another founding of this cluster, by " + FOLDER + shard
                    + "/; reunite the two, or give this one a folder or a prefix of its own");
        }
        return this;
    }

    static String name(int shard, long version) {
        return FOLDER + shard + "/" + version;
    }

    byte[] encode() {
        var out = new ByteWriter()
                .putByte(FORMAT)
                .putVarint(shard)
                .putVarint(version)
                .putString(cluster)
                .putVarint(shards);
        out.putLong(clock.logTime)
                .putLong(clock.runningMs)
                .putLong(clock.stepsBack)
                .putLong(clock.keptMs);
        out.putLong(terms.observationsMs).putLong(terms.trailsMs).putLong(terms.inForceAtKeptMs);
        out.putList(catalogs, Catalog::write);
        origin.write(out);
        out.putString(founding);
        byte[] compressed = Piece.compress(out.toBytes());
        return new ByteWriter()
                .putInt(Piece.checksumOf(compressed))
                .putBytes(compressed, compressed.length)
                .toBytes();
    }

    static Manifest decode(String name, byte[] stored) {
        byte[] compressed = Arrays.copyOfRange(stored, Math.min(Integer.BYTES, stored.length), stored.length);
        if (compressed.length == 0 || new ByteReader(stored).getInt() != Piece.checksumOf(compressed)) {
            throw ArchiveException.damaged(name);
        }
        var in = new ByteReader(Piece.expand(compressed)).expectVersion("the archive's " + name, FORMAT);
        int shard = in.getVarintAsInt();
        long version = in.getVarint();
        String cluster = in.getString();
        int shards = in.getVarintAsInt();
        var clock = new Clock(in.getLong(), in.getLong(), in.getLong(), in.getLong());
        var terms = new Terms(in.getLong(), in.getLong(), in.getLong());
        List<Catalog> catalogs = in.getList(Catalog::read);
        Origin origin = Origin.read(in);
        String founding = in.remaining() > 0 ? in.getString() : "";
        var manifest = new Manifest(shard, version, cluster, founding, shards, clock, terms, catalogs, origin);
        if (!name.equals(name(manifest.shard, manifest.version))) {
            throw ArchiveException.damaged(name);
        }
        return manifest;
    }
}
