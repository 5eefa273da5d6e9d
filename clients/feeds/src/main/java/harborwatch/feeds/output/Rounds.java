package harborwatch.feeds.output;

import com.google.common.base.Stopwatch;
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
    private final Stopwatch running = Stopwatch.createStarted();
    private long dueAtElapsedMs;

    /** The cluster's time when this began. The tracks are dated by that, and this machine's clock may be wrong. */
    private long originMs;

    Rounds(Duration interval, Format format, Outlet outlet) {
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
        long elapsedMs = running.elapsed().toMillis();
        if (frame.hasPicture() && elapsedMs >= dueAtElapsedMs) {
            dueAtElapsedMs = elapsedMs + intervalMs;
            // A frame has the time of its stalest shard, which stands still while that is away.
            long nowMs = frame.staleShards().isEmpty()
                    ? frame.logTime()
                    : view.tracks().stream()
                            .mapToLong(track -> track.time)
                            .reduce(Math.max(frame.logTime(), originMs + elapsedMs), Math::max);
            originMs = nowMs - elapsedMs;
            outlet.sendRound(spell(format, view.tracks(), frame.staleShards(), nowMs));
        }
    }
}
