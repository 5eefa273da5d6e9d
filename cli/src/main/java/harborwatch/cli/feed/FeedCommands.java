package harborwatch.cli.feed;

import java.util.List;

/** The commands that read sensors' own formats. */
public final class FeedCommands {
    private FeedCommands() {}

    public static List<Class<?>> all() {
        return List.of(FeedCommand.class, DecodeCommand.class, TrackCommand.class);
    }
}
