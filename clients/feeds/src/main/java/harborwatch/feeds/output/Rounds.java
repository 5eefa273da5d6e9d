package harborwatch.feeds.output;

import harborwatch.client.Follower;
import harborwatch.client.HarborClient;
import harborwatch.client.ViewListener;
import harborwatch.feeds.live.Outlet;
import harborwatch.model.Bbox;
import harborwatch.model.ViewReader;
import harborwatch.model.ViewReader.Track;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** Sends all of an area's tracks again and again, so that a receiver may connect at any time. See journal/nmea-output.md. */
public final class Rounds implements ViewListener {
    public interface Format {
        /** One round's messages. {@code tracks} lacks those of the stale shards, so that receivers let them age. */
        List<byte[]> round(List<Track> tracks, List<Integer> staleShards, long nowMs);
    }

    private final long intervalMs;
    private final Format format;
    private final Outlet outlet;
    private long roundAtMs;

    private Rounds(Duration interval, Format format, Outlet outlet) {
        intervalMs = interval.toMillis();
        this.format = format;
        this.outlet = outlet;
    }

    /** Runs until it is interrupted, the cluster refuses it, or the outlet cannot listen. */
    public static void run(HarborClient client, Bbox box, Duration interval, Format format, Outlet outlet)
            throws IOException, InterruptedException {
        try (Follower view = client.view(box, new Rounds(interval, format, outlet))) {
            view.done().get();
        } catch (ExecutionException e) {
            Throwable cause =
                    e.getCause() instanceof UncheckedIOException unchecked ? unchecked.getCause() : e.getCause();
            throw cause instanceof IOException failure ? failure : new IOException(cause);
        }
    }

    static List<byte[]> spell(Format format, Collection<Track> tracks, List<Integer> staleShards, long nowMs) {
        return format.round(
                tracks.stream()
                        .filter(track -> !staleShards.contains(track.shard))
                        .toList(),
                staleShards,
                nowMs);
    }

    @Override
    public void onChange(Track track) {}

    @Override
    public void onFrame(ViewReader view, ViewReader.Frame frame, int bytes) {
        long nowMs = System.currentTimeMillis();
        if (frame.hasPicture() && Math.abs(nowMs - roundAtMs) >= intervalMs) {
            roundAtMs = nowMs;
            outlet.sendRound(spell(format, view.tracks(), frame.staleShards(), nowMs));
        }
    }
}
