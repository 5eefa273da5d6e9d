package harborwatch.tracking.jipda;

import harborwatch.model.CellSet;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.Revisions;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackedObservations;
import harborwatch.tracking.Parcel;
import harborwatch.tracking.SensorEstimate;
import harborwatch.tracking.Step;
import harborwatch.tracking.Tracking;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** A trial tracker from one model. It serves one territory with no neighbours, and cannot be restored. */
public final class JipdaTracker implements Tracking {
    /** Has {@code track}, and {@code quality --trackers 1}, use this tracker. */
    public static final boolean ON_TRIAL = Boolean.getBoolean("harborwatch.jipda");

    private static final int REVIEW_MS = 1_000;
    private static final int INDEX_BITS = 20;
    private static final int TIME_BITS = 23;

    private final Tracks tracks;
    private final Association association;
    private final Map<String, Sensor> sensorsByName = new LinkedHashMap<>();
    private final List<Sensor> sensors = new ArrayList<>();
    private final LongArrayList keys = new LongArrayList();
    private Plot[] plots = {};
    private int reviewedMs;
    private boolean sealed;

    public JipdaTracker(LongSupplier newTrackIds) {
        tracks = new Tracks(newTrackIds);
        association = new Association(tracks);
    }

    @Override
    public void observe(Observations batch, long nowMs) {
        enter(nowMs);
        tracks.observations.addAll(batch);
    }

    @Override
    public Step finishStep(long nowMs) {
        enter(nowMs);
        tracks.appliedTo.size(tracks.observations.size());
        associate();
        if (tracks.nowMs - reviewedMs >= REVIEW_MS) {
            reviewedMs = tracks.nowMs;
            sensors.forEach(sensor -> sensor.review(tracks.nowMs));
            anchorClocks();
            tracks.review();
        }
        tracks.seal();
        sealed = true;
        var applied = new TrackedObservations(tracks.observations, tracks.appliedTo);
        return new Step(
                tracks.rows, tracks.lineage, new Revisions(), applied, new TreeMap<>(), new TreeMap<>(), new byte[0]);
    }

    /** Reports show only how clocks differ, so the median is taken as true. */
    private void anchorClocks() {
        List<Sensor> heard = sensors.stream()
                .filter(sensor -> sensor.clockInformation > 100 && tracks.nowMs - sensor.progressMs < 2_000)
                .sorted(Comparator.comparingDouble(sensor -> sensor.clockS))
                .toList();
        float median = heard.size() < 3 ? 0 : heard.get(heard.size() / 2).clockS;
        heard.forEach(sensor -> sensor.clockS -= median / 2);
    }

    private void associate() {
        Observations batch = tracks.observations;
        keys.clear();
        Sensor sensor = null;
        for (int row = 0; row < batch.size(); row++) {
            if (sensor == null || !sensor.name.equals(batch.sensor[row])) {
                sensor = sensorsByName.computeIfAbsent(batch.sensor[row], this::newSensor);
            }
            long time = Math.clamp(
                    batch.time[row] - tracks.startMs - tracks.nowMs + (1 << (TIME_BITS - 1)), 0, (1 << TIME_BITS) - 1);
            keys.add(((long) sensor.number << TIME_BITS | time) << INDEX_BITS | row);
        }
        Arrays.sort(keys.elements(), 0, keys.size());
        for (int next = 0; next < keys.size(); ) {
            sensor = sensors.get((int) (keys.getLong(next) >>> (TIME_BITS + INDEX_BITS)));
            int first = rowAt(next);
            int count = 0;
            do {
                int row = rowAt(next++);
                Plot plot = read(row, sensor, count);
                if (batch.identity[row] == Identity.NONE) {
                    count++;
                } else {
                    association.associateFix(plot, sensor);
                }
            } while (next < keys.size()
                    && keys.getLong(next) >>> (TIME_BITS + INDEX_BITS) == sensor.number
                    && batch.scan[rowAt(next)] == batch.scan[first]
                    && batch.time[rowAt(next)] - batch.time[first] < sensor.periodMs / 3);
            if (count > 0) {
                tracks.hasSeenPlots = true;
                association.associate(plots, count, sensor);
            }
        }
    }

    private Plot read(int row, Sensor sensor, int place) {
        Observations batch = tracks.observations;
        Patch patch = patchAt(sensor, batch.latE7[row], batch.lonE7[row]);
        if (place == plots.length) {
            plots = Arrays.copyOf(plots, 2 * place + 16);
            for (int i = place; i < plots.length; i++) {
                plots[i] = new Plot(patch);
            }
        }
        Plot plot = plots[place];
        boolean isFix = batch.identity[row] != Identity.NONE;
        plot.row = row;
        plot.patch = patch;
        patch.lookedAt = sensor.looks;
        plot.time = (int) (batch.time[row] - tracks.startMs) - (int) (1000 * sensor.clockS);
        sensor.progressMs = Math.max(sensor.progressMs, plot.time);
        plot.timeVariance = 0.002f + 1 / sensor.clockInformation + (batch.time[row] % 1000 == 0 ? 0.12f : 0);
        plot.metresPerLon = Fast.metresPerLon(batch.latE7[row]);
        plot.lat = batch.latE7[row] - (int) (patch.biasNorth / Plot.METRES_PER_LAT);
        plot.lon = batch.lonE7[row] - (int) (patch.biasEast / plot.metresPerLon);
        float major = Math.max(batch.errM[row], 1.5f);
        plot.statesError = !Float.isNaN(major);
        if (!plot.statesError) {
            plot.ee = isFix ? 100 : patch.ee;
            plot.en = isFix ? 0 : patch.en;
            plot.nn = isFix ? 100 : patch.nn;
        } else {
            float doubt = isFix ? 0 : patch.biasVariance;
            boolean round = Float.isNaN(batch.errMinorM[row] + batch.errAxisDeg[row]);
            float minor = round ? major : Math.max(batch.errMinorM[row], 1.5f);
            float east = round ? 0 : Fast.sine(batch.errAxisDeg[row]);
            float north = round ? 0 : Fast.cosine(batch.errAxisDeg[row]);
            float excess = major * major - minor * minor;
            plot.ee = minor * minor + excess * east * east + doubt;
            plot.en = excess * east * north;
            plot.nn = minor * minor + excess * north * north + doubt;
        }
        float speed = batch.speedMps[row];
        boolean moves = !Float.isNaN(speed + batch.courseDeg[row]);
        plot.u = moves ? speed * Fast.sine(batch.courseDeg[row]) : 0;
        plot.v = moves ? speed * Fast.cosine(batch.courseDeg[row]) : 0;
        plot.velocityVariance = moves || speed < 0.4f ? 0.16f + 0.0025f * speed * speed : 0;
        return plot;
    }

    private Patch patchAt(Sensor sensor, int latE7, int lonE7) {
        long key = Tile.keyOf(latE7, lonE7);
        Patch patch = sensor.patches.get(key);
        if (patch == null) {
            Tile tile = tracks.tiles.computeIfAbsent(key, (long _) -> new Tile(latE7));
            patch = new Patch(sensor, tile);
            tile.patches.add(patch);
            sensor.patches.put(key, patch);
        }
        return patch;
    }

    private Sensor newSensor(String name) {
        sensors.add(new Sensor(name, sensors.size()));
        return sensors.getLast();
    }

    private int rowAt(int sorted) {
        return (int) keys.getLong(sorted) & ((1 << INDEX_BITS) - 1);
    }

    private void enter(long nowMs) {
        tracks.startMs = tracks.startMs == 0 ? nowMs : tracks.startMs;
        tracks.nowMs = (int) (nowMs - tracks.startMs);
        if (sealed) {
            tracks.rows.clear();
            tracks.lineage.clear();
            tracks.observations.clear();
            tracks.appliedTo.clear();
            sealed = false;
        }
    }

    @Override
    public List<SensorEstimate> sensorEstimates() {
        return List.of();
    }

    @Override
    public void restore(TrackRows rows, byte[] lessons, long nowMs) {
        throw new UnsupportedOperationException("the trial tracker cannot be restored");
    }

    @Override
    public void acceptParcel(int neighbour, Parcel parcel, long nowMs) {
        throw new UnsupportedOperationException("the trial tracker has no neighbours");
    }

    @Override
    public void acceptGhosts(int neighbour, byte[] ghosts, long nowMs) {
        throw new UnsupportedOperationException("the trial tracker has no neighbours");
    }

    @Override
    public void releaseCells(CellSet cells, int neighbour, long nowMs) {
        throw new UnsupportedOperationException("the trial tracker has no neighbours");
    }
}
