package harborwatch.history.observations;

import harborwatch.model.Bbox;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Identity;
import harborwatch.model.PlotBlock;
import harborwatch.model.TypedIdentity;
import harborwatch.stream.segment.LaneReader;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Asks for the first {@code limit} observations beyond {@code after}, up to and including {@code through}.
 *
 * @param tracks empty for any
 * @param identities empty for any; else keys, such as those of one identity's spellings, of which the observation itself carries one
 * @param sensor empty for any
 * @param onlyLate only late positions are wanted.
 */
public record ObservationQuery(
        Cursor after,
        Cursor through,
        LongSet tracks,
        LongSet identities,
        String sensor,
        Bbox box,
        int limit,
        boolean onlyLate) {
    /** The largest page, of about 10 MB. */
    public static final int MAX_LINES = 50_000;

    public ObservationQuery(
            Cursor after, Cursor through, LongSet tracks, long identity, String sensor, Bbox box, int limit) {
        this(
                after,
                through,
                tracks,
                identity == Identity.NONE ? LongSet.of() : LongSet.of(identity),
                sensor,
                box,
                limit,
                false);
    }

    /** For the late positions that came after its end, up to a time, and may have been measured before that. */
    public ObservationQuery latecomersUntil(long time) {
        Cursor end = Cursor.before(Math.min(through.time() + ObservationLayout.LATENESS_MS, time + 1));
        return new ObservationQuery(through, end, tracks, identities, sensor, box, limit, true);
    }

    /** True if the index finds them, so that little is read. */
    public boolean isIndexed() {
        return !tracks.isEmpty() || !identities.isEmpty();
    }

    public ObservationQuery with(LongSet otherTracks, int otherLimit) {
        return new ObservationQuery(after, through, otherTracks, identities, sensor, box, otherLimit, onlyLate);
    }

    public ObservationQuery between(Cursor otherAfter, Cursor otherThrough) {
        return new ObservationQuery(otherAfter, otherThrough, tracks, identities, sensor, box, limit, onlyLate);
    }

    /** Its one form comes first. */
    public static LongSet keysOf(String identity) {
        return new LongArraySet(TypedIdentity.spellings(identity).stream()
                .mapToLong(Identity::keyOf)
                .toArray());
    }

    /** The same for all pages of a read. */
    ObservationQuery fromTheStart() {
        return between(Cursor.before(0), through);
    }

    /** Apart from {@link #through}, which a scan lowers as it goes. */
    boolean matches(LaneReader found) {
        return after.compareTo(found.time(), found.sensor(), found.seq()) < 0
                && (tracks.isEmpty() || tracks.contains(found.track()))
                && (identities.isEmpty() || identities.contains(found.identity()))
                && (sensor.isEmpty() || sensor.equals(found.sensor()))
                && (!onlyLate || found.isLate())
                && box.contains(found.latE7(), found.lonE7());
    }

    /** A bit for each row of a block that matches, apart from its time and place. */
    long candidates(String itsSensor, PlotBlock block) {
        if (onlyLate || !identities.isEmpty() || !(sensor.isEmpty() || sensor.equals(itsSensor))) {
            return 0;
        }
        return tracks.isEmpty() ? -1 : block.rowsOf(tracks);
    }

    public void write(ByteWriter out) {
        after.write(out);
        through.write(out);
        out.putVarint(tracks.size()).putLongs(tracks.toLongArray(), tracks.size());
        box.write(out.putLong(identities.longStream().findFirst().orElse(Identity.NONE))
                .putString(sensor));
        out.putVarint(limit).putByte(onlyLate ? 1 : 0);
        identities.longStream().skip(1).forEach(out::putLong);
    }

    /** Takes the rest of the input. */
    public static ObservationQuery read(ByteReader in) {
        Cursor after = Cursor.read(in);
        Cursor through = Cursor.read(in);
        long[] tracks = in.getLongArray();
        var identities = new LongArraySet(new long[] {in.getLong()});
        identities.remove(Identity.NONE);
        var query = new ObservationQuery(
                after,
                through,
                new LongOpenHashSet(tracks),
                identities,
                in.getString(),
                Bbox.read(in),
                in.getVarintAsInt(),
                in.getByte() != 0);
        while (in.remaining() > 0) {
            identities.add(in.getLong());
        }
        return query;
    }
}
