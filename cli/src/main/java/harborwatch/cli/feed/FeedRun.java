package harborwatch.cli.feed;

import harborwatch.client.HarborClient;
import harborwatch.feeds.live.Feed;
import harborwatch.feeds.live.Replay;
import harborwatch.feeds.recording.Timeline;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Consumer;

/** Runs a feed in this process, until its inputs end or the process is told to stop. */
public final class FeedRun {
    private FeedRun() {}

    /** Plays a recording into a cluster, shifted to the present. See {@link #run} for the rest. */
    public static boolean replay(HarborClient client, Path spool, String source, Timeline timeline)
            throws IOException, InterruptedException {
        return run(client, spool, source, List.of(new Replay(timeline)), _ -> {});
    }

    /**
     * Returns false if reports were refused and none was saved.
     *
     * @param source names the input; a replay resumes only where the same one stopped
     */
    static boolean run(HarborClient client, Path spool, String source, List<Feed.Input> inputs, Consumer<Feed> setUp)
            throws IOException, InterruptedException {
        try (var feed = new Feed(client, spool, source, InstantSource.system(), new SecureRandom())) {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(feed)));
            setUp.accept(feed);
            feed.run(inputs);
            return feed.saved() > 0 || feed.refused() == 0;
        }
    }

    private static void stop(Feed feed) {
        try {
            feed.stop();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
