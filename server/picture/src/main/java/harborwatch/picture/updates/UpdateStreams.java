package harborwatch.picture.updates;

import harborwatch.picture.follow.Feeds;
import harborwatch.picture.port.Subscriber;
import java.util.ArrayList;
import java.util.List;

/** All of a node's update streams. */
public final class UpdateStreams {
    private final Feeds feeds;
    private final UpdateEncoder encoder;
    private final CatchUpTurns turns = new CatchUpTurns();
    private final List<UpdateStream> streams = new ArrayList<>();
    private volatile long stragglersMs;

    public UpdateStreams(Feeds feeds) {
        this.feeds = feeds;
        encoder = new UpdateEncoder(feeds.loop().context().names(), turns);
    }

    public void open(UpdateQuery query, Subscriber subscriber) {
        streams.add(new UpdateStream(feeds, encoder, turns, query, subscriber));
    }

    public boolean isIdle() {
        return streams.isEmpty();
    }

    public void poll() {
        long now = feeds.loop().nowMs();
        streams.removeIf(stream -> {
            boolean isOver = !stream.poll(now);
            if (isOver) {
                turns.leave(stream);
            }
            return isOver;
        });
        encoder.trim();
        long worstMs = 0;
        for (UpdateStream stream : streams) {
            worstMs = Math.max(worstMs, stream.fallenBehindMs(now));
        }
        stragglersMs = worstMs;
    }

    /** From any thread. */
    public long stragglersMs() {
        return stragglersMs;
    }
}
