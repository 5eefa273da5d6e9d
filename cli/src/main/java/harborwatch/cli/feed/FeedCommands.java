package harborwatch.cli.feed;

import java.util.List;

/** The commands that speak the formats of sensors and of other tools. */
public final class FeedCommands {
    private FeedCommands() {}

    public static List<Class<?>> all() {
        return List.of(
                FeedCommand.class,
                DecodeCommand.class,
                TrackCommand.class,
                ExportCommand.class,
                IncidentCommand.class,
                TransmitCommand.class,
                CotCommand.class,
                NmeaCommand.class,
                AsterixCommand.class);
    }
}
