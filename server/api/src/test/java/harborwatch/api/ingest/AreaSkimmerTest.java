package harborwatch.api.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Cells;
import harborwatch.model.Thinning;
import harborwatch.model.UnknownKeys;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A glance at a body must find the area of each line, or else a saved repeat could be refused. */
class AreaSkimmerTest {
    private static final int MOST_AREAS = 20;
    private static final String LINE = "{\"sensor\":\"r\",\"seq\":1,\"time\":1799100903120,%s}\n";
    private static final String[] FORMS = {
        "\"lat\":%1$s,\"lon\":%2$s",
        "\"lon\": %2$s, \"lat\": %1$s, \"err_m\": 3",
        "\"x\":\"lat\",\"lat\":%1$s,\"y\":1,\"lon\":%2$s"
    };

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void itFindsTheAreaAnywhereOnEarthAndSeldomAnother() {
        int alone = 0;
        for (int line = 0; line < 30_000; line++) {
            String body = randomLine();
            IntSet areas = areasOf(body);
            assertThat(areas).as(body).contains(readAreasOf(body)).hasSizeLessThan(5);
            alone += areas.size() == 1 ? 1 : 0;
        }
        assertThat(alone).isGreaterThan(15_000);
    }

    @Test
    void linesOfSeveralFormsDoNotMisleadEachOther() {
        for (int round = 0; round < 3_000; round++) {
            String body = randomLine() + randomLine() + randomLine() + randomLine();
            assertThat(areasOf(body)).as(body).contains(readAreasOf(body));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"lat\":3.9e1,\"lon\":23",
                "\"lat\":39,\"lon\":2300E-2",
                "\"l\\u0061t\":39,\"lon\":23",
                "\"site\":{\"lat\":1,\"lon\":2},\"lat\":39,\"lon\":23",
                "\"lat\"  :  39,\"lon\":23",
                "\"lat\":999999999999,\"lon\":23"
            })
    void aPositionThatIsNotPlainMayLieAnywhere(String fields) {
        assertThat(areasOf(LINE.formatted("\"lat\":1,\"lon\":2") + LINE.formatted(fields)))
                .isEmpty();
    }

    @Test
    void aBodyInManyAreasMayLieAnywhere() {
        assertThat(areasOf(Stream.generate(this::randomLine).limit(100).collect(Collectors.joining())))
                .isEmpty();
    }

    private String randomLine() {
        return LINE.formatted(FORMS[random.nextInt(FORMS.length)].formatted(degrees(90), degrees(180)));
    }

    /** Often at the end of its range, or about zero. */
    private String degrees(int most) {
        double value = switch (random.nextInt(10)) {
            case 0 -> most - random.nextDouble(0.05);
            case 1 -> random.nextDouble(0.05);
            default -> random.nextDouble(most);
        };
        return String.format(Locale.ROOT, "%." + random.nextInt(10) + "f", random.nextBoolean() ? value : -value);
    }

    private static IntSet areasOf(String body) {
        return new JsonBody(body.getBytes(UTF_8), new UnknownKeys())
                .skim(MOST_AREAS)
                .idsLeft()
                .areas();
    }

    private static Integer[] readAreasOf(String body) {
        return Arrays.stream(Cells.leavesOf(new JsonBody(body.getBytes(UTF_8), new UnknownKeys())
                        .read()
                        .batch()))
                .mapToObj(Thinning::areaOf)
                .toArray(Integer[]::new);
    }
}
