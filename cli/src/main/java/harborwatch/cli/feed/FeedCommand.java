package harborwatch.cli.feed;

import harborwatch.cli.UserError;
import harborwatch.cli.access.ClientOptions;
import harborwatch.client.HarborClient;
import harborwatch.feeds.live.AllowedSenders;
import harborwatch.feeds.live.Endpoint;
import harborwatch.feeds.live.Feed;
import harborwatch.feeds.live.LiveInputs;
import harborwatch.feeds.recording.Timeline;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "feed",
        description = "Send live sensor feeds, or a recording shifted to the present, to a cluster.",
        footer = {
            "",
            "Examples:",
            "  harbor-watch feed --data DIR tcp://receiver:10110",
            "  harbor-watch feed --data DIR udp://10.0.0.1:14550",
            "  harbor-watch feed --data DIR voyage.nmea"
        })
final class FeedCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "SOURCE",
            arity = "1..*",
            description = "One file; or any of tcp://HOST:PORT, tcp-listen://HOST:PORT, udp://HOST:PORT and - for"
                    + " standard input.")
    private List<String> sources = new ArrayList<>();

    @Option(
            names = "--spool",
            paramLabel = "DIR",
            description = "For unanswered reports and the refusal log. Default: a folder for these sources under"
                    + " $XDG_STATE_HOME/harbor-watch or ~/.local/state/harbor-watch.")
    private @Nullable Path spool;

    @Option(
            names = "--late",
            description = "For satellite AIS: store the positions and show them as last known, but move no track.")
    private boolean areLate;

    @Option(
            names = "--from",
            paramLabel = "ADDRESS[/BITS]",
            split = ",",
            description = "Who may send to the udp and tcp-listen sources. Default: this machine and private networks.")
    private List<String> senders = new ArrayList<>();

    @Option(
            names = "--name",
            description =
                    "Names this feed in Health and in alerts. Default: this machine's name, and a code for the sources.")
    private @Nullable String name;

    @Option(
            names = ReplayGuard.OPTION,
            description = "Replay a file even into a cluster that has had other reports in the last ten minutes.")
    private boolean mixes;

    @Mixin
    private FormatOptions options = new FormatOptions();

    @Mixin
    private ClientOptions cluster = new ClientOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        boolean live = sources.stream().allMatch(source -> source.equals("-") || source.contains("://"));
        if (!live && sources.size() > 1) {
            throw new UserError("a file is replayed alone; run a feed for each");
        }
        if (name != null && !name.matches("[\\w.-]+")) {
            throw new UserError("--name must be letters, digits, dots or dashes");
        }
        if (!live && areLate) {
            throw new UserError(
                    "a file is shifted to the present; to send it as late positions, pipe it to the source -");
        }
        try (HarborClient client = cluster.connect()) {
            if (!(live ? relay(client) : replay(client, Path.of(sources.getFirst())))) {
                throw new UserError("every report was refused, for the reasons above"
                        + (live
                                ? ". If they were late, name the recording as a file, and it is shifted to the present"
                                : ""));
            }
        }
        return 0;
    }

    private boolean relay(HarborClient client) throws IOException, InterruptedException {
        LiveInputs live = options.live(new AllowedSenders(senders));
        List<Feed.Input> inputs = sources.stream()
                .map(source -> source.equals("-") ? live.stream("stdin", System.in) : live.at(Endpoint.parse(source)))
                .toList();
        String source = String.join(" ", sources);
        return FeedRun.run(client, spoolFor(source), source, inputs, feed -> {
            feed.reportHealthAs(name != null ? shortened(name) : usualName(source));
            if (areLate) {
                feed.sendAsLate();
            }
        });
    }

    /** The service's file puts the machine's name into it, which can be longer than the cluster takes. */
    static String shortened(String name) {
        return name.length() <= 48 ? name : "%.43s-%04x".formatted(name, name.hashCode() & 0xffff);
    }

    private static String usualName(String source) {
        String host;
        try {
            host = InetAddress.getLocalHost().getHostName();
        } catch (UnknownHostException e) {
            host = "feed";
        }
        return "%s-%04x".formatted(host.replaceFirst("^([^.]{1,40}).*", "$1"), source.hashCode() & 0xffff);
    }

    private boolean replay(HarborClient client, Path file) throws IOException, InterruptedException {
        String path = file.toRealPath().toString();
        String source = path + " " + Files.size(file) + " " + Files.getLastModifiedTime(file);
        // What was left unanswered is as false to another cluster as the rest of the recording.
        Path ownSpool = spoolFor(cluster.identity() + " " + path);
        try (var guard = new ReplayGuard(StateOption.usualPath("replay", cluster.identity()))) {
            // A recording can wait, so a wrong address ends the command at once.
            if (!mixes || !Feed.hasUnanswered(ownSpool)) {
                client.awaitNode();
                client.get("/v1/whoami");
            }
            if (!mixes) {
                guard.check(client);
            }
            try (Timeline timeline = options.timeline(file)) {
                if (!mixes) {
                    guard.markAsReplaying();
                }
                return FeedRun.replay(client, ownSpool, source, timeline);
            }
        }
    }

    private Path spoolFor(String source) {
        return spool != null ? spool : StateOption.usualPath("feed", source);
    }
}
