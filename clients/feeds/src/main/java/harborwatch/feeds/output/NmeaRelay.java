package harborwatch.feeds.output;

import harborwatch.feeds.live.StateFile;
import harborwatch.feeds.output.TrackSentences.State;
import harborwatch.model.FormatException;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.TrackRows;
import harborwatch.model.ViewReader.Track;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The craft on the water, in NMEA 0183 for chart plotters. A plotter shows one symbol for an MMSI, so only a track that is surely its one bearer goes as AIS. The others go as radar
 * targets. See journal/nmea-output.md.
 */
public final class NmeaRelay implements Rounds.Format {
    private static final long NAMES_EVERY_MS = 30_000;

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

    private final @Nullable Origin origin;
    private final TrackNumbers numbers;
    private Set<Integer> named = Set.of();

    private long namesAtMs;
    private boolean isIncomplete;

    public NmeaRelay(@Nullable Origin origin, StateFile state) {
        numbers = new TrackNumbers(Integer.MAX_VALUE, state);
        this.origin = origin;
    }

    @Override
    public List<byte[]> round(List<Track> tracks, List<Integer> staleShards, long nowMs) {
        List<Track> afloat = tracks.stream().filter(track -> !flies(track)).toList();
        Map<Integer, List<Track>> bearers = afloat.stream().collect(Collectors.groupingBy(NmeaRelay::mmsiOf));
        boolean repeatsAll = Math.abs(nowMs - namesAtMs) >= NAMES_EVERY_MS;
        if (repeatsAll) {
            namesAtMs = nowMs;
            named = Set.of();
        }
        numbers.beginRound(nowMs);
        var round = new ArrayList<String>();
        // A plotter may have missed the end of the alarm, or have it from before a restart.
        if (repeatsAll || isIncomplete || !staleShards.isEmpty()) {
            isIncomplete = !staleShards.isEmpty();
            round.add(TrackSentences.incompletePicture(isIncomplete, nowMs));
        }
        var nowNamed = new HashSet<Integer>();

        for (Track track : afloat) {
            int mmsi = mmsiOf(track);
            if (mmsi != 0 && speaksFor(track, Objects.requireNonNull(bearers.get(mmsi)))) {
                round.add(TrackSentences.position(mmsi, track, nowMs)
                        + (named.contains(mmsi) ? "" : TrackSentences.names(mmsi, track)));
                nowNamed.add(mmsi);
            } else {
                TrackNumbers.Numbered target = numbers.number(track, nowMs).orElseThrow();
                round.add(sentences(target, isUnconfirmed(track) ? State.DOUBTED : State.TRACKED));
            }
        }
        named = nowNamed;
        numbers.endRound(staleShards, nowMs).forEach(gone -> round.add(sentences(gone, State.LOST)));
        return round.stream()
                .map(text -> text.getBytes(StandardCharsets.US_ASCII))
                .toList();
    }

    private static boolean flies(Track track) {
        return track.kind == Kind.UNKNOWN
                ? track.identity.startsWith("uas:") || track.identity.startsWith("icao:")
                : track.kind == Kind.AIRCRAFT || track.kind == Kind.DRONE;
    }

    private static boolean speaksFor(Track track, List<Track> bearers) {
        if (isUnconfirmed(track)) {
            return track.inDistress && bearers.size() == 1;
        }
        return bearers.stream().allMatch(other -> other.id == track.id || isUnconfirmed(other));
    }

    private String sentences(TrackNumbers.Numbered target, State state) {
        String motion = origin == null ? "" : TrackSentences.targetFrom(origin, target.number(), target.track(), state);
        return motion + TrackSentences.target(target.number(), target.track(), state);
    }

    private static int mmsiOf(Track track) {
        return track.identity.isEmpty() ? 0 : Identity.mmsiOf(Identity.keyOf(track.identity));
    }

    private static boolean isUnconfirmed(Track track) {
        return (track.flags & TrackRows.FLAG_UNCONFIRMED) != 0;
    }
}
