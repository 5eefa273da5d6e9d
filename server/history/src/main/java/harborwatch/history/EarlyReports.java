package harborwatch.history;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;

/** The sensors of a shard's tracks that have not been shown. Most are clutter, so they have no place in a minute yet. */
final class EarlyReports {
    private static final Contribution[] NONE = {};

    private final Long2ObjectOpenHashMap<Contribution[]> byTrack = new Long2ObjectOpenHashMap<>(16, 0.5f);

    EarlyReports() {
        byTrack.defaultReturnValue(NONE);
    }

    void count(long track, String sensor, long logTime) {
        var report = new Contribution(sensor, 1, logTime);
        Contribution[] known = byTrack.get(track);
        for (int i = 0; i < known.length; i++) {
            if (known[i].sensor().equals(sensor)) {
                known[i] = known[i].plus(report);
                return;
            }
        }
        if (known.length < Contributors.MAX_SENSORS) {
            Contribution[] more = Arrays.copyOf(known, known.length + 1);
            more[known.length] = report;
            byTrack.put(track, more);
        }
    }

    /** For a track that is shown, ends or leaves. Returns what was counted. */
    Contribution[] forget(long track) {
        return byTrack.remove(track);
    }

    void write(ByteWriter out) {
        out.putVarint(byTrack.size());
        byTrack.forEach((track, sensors) -> {
            out.putLong(track).putVarint(sensors.length);
            for (Contribution each : sensors) {
                out.putString(each.sensor()).putVarint(each.reports()).putVarint(each.last());
            }
        });
    }

    /** Replaces all that was counted. */
    void read(ByteReader in) {
        byTrack.clear();
        for (int left = in.getCount(); left > 0; left--) {
            long track = in.getLong();
            var sensors = new Contribution[in.getCount()];
            Arrays.setAll(sensors, _ -> new Contribution(in.getString(), in.getVarintAsInt(), in.getVarint()));
            byTrack.put(track, sensors);
        }
    }
}
