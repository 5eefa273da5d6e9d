package harborwatch.checker.offline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import harborwatch.model.ObservationJson;
import harborwatch.model.ObservationReader;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.simulator.sky.Sky;
import harborwatch.tracking.Step;
import harborwatch.tracking.existence.DoubleOdds;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A field that the simulator never varies hides whatever the tracker does wrong with it. See journal/heights.md. */
class ObservationFieldsTest {
    private static final List<String> SENT = Stream.concat(
                    coast(4_000, 6).stream(),
                    IntStream.rangeClosed(1, 30).boxed().flatMap(seed -> sky(seed, 160, 15).stream()))
            .toList();
    private static final List<String> TRACKED = Stream.concat(
                    coast(100, 15).stream(),
                    IntStream.rangeClosed(1, 3).boxed().flatMap(seed -> sky(seed, 150, 15).stream()))
            .sorted(Comparator.comparingLong(line -> Long.parseLong(Field.TIME.valueIn(line))))
            .toList();
    private static final HashCode AS_SENT = track(line -> line);

    /** With the fewest values that the simulator must give it, and a range that they must span. */
    enum Field {
        SENSOR(10),
        SEQ(1_000),
        TIME(1_000),
        LAT(1_000, -50, 50),
        LON(1_000, -150, 150),
        ERR_M(100, 3, 1_000),
        ERR_MINOR_M(100, 3, 150),
        ERR_AXIS_DEG(100, 1, 179),
        ALT_M(1_000, -100, 12_000),
        ERR_ALT_M(20, 3, 800),
        SPEED_MPS(100, 0, 270),
        COURSE_DEG(100, 1, 359),
        SCAN(10),
        KIND(3),
        IDENTITY(500),
        HEADING_DEG(100, 1, 359),
        NAV_STATUS(10),
        EMERGENCY(3),
        TO_BOW_M(50, 5, 200),
        TO_STERN_M(50, 5, 200),
        TO_PORT_M(10, 1, 30),
        TO_STARBOARD_M(10, 1, 30),
        SIGNAL_AGE_MS(10, 11_000, 20_000),
        BEARING_DEG(50, 20, 340),
        ERR_DEG(10, 2, 9);

        private final int fewest;
        private final double low;
        private final double high;
        private final String key = name().toLowerCase(Locale.ROOT);

        @SuppressWarnings("ImmutableEnumChecker") // A pattern is immutable.
        private final Pattern pattern = Pattern.compile("\"" + key + "\":([^,}]*)");

        Field(int fewest) {
            this(fewest, Double.NaN, Double.NaN);
        }

        Field(int fewest, double low, double high) {
            this.fewest = fewest;
            this.low = low;
            this.high = high;
        }

        /** Empty if it is absent. */
        String valueIn(String line) {
            int at = line.indexOf('"' + key + "\":");
            Matcher matcher = pattern.matcher(line);
            return at >= 0 && matcher.find(at) ? matcher.group(1) : "";
        }

        String alter(String line) {
            String value = valueIn(line);
            String other = switch (this) {
                case SENSOR -> "\"" + line.hashCode() + "\"";
                case SEQ, TIME -> Long.toString(Long.parseLong(value) + 1);
                case LAT, LON -> Double.toString(0.99 * Double.parseDouble(value));
                default -> "null";
            };
            String altered = pattern.matcher(line).replaceFirst("\"" + key + "\":" + other);
            return this == BEARING_DEG ? ERR_DEG.alter(altered) : altered;
        }
    }

    @Test
    void everyFieldIsListedHere() throws ClassNotFoundException {
        assertThat(Arrays.toString(Field.values()))
                .isEqualTo(Arrays.toString(
                        Class.forName("harborwatch.model.ObservationField").getEnumConstants()));
    }

    @ParameterizedTest
    @EnumSource
    void theSimulatorVariesIt(Field field) {
        List<String> values = SENT.stream().map(field::valueIn).distinct().toList();

        assertThat(values.contains("")).as("sometimes absent").isEqualTo(field.compareTo(Field.LON) > 0);
        List<String> given = values.stream().filter(value -> !value.isEmpty()).toList();
        assertThat(given.size()).isGreaterThanOrEqualTo(field.fewest);
        if (!Double.isNaN(field.low)) {
            var range = given.stream().mapToDouble(Double::parseDouble).summaryStatistics();
            assertThat(range.getMin()).isLessThanOrEqualTo(field.low);
            assertThat(range.getMax()).isGreaterThanOrEqualTo(field.high);
        }
    }

    /** A signal's age is for the alerts, and a bearing's error for the console. */
    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"SIGNAL_AGE_MS", "ERR_DEG"})
    void theTrackerUsesIt(Field field) {
        assertThat(track(field::alter)).isNotEqualTo(AS_SENT);
    }

    private static List<String> coast(int objects, int seconds) {
        var rows = new Observations();
        new Simulation(Scenarios.named("real-coast", objects), Sky.START_MS + 150_000)
                .advanceTo(Sky.START_MS + 150_000 + 1_000L * seconds, packet -> rows.addAll(packet.rows()), _ -> {});
        return lines(rows);
    }

    private static List<String> sky(int seed, int fromS, int seconds) {
        Observations all = new Sky(seed, Sky.Sort.VARIED).rows();
        var rows = new Observations();
        for (int row = 0; row < all.size(); row++) {
            long elapsedS = (all.time[row] - Sky.START_MS) / 1_000;
            if (elapsedS >= fromS && elapsedS < fromS + seconds) {
                rows.add(all, row);
            }
        }
        return lines(rows);
    }

    private static List<String> lines(Observations rows) {
        var out = new ByteArrayOutputStream();
        ObservationJson.write(rows, out);
        return new ArrayList<>(out.toString(UTF_8).lines().toList());
    }

    /** A hash of all that the tracker makes of the lines. */
    private static HashCode track(UnaryOperator<String> change) {
        var rows = new Observations();
        var reader = new ObservationReader();
        for (String line : TRACKED) {
            byte[] bytes = change.apply(line).getBytes(UTF_8);
            reader.read(bytes, 0, bytes.length, rows);
        }
        var group = new TrackerGroup(new Partitioning(1, 9), DoubleOdds.FITTED);
        Hasher hasher = Hashing.murmur3_128().newHasher();
        int row = 0;
        for (long nowMs = rows.time[0]; row < rows.size(); nowMs += 250) {
            while (row < rows.size() && rows.time[row] <= nowMs) {
                group.route(rows, row++);
            }
            group.step(nowMs, step -> hash(step, hasher));
        }
        return hasher.hash();
    }

    private static void hash(Step step, Hasher hasher) {
        TrackRows rows = step.changes();
        for (int row = 0; row < rows.size(); row++) {
            hasher.putInt(rows.labels(row))
                    .putInt(rows.latE7(row))
                    .putInt(rows.lonE7(row))
                    .putFloat(rows.altM(row))
                    .putChar(rows.condition(row))
                    .putLong(rows.identity(row));
            if (rows.hasTrackerState(row)) {
                hasher.putBytes(rows.trackerState(row).getRest());
            }
        }
        IntStream.range(0, step.lineage().size())
                .forEach(entry -> hasher.putLong(step.lineage().seq(entry)));
    }
}
