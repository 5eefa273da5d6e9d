package harborwatch.feeds.plotter;

import harborwatch.client.ViewListener;
import harborwatch.feeds.plotter.TrackSentences.State;
import harborwatch.model.FormatException;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.TrackRows;
import harborwatch.model.ViewReader;
import harborwatch.model.ViewReader.Track;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Turns a view into rounds of NMEA 0183 for chart plotters. Each round has every craft on the water, so a receiver may connect at
 * any time. A plotter shows one symbol for an MMSI, so only a track that is surely its one bearer goes as AIS. The others go as radar
 * targets. See journal/nmea-output.md.
 */
public final class NmeaRelay implements ViewListener {
    private static final long NAMES_EVERY_MS = 30_000;

    /** Until then a plotter could join a new target to a lost one's trail. */
    private static final long NUMBER_RESTS_MS = 60_000;

    /** Where the plotter is, in degrees. */
    public record Origin(double lat, double lon) {
        private static final Pattern FORM = Pattern.compile(" *(-?\\d+(?:\\.\\d+)?) *, *(-?\\d+(?:\\.\\d+)?) *");

        public static Origin parse(String text) {
            Matcher parts = FORM.matcher(text);
            var origin = parts.matches()
                    ? new Origin(Double.parseDouble(parts.group(1)), Double.parseDouble(parts.group(2)))
                    : null;
            if (origin == null || Math.abs(origin.lat) > 90 || Math.abs(origin.lon) > 180) {
                throw new FormatException(text + " is not a latitude and a longitude in degrees, as in 39.1,23.2");
            }
            return origin;
        }
    }

    private record Target(int number, Track track) {}

    private record FreeNumber(int number, long sinceMs) {}

    private final long intervalMs;
    private final @Nullable Origin origin;
    private final InstantSource clock;
    private final Consumer<List<String>> rounds;
    private final Map<Long, Target> targets = new HashMap<>();
    private final Queue<FreeNumber> freeNumbers = new ArrayDeque<>();
    private Set<Integer> named = Set.of();
    private long roundAtMs;
    private long namesAtMs;

    /** {@code rounds} gets the sentences of each track as one text, and must not block. */
    public NmeaRelay(Duration interval, @Nullable Origin origin, InstantSource clock, Consumer<List<String>> rounds) {
        intervalMs = interval.toMillis();
        this.origin = origin;
        this.clock = clock;
        this.rounds = rounds;
    }

    @Override
    public void onChange(Track track) {}

    /** What is not being kept up is not sent, so that plotters let it age. */
    @Override
    public void onFrame(ViewReader view, ViewReader.Frame frame, int bytes) {
        if (frame.hasPicture() && Math.abs(clock.millis() - roundAtMs) >= intervalMs) {
            roundAtMs = clock.millis();
            rounds.accept(round(view.tracks(), frame.staleShards(), roundAtMs));
        }
    }

    List<String> round(Collection<Track> tracks, List<Integer> staleShards, long nowMs) {
        List<Track> afloat = tracks.stream()
                .filter(track ->
                        track.kind != Kind.AIRCRAFT && track.kind != Kind.DRONE && !staleShards.contains(track.shard))
                .toList();
        Map<Integer, List<Track>> bearers = afloat.stream().collect(Collectors.groupingBy(NmeaRelay::mmsiOf));
        if (Math.abs(nowMs - namesAtMs) >= NAMES_EVERY_MS) {
            namesAtMs = nowMs;
            named = Set.of();
        }
        var round = new ArrayList<String>();
        var nowNamed = new HashSet<Integer>();
        var lost = new HashMap<>(targets);
        for (Track track : afloat) {
            int mmsi = mmsiOf(track);
            if (mmsi != 0 && speaksFor(track, Objects.requireNonNull(bearers.get(mmsi)))) {
                round.add(TrackSentences.position(mmsi, track, nowMs)
                        + (named.contains(mmsi) ? "" : TrackSentences.names(mmsi, track)));
                nowNamed.add(mmsi);
            } else {
                Target before = lost.remove(track.id);
                var target = new Target(before == null ? takeNumber(nowMs) : before.number, track);
                targets.put(track.id, target);
                round.add(sentences(target, isUnconfirmed(track) ? State.DOUBTED : State.TRACKED));
            }
        }
        named = nowNamed;
        lost.values().stream()
                .filter(target -> !staleShards.contains(target.track.shard))
                .forEach(target -> {
                    targets.remove(target.track.id);
                    freeNumbers.add(new FreeNumber(target.number, nowMs));
                    round.add(sentences(target, State.LOST));
                });
        return round;
    }

    private static boolean speaksFor(Track track, List<Track> bearers) {
        if (isUnconfirmed(track)) {
            return track.inDistress && bearers.size() == 1;
        }
        return bearers.stream().allMatch(other -> other.id == track.id || isUnconfirmed(other));
    }

    private int takeNumber(long nowMs) {
        boolean hasRested =
                !freeNumbers.isEmpty() && Math.abs(nowMs - freeNumbers.element().sinceMs) >= NUMBER_RESTS_MS;
        return hasRested ? freeNumbers.remove().number : targets.size() + freeNumbers.size();
    }

    private String sentences(Target target, State state) {
        String motion = origin == null ? "" : TrackSentences.targetFrom(origin, target.number, target.track, state);
        return motion + TrackSentences.target(target.number, target.track, state);
    }

    private static int mmsiOf(Track track) {
        return track.identity.isEmpty() ? 0 : Identity.mmsiOf(Identity.keyOf(track.identity));
    }

    private static boolean isUnconfirmed(Track track) {
        return (track.flags & TrackRows.FLAG_UNCONFIRMED) != 0;
    }
}
