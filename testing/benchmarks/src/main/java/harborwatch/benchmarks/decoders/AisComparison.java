package harborwatch.benchmarks.decoders;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import harborwatch.feeds.Format;
import harborwatch.feeds.ais.AisSentences;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Units;
import harborwatch.model.Degrees;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Compares our AIS decoding with gpsd's: each position's MMSI, place, speed and course, and the distinct names. */
final class AisComparison {
    private static final Pattern SENTENCE = Pattern.compile("!(..)(VD[MO],[^*]*)\\*\\p{XDigit}{2}");
    private static final Set<Integer> POSITION_TYPES = Set.of(1, 2, 3, 9, 18, 19, 27);
    private static final Set<Integer> NAME_TYPES = Set.of(5, 19, 24);

    private final List<String> ourPositions = new ArrayList<>();
    private final Set<String> ourNames = new TreeSet<>();
    private final List<String> theirPositions = new ArrayList<>();
    private final Set<String> theirNames = new TreeSet<>();

    AisComparison(byte[] recording, List<String> unscaledJsonLines) throws IOException {
        Decoded decoded = Decoded.of(recording, Format.AIS, DecodeOptions.NONE);
        Observations rows = decoded.rows;
        for (int row = 0; row < rows.size(); row++) {
            String identity = Identity.text(rows.identity[row], rows.identityText[row]);
            ourPositions.add(position(
                    identity == null ? 0 : mmsi(identity),
                    Degrees.fromE7(rows.latE7[row]),
                    Degrees.fromE7(rows.lonE7[row]),
                    rows.speedMps[row] / Units.KNOT,
                    rows.courseDeg[row]));
        }
        decoded.names.forEach(name -> {
            addName(ourNames, mmsi(name.identity()), "name", name.name() == null ? "" : name.name());
            addName(ourNames, mmsi(name.identity()), "callsign", name.callsign() == null ? "" : name.callsign());
        });
        unscaledJsonLines.forEach(line -> addTheirs(JsonMapper.shared().readTree(line)));
    }

    /** gpsdecode takes bare sentences from the talkers that it knows, so each is cut out and given the talker AI. */
    static List<String> gpsdecode(byte[] recording) throws IOException {
        String sentences = SENTENCE.matcher(new String(recording, ISO_8859_1))
                .results()
                .filter(match -> match.group()
                        .equalsIgnoreCase("!" + AisSentences.withChecksum(match.group(1) + match.group(2))))
                .map(match -> "!" + AisSentences.withChecksum("AI" + match.group(2)) + "\r\n")
                .collect(Collectors.joining());
        List<String> lines = new ArrayList<>();
        Tool.run(sentences.getBytes(ISO_8859_1), lines::add, "gpsdecode", "--unscaled", "--split24");
        return lines;
    }

    Agreement positions() {
        return Agreement.of(ourPositions, theirPositions);
    }

    Agreement names() {
        return Agreement.of(List.copyOf(ourNames), List.copyOf(theirNames));
    }

    private void addTheirs(JsonNode message) {
        int type = message.path("type").asInt(0);
        long mmsi = message.path("mmsi").asLong(0);
        if (NAME_TYPES.contains(type) && mmsi != 0) {
            addName(theirNames, mmsi, "name", message.path("shipname").asString(""));
            addName(theirNames, mmsi, "callsign", message.path("callsign").asString(""));
        }
        if (!POSITION_TYPES.contains(type)) {
            return;
        }
        double lat = message.path("lat").asDouble() / (type == 27 ? 600 : 600_000);
        double lon = message.path("lon").asDouble() / (type == 27 ? 600 : 600_000);
        int speed = message.path("speed").asInt();
        double knots = speed == (type == 27 ? 63 : 1023) ? Double.NaN : speed / (type == 27 || type == 9 ? 1.0 : 10);
        double course = message.path("course").asDouble() / (type == 27 ? 1 : 10);
        if (Math.abs(lat) <= 90 && Math.abs(lon) <= 180 && (lat != 0 || lon != 0)) {
            theirPositions.add(position(mmsi, lat, lon, knots, course < 360 ? course : Double.NaN));
        }
    }

    private static String position(long mmsi, double lat, double lon, double knots, double course) {
        return String.format(
                Locale.ROOT,
                "%d %d %d %.1f %.1f",
                mmsi,
                Math.round(lat * 600_000),
                Math.round(lon * 600_000),
                knots,
                course);
    }

    private static void addName(Set<String> names, long mmsi, String part, String text) {
        if (!text.isBlank()) {
            names.add(mmsi + " " + part + " " + text.strip());
        }
    }

    private static long mmsi(String identity) {
        return Long.parseLong(identity.substring("mmsi:".length()));
    }
}
