package harborwatch.cli.feed;

import harborwatch.cli.UserError;
import harborwatch.feeds.Format;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.DecodeOptions.DateOrder;
import harborwatch.feeds.decode.Site;
import harborwatch.feeds.live.AllowedSenders;
import harborwatch.feeds.live.LiveInputs;
import harborwatch.feeds.recording.Recording;
import harborwatch.feeds.recording.Timeline;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What an input may not say about itself. */
public final class FormatOptions {
    private static final String NUMBER = " *([-+]?\\d+(?:\\.\\d+)?) *";
    private static final Pattern SITE =
            Pattern.compile("(?:(\\d{1,3})/(\\d{1,3})=)?" + NUMBER + "," + NUMBER + "(?:," + NUMBER + ")?");

    @Option(names = "--format", description = "One of: ${COMPLETION-CANDIDATES}. Default: told from the input.")
    private @Nullable Format format;

    @Option(
            names = "--sensor",
            paramLabel = "NAME",
            description = "Begins each sensor's name, in place of ais, radar, adsb and so on. It goes before the names"
                    + " in observation lines, unless they begin with it.")
    private @Nullable String sensor;

    @Option(
            names = "--site",
            paramLabel = "[SAC/SIC=]LAT,LON[,HEIGHT_M]",
            description =
                    "Where a radar or an ADS-B receiver stands, or the origin of a tracker's x and y. Repeat for each.")
    private List<String> sites = new ArrayList<>();

    @Option(
            names = "--date",
            paramLabel = "YYYY-MM-DD",
            description = "The UTC day on which a recording without dates begins. Default: the file's.")
    private @Nullable LocalDate date;

    @Option(
            names = "--zone",
            paramLabel = "ZONE",
            description = "The zone of times that name none, as in Europe/Oslo or +10:30. Default: UTC.")
    private @Nullable ZoneId zone;

    @Option(names = "--date-order", paramLabel = "dmy|mdy", description = "How to read a date such as 01/02/2024.")
    private @Nullable DateOrder dateOrder;

    /** Reads a whole recording, and tells standard error what it skipped. */
    public Timeline timeline(Path file) throws IOException {
        return Timeline.of(recording(file), System.err::println);
    }

    /** The file {@code -} is standard input. */
    Recording recording(Path file) {
        return new Recording(file.toString().equals("-") ? Path.of("/dev/stdin") : file, format, options());
    }

    LiveInputs live(AllowedSenders senders) {
        return new LiveInputs(format, options(), senders);
    }

    private DecodeOptions options() {
        if (sensor != null && !sensor.matches("\\P{Cc}{1,64}")) {
            throw new UserError("--sensor must be 1 to 64 printable characters");
        }
        Map<String, Site> byRadar = new HashMap<>();
        sites.forEach(text -> addSite(text, byRadar));
        return new DecodeOptions(sensor, date, zone, dateOrder, byRadar);
    }

    private static void addSite(String text, Map<String, Site> byRadar) {
        Matcher parts = SITE.matcher(text);
        if (!parts.matches()) {
            throw new UserError("--site " + text + " is not like 43.571,16.406 or 25/12=43.571,16.406,780");
        }
        var site = new Site(
                Double.parseDouble(parts.group(3)),
                Double.parseDouble(parts.group(4)),
                Double.parseDouble(Objects.requireNonNullElse(parts.group(5), "0")));
        if (!site.isOnEarth()) {
            throw new UserError("--site " + text + " is not on Earth; the order is latitude, longitude, height");
        }
        byRadar.put(
                parts.group(1) == null
                        ? DecodeOptions.ANY_RADAR
                        : Integer.parseInt(parts.group(1)) + "/" + Integer.parseInt(parts.group(2)),
                site);
    }
}
