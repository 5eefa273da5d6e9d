package harborwatch.checker.run;

import harborwatch.checker.promise.ScreenWaits;
import harborwatch.client.ViewListener;
import harborwatch.model.ViewReader;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.InstantSource;

/** One officer's screen, which tells when the sampled tracks on it change. */
public final class Screen implements ViewListener {
    /** Takes what {@link ScreenWaits#onFrame} needs. */
    public interface Frames {
        void onFrame(long[] changes, int bytes, long nowMs);
    }

    private final Frames frames;
    private final InstantSource clock;
    private final Long2LongOpenHashMap versions = new Long2LongOpenHashMap();
    private final LongArrayList changes = new LongArrayList();

    public Screen(InstantSource clock, Frames frames) {
        this.clock = clock;
        this.frames = frames;
    }

    @Override
    public void onChange(ViewReader.Track track) {
        if (ScreenWaits.isSampled(track.id)) {
            long before = versions.put(track.id, track.version);
            if (before > 0) {
                changes.addElements(changes.size(), new long[] {track.id, before, track.version});
            }
        }
    }

    @Override
    public void onFrame(ViewReader view, ViewReader.Frame frame, int bytes) {
        long nowMs = clock.millis();
        long[] changed = changes.toLongArray();
        changes.clear();
        frames.onFrame(changed, bytes, nowMs);
        if (frame.hasPicture() && frame.staleShards().isEmpty()) {
            // A track's time away from the screen is not a wait.
            versions.keySet().removeIf((long id) -> !view.has(id));
        }
    }
}
