package harborwatch.feeds.ais;

import static harborwatch.feeds.Heard.NOON;
import static harborwatch.feeds.ais.AisSentences.header;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.feeds.Heard;
import harborwatch.feeds.decode.Bits;
import harborwatch.model.Emergency;
import harborwatch.model.Outline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a position takes from the messages around it: its hull, its distress and its minute. */
final class AisSignalsTest {
    private static final int MMSI = 240_000_123;

    @Test
    void aShipsOutlineGoesWithItsLaterPositions() {
        Bits build = header(24, MMSI).append(1, 2).append(0, 46).append(0, 46);
        Heard heard = Heard.in(
                fix(0) + at(1, build.append(330, 9).append(70, 9).append(20, 6).append(39, 6)) + fix(2));

        assertThat(heard.rows.outline).startsWith(Outline.NONE, Outline.of(330, 70, 20, 39));
        assertThat(Outline.centreAheadM(heard.rows.outline[1])).isEqualTo(130);
    }

    @ParameterizedTest
    @CsvSource({
        "14, MAYDAY MAYDAY FIRE ON BOARD, DISTRESS",
        "12, SOS, DISTRESS",
        "14, MAN OVERBOARD, MAN_OVERBOARD",
        "14, MAYDAY RELAY YACHT LARK, NONE",
        "14, MAYDAY DRILL, NONE",
        "14, BOUND FOR SOSNOVY, NONE"
    })
    void aSafetyTextMarksItsSenderForAWhile(int type, String text, Emergency emergency) {
        assertThat(Heard.in(text(0, type, text) + fix(170) + fix(3600)).emergencies())
                .containsExactly(emergency, Emergency.NONE);
    }

    @Test
    void aCallCanBeCancelled() {
        assertThat(Heard.in(text(0, 14, "MAYDAY") + text(5, 14, "CANCEL MAYDAY") + fix(10))
                        .emergencies())
                .containsExactly(Emergency.NONE);
    }

    @Test
    void theStatusOfAnActiveBeaconCountsUnderAnyNumber() {
        Bits report =
                header(1, MMSI).append(14, 4).append(0, 19).append(600_000, 28).append(600_000, 27);

        assertThat(Heard.in(at(0, report.append(0, 52))).emergencies()).containsExactly(Emergency.SART);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "12,2400001230,12,06,00,3393002315,1200,,,S,E | DISTRESS",
                "16,0023700000,12,12,00,3393002315,1200,2400001230,10,S, | MAN_OVERBOARD"
            })
    void aDistressAlertByRadioPlacesAndMarksTheShip(String call, Emergency emergency) {
        String routine = "$" + AisSentences.withChecksum("CDDSC,20,2400009990,00,21,26,3393002315,1200,,,B,") + "\n";
        Heard heard = Heard.in(NOON + " $" + AisSentences.withChecksum("CDDSC," + call) + "\n" + routine + fix(10));

        assertThat(heard.identities()).containsExactly("mmsi:240000123", "mmsi:240000123");
        assertThat(heard.emergencies()).containsOnly(emergency);
        assertThat(List.of(heard.lat(0), heard.lon(0))).containsExactly(-39.5, -23.25);
    }

    @Test
    void aLogWithoutTimesKeepsEachSailingShipsIntervals() {
        record Report(int ship, long timeMs, double speed) {}
        for (int seed = 0; seed < 300; seed++) {
            var random = new SplittableRandom(seed);
            int longestStepS = 10 << random.nextInt(5);
            List<Report> reports = new ArrayList<>();
            for (int ship = 1 << random.nextInt(6); ship > 0; ship--) {
                double speed = random.nextDouble(3, 12);
                for (int second = random.nextInt(60); second < 900; second += random.nextInt(2, longestStepS)) {
                    // The receiver is off for a while.
                    if (second < 300 || second > 300 + seed % 100) {
                        reports.add(new Report(ship, 1000L * second, speed));
                    }
                }
            }
            reports.sort(Comparator.comparingLong(Report::timeMs));
            Heard heard = Heard.in(reports.stream()
                    .map(report -> AisSentences.position(
                            report.ship,
                            report.timeMs,
                            39 + report.speed * report.timeMs / 111_200e3,
                            report.ship,
                            report.speed,
                            0))
                    .map(bits -> AisSentences.sentences(bits, 'A', 0))
                    .collect(Collectors.joining()));

            Map<Integer, Long> offsets = new HashMap<>();
            for (int row = 0; row < reports.size(); row++) {
                long offset = heard.rows.time[row] - reports.get(row).timeMs;
                assertThat(offsets.computeIfAbsent(reports.get(row).ship, _ -> offset))
                        .as("seed %d", seed)
                        .isEqualTo(offset);
            }
        }
    }

    private static String text(int second, int type, String text) {
        return at(second, header(type, MMSI).append(0, type == 12 ? 34 : 2).appendText(text, text.length()));
    }

    private static String fix(int second) {
        return at(second, AisSentences.position(MMSI, NOON + 1000L * second, 39.1, 23.2, 0, 0));
    }

    private static String at(int second, Bits message) {
        return (NOON + 1000L * second) + " " + AisSentences.sentences(message, 'A', 0);
    }
}
