package harborwatch.feeds.output;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import harborwatch.client.Follower;
import harborwatch.client.HarborClient;
import harborwatch.client.RefusedException;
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
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends all of an area's tracks again and again, so that a receiver may connect at any time. See journal/nmea-output.md. */
public final class Rounds implements ViewListener {
    public interface Format {
        /** One round's messages. {@code tracks} lacks those of the stale shards, so that receivers let them age. */
        List<byte[]> round(List<Track> tracks, List<Integer> staleShards, long nowMs);
    }

    private static final Logger log = LoggerFactory.getLogger(Rounds.class);
    private static final long RETRY_MS = 200;
    /** Longer than a move to another node. */
    private static final long NO_PICTURE_MS = 5_000;

    private final long intervalMs;
    private final Format format;
    private final Outlet outlet;
    private final Stopwatch running;
    private final Set<Integer> shardsSeen = new TreeSet<>();
    private PictureAge age = new PictureAge(0);
    private CompletableFuture<Void> leaving = new CompletableFuture<>();
    private long dueAtElapsedMs;
    private long pictureAtElapsedMs;

    /** The cluster's time when this began. The tracks are dated by that, and this machine's clock may be wrong. */
    private long originMs;

    Rounds(Duration interval, Format format, Outlet outlet, Ticker ticker) {
        running = Stopwatch.createStarted(ticker);
        intervalMs = interval.toMillis();
        this.format = format;
        this.outlet = outlet;
    }

    /** Runs until it is interrupted, the cluster refuses it, or the outlet cannot listen. */
    public static void run(HarborClient client, Bbox box, Duration interval, Format format, Outlet outlet)
            throws IOException, InterruptedException {
        var rounds = new Rounds(interval, format, outlet, Ticker.systemTicker());
        try (var watch =
                Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory())) {
            var _ = watch.scheduleWithFixedDelay(rounds::sendEmptyIfOverdue, RETRY_MS, RETRY_MS, TimeUnit.MILLISECONDS);
            follow(client, box, rounds);
        }
    }

    private static void follow(HarborClient client, Bbox box, Rounds rounds) throws IOException, InterruptedException {
        boolean isWaiting = false;
        while (true) {
            CompletableFuture<Void> isBehind = rounds.beginView();
            try (Follower view = client.view(box, rounds)) {
                isWaiting = false;
                CompletableFuture.anyOf(view.done(), isBehind).get();
            } catch (ExecutionException e) {
                Throwable cause =
                        e.getCause() instanceof UncheckedIOException unchecked ? unchecked.getCause() : e.getCause();
                throw cause instanceof IOException failure ? failure : new IOException(cause);
            } catch (RefusedException e) {
                throw e;
            } catch (IOException e) {
                if (!isWaiting) {
                    log.warn("cluster-unreachable detail=\"{}; trying again\"", e.getMessage());
                }
                isWaiting = true;
                Thread.sleep(RETRY_MS);
            }
        }
    }

    /** It completes if the view falls behind. A new one is rid of the old frames that wait in the link. */
    synchronized CompletableFuture<Void> beginView() {
        age = new PictureAge(running.elapsed().toMillis());
        leaving = new CompletableFuture<>();
        return leaving;
    }

    /** Without a majority no node gives frames, and silence would look like empty water. Before its first round it knows no time to state. */
    synchronized void sendEmptyIfOverdue() {
        long elapsedMs = running.elapsed().toMillis();
        if (originMs != 0 && elapsedMs - pictureAtElapsedMs >= NO_PICTURE_MS && elapsedMs >= dueAtElapsedMs) {
            dueAtElapsedMs = elapsedMs + intervalMs;
            List<Integer> missing = shardsSeen.isEmpty() ? List.of(0) : List.copyOf(shardsSeen);
            outlet.sendRound(format.round(List.of(), missing, originMs + elapsedMs));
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
    public synchronized void onFrame(ViewReader view, ViewReader.Frame frame, int bytes) {
        long elapsedMs = running.elapsed().toMillis();
        if (!frame.hasPicture() || leaving.isDone()) {
            return;
        }
        pictureAtElapsedMs = elapsedMs;
        // A frame has the time of its stalest shard, which stands still while that is away.
        long frameMs = frame.staleShards().isEmpty()
                ? frame.logTime()
                : view.tracks().stream().mapToLong(track -> track.time).reduce(frame.logTime(), Math::max);
        PictureAge.Verdict verdict = age.judge(frameMs, elapsedMs);
        if (verdict == PictureAge.Verdict.BEHIND) {
            if (frame.staleShards().isEmpty()) {
                log.warn("picture-behind detail=\"asking for it anew; if the link is narrow, choose a smaller box\"");
            }
            leaving.complete(null);
        } else if (elapsedMs >= dueAtElapsedMs) {
            dueAtElapsedMs = elapsedMs + intervalMs;
            boolean isPresent = verdict == PictureAge.Verdict.PRESENT;
            long nowMs = isPresent && frame.staleShards().isEmpty() ? frameMs : Math.max(frameMs, originMs + elapsedMs);
            originMs = nowMs - elapsedMs;
            view.tracks().forEach(track -> shardsSeen.add(track.shard));
            shardsSeen.addAll(frame.staleShards());
            outlet.sendRound(
                    spell(format, view.tracks(), isPresent ? frame.staleShards() : List.copyOf(shardsSeen), nowMs));
        }
    }
}
