package harborwatch.tracking.state;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.geometry.Tiling;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Which waters sensors other than transponders watch, by our own plots and our neighbours' ghosts. A sensor says nothing
 * of water that is more than a few kilometres from its plots.
 */
public final class RadarCover {
    private static final Tiling TILING = new Tiling(19);
    /** A wild fix can lie this far from a ship that is watched. */
    private static final double MARGIN_M = 6_000;

    private static final long MEMORY_MS = 75_000;
    private static final long SCANS_RETURN_MS = 15_000;
    private static final long RENEWAL_MS = 5_000;
    private static final int MOST_AREAS = 200_000;
    private static final int MOST_WRITTEN = 10_000;
    private static final int REMEMBERED_TRANSPONDERS = 100;
    /** An area with fewer fixes than this goes by the next one's. */
    private static final int ENOUGH_TRANSPONDERS = 20;

    private static final double NEARLY_ALL = 0.7;

    private final AwakeClock clock;
    private final Long2ObjectOpenHashMap<Area> areas = new Long2ObjectOpenHashMap<>();
    private final LongArrayList tiles = new LongArrayList();
    private long sweptAwakeMs;

    private static final class Area {
        long plottedAwakeMs;
        double seenShare;
        int transponders = 2;
    }

    public RadarCover(AwakeClock clock) {
        this.clock = clock;
    }

    public void notePlot(Report plot) {
        if (clock.awakeMs() >= plot.patch.coveredAwakeMs + RENEWAL_MS && !plot.isCoarse()) {
            plot.patch.coveredAwakeMs = clock.awakeMs();
            cover(plot.position.latE7, plot.position.lonE7);
        }
    }

    /** For a neighbour's track that plots feed. */
    public void notePlotted(Track ghost) {
        Area area = around(ghost);
        if (area == null || clock.awakeMs() >= area.plottedAwakeMs + RENEWAL_MS) {
            cover(ghost.latE7, ghost.lonE7);
        }
    }

    public void noteTransponder(Track track, boolean alsoSeen) {
        Area area = around(track);
        // A takeover leaves no record of the scans that saw a track.
        long watchedMs = track.watchedFor((int) clock.nowMs());
        boolean isKnown = alsoSeen || watchedMs > SCANS_RETURN_MS || watchedMs >= clock.nowMs() - track.birthMs;
        if (area != null && isKnown) {
            area.transponders = Math.min(area.transponders + 1, REMEMBERED_TRANSPONDERS);
            area.seenShare += ((alsoSeen ? 1 : 0) - area.seenShare) / area.transponders;
        }
    }

    public boolean exists(Track track) {
        return around(track) != null;
    }

    /** True if nearly all the ships with transponders around a track are plotted too. */
    public boolean seesNearlyAll(Track track) {
        Area area = around(track);
        return area != null && area.seenShare > NEARLY_ALL;
    }

    /** For the tracker that takes over. To one that knew nothing, a wild fix would be a ship where no radar watches. */
    public byte[] write() {
        var out = new ByteWriter();
        areas.long2ObjectEntrySet().stream()
                .filter(entry -> !hasLapsed(entry.getValue()))
                .limit(MOST_WRITTEN)
                .forEach(entry -> {
                    Area area = entry.getValue();
                    out.putLong(entry.getLongKey())
                            .putVarint(clock.awakeMs() - area.plottedAwakeMs)
                            .putFloat((float) area.seenShare)
                            .putByte(area.transponders);
                });
        return out.toBytes();
    }

    /** Takes in each area of which the writer knew more than we do. */
    public void read(byte[] written) {
        for (var in = new ByteReader(written); in.remaining() > 0; ) {
            long tile = in.getLong();
            var theirs = new Area();
            theirs.plottedAwakeMs = clock.awakeMs() - in.getVarint();
            theirs.seenShare = in.getFloat();
            theirs.transponders = in.getByte();
            Area ours = areas.get(tile);
            if (ours == null || hasLapsed(ours) || ours.transponders < theirs.transponders) {
                areas.put(tile, theirs);
            }
        }
    }

    private @Nullable Area around(Track track) {
        Area area = areas.isEmpty() ? null : areas.get(TILING.tileAt(track.latE7, track.lonE7));
        return area == null || hasLapsed(area) ? null : area;
    }

    private boolean hasLapsed(Area area) {
        return clock.awakeMs() >= area.plottedAwakeMs + MEMORY_MS;
    }

    private void cover(int latE7, int lonE7) {
        if (clock.awakeMs() - sweptAwakeMs > MEMORY_MS) {
            sweptAwakeMs = clock.awakeMs();
            areas.values().removeIf(this::hasLapsed);
        }
        Area centre = areas.get(TILING.tileAt(latE7, lonE7));
        TILING.cover(latE7, lonE7, MARGIN_M, MARGIN_M, tiles);
        for (int i = 0; i < tiles.size(); i++) {
            if (areas.size() < MOST_AREAS || areas.containsKey(tiles.getLong(i))) {
                Area area = areas.computeIfAbsent(tiles.getLong(i), _ -> new Area());
                area.plottedAwakeMs = clock.awakeMs();
                if (centre != null && area.transponders < Math.min(centre.transponders, ENOUGH_TRANSPONDERS)) {
                    area.seenShare = centre.seenShare;
                }
            }
        }
    }
}
