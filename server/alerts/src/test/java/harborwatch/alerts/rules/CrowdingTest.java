package harborwatch.alerts.rules;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.alerts.rules.Order.Zone;
import harborwatch.model.Names;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Priority;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CrowdingTest {
    @ParameterizedTest
    @CsvSource({"MEET,200", "EXIT,10000"})
    void oneRuleTooManyOverAPlaceIsRefusedButACrowdMayBeEdited(Cause on, int most) {
        List<Zone> all = zones(most + 1, on, n -> Figure.point(Globe.at(39 + n * 1e-8, 23)));
        List<Zone> fitting = all.subList(0, most);

        assertThat(refusal(List.of(), fitting)).isEmpty();
        assertThat(refusal(List.of(), all)).isPresent();
        assertThat(refusal(fitting, List.of(all.getLast())))
                .get()
                .asString()
                .contains("[23.000000,39.000", "than " + most);
        assertThat(refusal(all, List.of(all.getLast()))).isEmpty();
    }

    @Test
    void longCablesSideBySideAreNoCrowd() {
        List<Zone> cables = zones(
                300, Cause.MEET, n -> Figure.line(List.of(Globe.at(39 + n * 0.003, 20), Globe.at(39 + n * 0.003, 26))));

        assertThat(refusal(List.of(), cables)).isEmpty();
    }

    private static Optional<String> refusal(List<Zone> before, List<Zone> put) {
        return new Crowding(new Rulebook(before, Names.NONE), put).find();
    }

    private static List<Zone> zones(int count, Cause on, IntFunction<Figure> figure) {
        return IntStream.range(0, count)
                .mapToObj(n -> new Zone(
                        "z" + n,
                        new Shape(List.of(figure.apply(n)), 100, -1e6, 1e6, n),
                        List.of(new Rule(
                                n,
                                "z" + n,
                                on,
                                Priority.ALARM,
                                Schedule.ALWAYS,
                                Rule.ALL_KINDS,
                                LongSet.of(),
                                Map.of(),
                                null))))
                .toList();
    }
}
