package harborwatch.feeds.ais;

import static harborwatch.feeds.Heard.NOON;
import static harborwatch.feeds.ais.AisSentences.header;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.feeds.Datagrams;
import harborwatch.feeds.Format;
import harborwatch.feeds.Heard;
import harborwatch.feeds.decode.Bits;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Decoding;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Outline;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Signal;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a position takes from the messages around it: its hull, its distress and its minute. */
final class AisSignalsTest {
    private static final int MMSI = 240_000_123;

    @Test
    void aMaydaysWordsArePassedOnWithOrWithoutAPlace() {
        for (String before : List.of("", fix(0))) {
            assertThat(Heard.in(before + text(5, 14, "MAYDAY FIRE ON BOARD")).calls)
                    .singleElement()
                    .matches(call -> call.emergency() != Emergency.NONE && "MAYDAY FIRE ON BOARD".equals(call.text()));
        }
    }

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
        "14, MAYDAY DISREGARD PREVIOUS MAYDAY POSITION NOW 5010N, DISTRESS",
        "14, MAYDAY IGNORE EPIRB POSITION WE ARE IN THE RAFT, DISTRESS",
        "14, MAYDAY VESSEL IN DISTRESS IS OVER 20 MILES OUT, DISTRESS",
        "14, MAYDAY HAS ANYONE COPIED MAYDAY, DISTRESS",
        "14, MAYDAY ACKNOWLEDGED BY FALMOUTH STILL SINKING, DISTRESS",
        "14, MOB 07700900123, NONE",
        "14, MOB MOB MOB, MAN_OVERBOARD",
        "14, MOB 3745N 02310E, MAN_OVERBOARD",
        "14, MAYDAY RELAY REQUESTED WE ARE SINKING, DISTRESS",
        "14, SEARCHING FOR OUR MAN OVERBOARD, MAN_OVERBOARD",
        "14, MAYDAY SINKING EPIRB OFF, DISTRESS",
        "14, DO NOT IGNORE MY MAYDAY, DISTRESS",
        "14, MAYDAY NOT ACKNOWLEDGED, DISTRESS",
        "14, MAYDAY WE ARE IN DISTRESS OVER, DISTRESS",
        "14, ROGER MAYDAY, NONE",
        "14, MAYDAY ACKNOWLEDGED, NONE",
        "14, WHO SENT MAYDAY, NONE",
        "14, DISREGARD MY MAYDAY, NONE",
        "14, DISTRESS OVER, NONE",
        "14, MAYDAY FIRE ON BOARD THIS IS NOT A DRILL, DISTRESS",
        "14, MAYDAY. NO DRILL, DISTRESS",
        "14, MAYDAY TAKING WATER NO ANSWER RECEIVED, DISTRESS",
        "14, MAYDAY PLEASE RELAY, DISTRESS",
        "14, PLEASE RELAY MAYDAY ENGINE ROOM FIRE, DISTRESS",
        "14, MAYDAY MAN INJURED DURING BOAT DRILL, DISTRESS",
        "14, MAYDAY NOT A FALSE ALARM, DISTRESS",
        "14, MAYDAY CANCEL MY PILOT, DISTRESS",
        "14, MAYDAY HAS ANYONE RECEIVED MAYDAY, DISTRESS",
        "14, PROCEEDING TO PORT WE ARE SINKING, DISTRESS",
        "14, VESSEL SINKING NEED HELP, DISTRESS",
        "14, MAN OVERBOARD NOT RECOVERED, MAN_OVERBOARD",
        "14, MAYDAY MOB OFF THE CAPE, MAN_OVERBOARD",
        "14, SINKING NEED TO BE RESCUED, DISTRESS",
        "14, SINKING 2 CREW RESCUED, DISTRESS",
        "14, MAYDAY THIS ISN'T A DRILL, DISTRESS",
        "14, MAYDAY THIS ISN'T A FALSE ALARM, DISTRESS",
        "14, MAN OVERBOARD CANNOT BE RECOVERED, MAN_OVERBOARD",
        "14, MAN OVERBOARD 1 RECOVERED 1 MISSING, MAN_OVERBOARD",
        "14, MAN OVERBOARD NOT BACK ON BOARD, MAN_OVERBOARD",
        "14, WARNING MAN OVERBOARD KEEP CLEAR, MAN_OVERBOARD",
        "14, KEEP CLEAR MAN OVERBOARD, MAN_OVERBOARD",
        "14, ABANDON SHIP DRILL AT NOON, NONE",
        "14, MAYDAY WAS CANCELLED, NONE",
        "14, CANCEL MY FALSE DSC DISTRESS ALERT, NONE",
        "14, MAYDAY SENT IN ERROR, NONE",
        "14, MAYDAY MAYDAY THIS IS TESTAROSSA SINKING, DISTRESS",
        "14, MAYDAY MAYDAY FIRE NOT JUST A DRILL, DISTRESS",
        "14, MAYDAY SINKING NOT A FIRE DRILL, DISTRESS",
        "14, MAYDAY NOT A DRILL OR TEST, DISTRESS",
        "14, MAYDAY MAN OVERBOARD IN LIFEBOAT DRILL, MAN_OVERBOARD",
        "14, MAYDAY CREW INJURED BY A DRILL, DISTRESS",
        "14, MAYDAY MAYDAY SINKING HAS ANYBODY HEARD MAYDAY, DISTRESS",
        "14, MAYDAY SINKING REQUEST MAYDAY RELAY, DISTRESS",
        "14, MAYDAY DRILL PLATFORM ON FIRE, DISTRESS",
        "14, S.O.S. TAKING WATER, DISTRESS",
        "14, MAYDAY FIRE IN ENGINE ROOM FIRST REPORTED AS FALSE ALARM, DISTRESS",
        "14, MAYDAY FIRE WE THOUGHT IT WAS A FALSE ALARM, DISTRESS",
        "14, MAYDAY CANCELLED IN ERROR STILL SINKING, DISTRESS",
        "14, MAYDAY FIRE DRILL, NONE",
        "14, MAN OVERBOARD DRILL. VESSEL WILL TURN, NONE",
        "14, THIS IS A DRILL. VESSEL SINKING, NONE",
        "14, DISTRESS ALERT TESTED OK, NONE",
        "14, MAYDAY HOLED ON ROCKS HAS ANYBODY RECEIVED MAYDAY, DISTRESS",
        "14, MAYDAY FIRE AGAIN DISREGARD MY MAYDAY CANCELLATION, DISTRESS",
        "14, MAYDAY SINKING YACHT ANNA THIS IS BRAVO RECEIVED MAYDAY, NONE",
        "14, MAYDAY SINKING THIS IS ANNA HAS ANYBODY RECEIVED MAYDAY, DISTRESS",
        "14, MAYDAY CANCELLED. STILL AGROUND BUT NO DANGER, NONE",
        "14, MAYDAY CANCELLED IN ERROR STILL AGROUND, DISTRESS",
        "14, MAYDAY SINKING THIS IS A DRILL, NONE",
        "14, MAYDAY FIRE IN ENGINE ROOM EXERCISE ONLY, NONE",
        "14, MAYDAY FIRE IN ENGINE ROOM WAS A FALSE ALARM, NONE",
        "14, MAYDAY MAN OVERBOARD FALSE ALARM, NONE",
        "14, MAYDAY FIRE IS OUT CANCEL MAYDAY, NONE",
        "14, MAYDAY RELAY YACHT LARK SINKING, NONE",
        "14, SART ACTIVE, DISTRESS",
        "14, SART TEST, NONE",
        "14, THIS IS A DRILL MAN OVERBOARD, NONE",
        "14, MAYDAY LARK THIS IS PILOT 2 RECEIVED MAYDAY, NONE",
        "14, RESPONDING TO MAYDAY ETA 10 MIN, NONE",
        "14, PROCEEDING TO YACHT IN DISTRESS, NONE",
        "14, SEARCHING FOR MAN OVERBOARD, NONE",
        "14, KEEP CLEAR OF SINKING BARGE, NONE",
        "14, MAN OVERBOARD RECOVERED, NONE",
        "14, AGROUND BUT NOT IN DISTRESS, NONE",
        "14, BOUND FOR SOSNOVY, NONE"
    })
    void aSafetyTextMarksItsSenderForAWhile(int type, String text, Emergency emergency) {
        assertThat(Heard.in(text(0, type, text) + fix(170) + fix(3600)).emergencies())
                .containsExactly(emergency, Emergency.NONE);
    }

    @Test
    void aTextThatOnlyMentionsDistressIsPassedOnWithItsWordsAndPlace() {
        Heard heard = Heard.in(fix(0) + text(5, 14, "DID YOU CALL MAYDAY?") + text(6, 14, "GOOD MORNING") + fix(10));

        assertThat(heard.emergencies()).containsOnly(Emergency.NONE);
        assertThat(heard.calls).singleElement().satisfies(mention -> {
            assertThat(mention.type()).isEqualTo(Signal.Type.MENTION);
            assertThat(mention.text()).isEqualTo("DID YOU CALL MAYDAY?");
            assertThat(mention.place()).extracting(Place::latE7).isEqualTo(391_000_000);
        });
    }

    @Test
    void aCallCanBeCancelled() {
        assertThat(Heard.in(text(0, 14, "MAYDAY") + text(5, 14, "CANCEL MAYDAY") + fix(10))
                        .emergencies())
                .containsExactly(Emergency.NONE);
    }

    @ParameterizedTest
    @CsvSource({
        "CANCEL MAYDAY, true",
        "MAYDAY CANCELLED, true",
        "MOB CANCEL, true",
        "FALSE ALARM, true",
        "PILOT CANCELLED, false",
        "DO NOT CANCEL TUG, false"
    })
    void onlyTheCancellationOfADistressIsPassedOn(String text, boolean cancels) {
        Heard heard = Heard.in(fix(0) + text(5, 14, text));

        assertThat(Condition.cancels(heard.rows.condition[heard.rows.size() - 1]))
                .isEqualTo(cancels);
    }

    @Test
    void aCancellationGoesToTheShipAndToWhereItsCallPutIt() {
        Heard heard = Heard.in(fix(0)
                + dsc(1, "CDDSC,12,2400001230,12,05,00,0391002315,8888,,,S,")
                + fix(2)
                + text(3, 14, "CANCEL MAYDAY"));

        assertThat(heard.rows.size()).isEqualTo(5);
        assertThat(List.of(heard.lat(3), heard.lat(4))).containsExactly(heard.lat(2), heard.lat(1));
        assertThat(List.of(3, 4)).allMatch(row -> Condition.cancels(heard.rows.condition[row]));
    }

    @Test
    void aCancellationIsAnObservationUnlessItHasNoPlace() {
        String placed = dsc(5, "CDDSC,12,2400001230,12,06,00,0393002315,1200,2400001230,,S,");
        String unplaced = text(5, 14, "CANCEL MAYDAY");

        assertThat(Heard.in(placed).calls).isEmpty();
        assertThat(Heard.in(fix(0) + unplaced).calls).isEmpty();
        assertThat(Heard.in(unplaced).calls).singleElement().matches(call -> call.type() == Signal.Type.CANCELLATION);
    }

    @Test
    void aCallWithoutAPositionIsPutWhereItsShipWasLast() {
        Bits lostFix = header(1, MMSI)
                .append(14, 4)
                .append(0, 19)
                .append(181 * 600_000, 28)
                .append(91 * 600_000, 27)
                .append(0, 52);
        for (String call : List.of(
                text(60, 14, "MAYDAY"),
                dsc(60, "CDDSC,12,2400001230,12,05,00,9999999999,8888,,,S,"),
                at(60, lostFix))) {
            Heard heard = Heard.in(fix(0) + call);

            assertThat(heard.emergencies()).hasSize(2).last().isNotEqualTo(Emergency.NONE);
            assertThat(heard.identities()).containsOnly("mmsi:240000123");
            assertThat(heard.lat(1)).isEqualTo(heard.lat(0));
            assertThat(heard.rows.errM[1]).isGreaterThan(heard.rows.errM[0]);
        }
    }

    @Test
    void aRelayNeedsNoShipsNumber() {
        Heard heard = Heard.in(dsc(0, "CDDSC,16,0023700000,12,12,00,0393002315,1200,,05,S,"));

        assertThat(heard.emergencies()).containsExactly(Emergency.DISTRESS);
        assertThat(heard.identities()).containsExactly("null");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "12,2400001230,12,06,00,0393002315,1200,2400001230,,S, | true",
                "16,2400001230,12,10,00,0393002315,1200,2400001230,06,S, | true",
                "12,,12,06,00,0393002315,1200,2400001230,,S, | false",
                "16,0023700000,12,10,00,0393002315,1200,2400001230,06,S, | false"
            })
    void onlyAShipsOwnAcknowledgementCancelsItsAlert(String call, boolean cancels) {
        Heard heard = Heard.in(dsc(0, "CDDSC," + call));

        assertThat(heard.identities()).containsExactly("mmsi:240000123");
        assertThat(Condition.cancels(heard.rows.condition[0])).isEqualTo(cancels);
        assertThat(heard.emergencies()).containsExactly(cancels ? Emergency.NONE : Emergency.DISTRESS);
    }

    @Test
    void aStationsLateAcknowledgementDoesNotUndoACancellation() {
        Heard heard = Heard.in(dsc(0, "CDDSC,16,2400001230,12,10,00,0393002315,1200,2400001230,06,S,")
                + dsc(5, "CDDSC,16,0023700000,12,10,00,0393002315,1200,2400001230,06,S,")
                + fix(10));

        assertThat(heard.emergencies()).containsExactly(Emergency.NONE, Emergency.NONE);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "12,2400001230,12,06,00,3393002315,1200,,,S,E | 2400001230",
                "16,0023700000,12,12,00,3393002315,1200,2400001230,05,S,E | 0023700000"
            })
    void anExpansionGivesTheExactPlace(String call, String caller) {
        Heard heard = Heard.in(dsc(0, "CDDSC," + call)
                + dsc(0, "CDDSE,1,1,A,2119999990,00,99999999")
                + dsc(0, "CDDSE,1,1,A," + caller + ",00,60003000"));

        assertThat(heard.identities()).containsExactly("mmsi:240000123");
        assertThat(List.of(heard.lat(0), heard.lon(0))).containsExactly(-39.51, -23.255);
        assertThat(heard.rows.errM[0]).isLessThan(50);
    }

    @Test
    void anExpansionDoesNotTakeBackTheAlertThatAnotherLinkBroughtBeforeIt() throws IOException {
        var heard = new Heard();
        Decoding decoding = heard.decoding(DecodeOptions.NONE);
        var datagrams = new Datagrams(decoding, Format.AIS, _ -> {});
        List<String> sentences = List.of(
                "CDDSC,12,2400001230,12,06,00,0393002315,1200,,,S,E",
                "CDDSC,12,2400004560,12,06,00,0403002315,1200,,,S,",
                "CDDSE,1,1,A,2400001230,00,60003000");
        for (int i = 0; i < sentences.size(); i++) {
            byte[] line = dsc(0, sentences.get(i)).getBytes(UTF_8);
            var radio = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1 + i % 2);
            datagrams.decode(i % 2, () -> radio, line, 0, line.length, () -> "");
        }
        decoding.flush();

        assertThat(heard.identities()).contains("mmsi:240000123", "mmsi:240000456");
    }

    @Test
    void aCancellationIsNotPutAtWhicheverOfTwoNamesakesWasHeardLast() {
        String both = at(0, AisSentences.position(MMSI, NOON, 40.5, 23.2, 0, 0)) + fix(2);
        Heard unplaced = Heard.in(both + text(5, 14, "CANCEL MAYDAY"));
        Heard placed = Heard.in(both + dsc(5, "CDDSC,12,2400001230,12,06,00,0403002312,1200,2400001230,,S,"));

        assertThat(unplaced.rows.size()).isEqualTo(2);
        assertThat(unplaced.calls).singleElement().matches(call -> call.type() == Signal.Type.CANCELLATION);
        assertThat(placed.lat(2)).isEqualTo(40.5);
    }

    @Test
    void anAlertBeforeALogsFirstDateWaitsForIt() {
        Heard heard = Heard.in("$" + AisSentences.withChecksum("CDDSC,12,2400001230,12,06,00,0393002315,0900,,,S,")
                + "\n$" + AisSentences.withChecksum("GPZDA,090030,01,02,2020,00,00") + "\n");

        assertThat(heard.times())
                .containsExactly(Instant.parse("2020-02-01T09:00:00Z").toEpochMilli());
    }

    @Test
    void anAlertIsNotHeldBehindARadiosOwnFixes() {
        byte[] fix = ("$" + AisSentences.withChecksum("GPRMC,120000,A,3930.0,N,02315.0,E,0,0,150324,,") + "\r\n")
                .getBytes(UTF_8);

        assertThat(Format.detect(fix, fix.length)).isEqualTo(Format.AIS);
    }

    @Test
    void theDefaultStatusInTheStandardsWordsIsNoBeacon() {
        assertThat(CsvCodes.status("not defined = default (also used by AIS-SART under test)"))
                .isEqualTo(AisValues.UNDEFINED_STATUS);
        assertThat(CsvCodes.status("AIS-SART (active)")).isEqualTo(AisValues.BEACON_ACTIVE);
    }

    @Test
    void twoReceiversOnOnePortKeepTheirPartsApart() throws IOException {
        var heard = new Heard();
        Decoding decoding = heard.decoding(DecodeOptions.NONE);
        var datagrams = new Datagrams(decoding, null, _ -> {});
        List<List<String>> parts = Stream.of("MAYDAY", "MOORED")
                .map(word -> header(14, word.equals("MAYDAY") ? MMSI : 1)
                        .append(0, 2)
                        .appendText(word + " X".repeat(35), 76))
                .map(message -> (AisSentences.sentences(message, 'A', 3) + fix(1))
                        .lines()
                        .toList())
                .toList();
        decoding.setArrival(NOON);
        for (int part = 0; part < 3; part++) {
            for (int receiver = 0; receiver < 2; receiver++) {
                byte[] line = (parts.get(receiver).get(part) + "\n").getBytes(UTF_8);
                var sender = new InetSocketAddress(InetAddress.getLoopbackAddress(), receiver);
                datagrams.decode(receiver, () -> sender, line, 0, line.length, () -> "");
            }
        }
        decoding.flush();

        assertThat(heard.damage()).isEmpty();
        assertThat(heard.emergencies()).containsExactly(Emergency.DISTRESS, Emergency.DISTRESS);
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
        Heard heard = Heard.in(NOON + " $" + AisSentences.withChecksum("CDDSC," + call) + "\n" + routine
                + at(10, AisSentences.position(MMSI, NOON + 10_000, -39.52, -23.2, 0, 0)));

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

    @Test
    void aLogWithoutTimesKeepsItsOrderThoughManyClocksAreOff() {
        var random = new SplittableRandom(1);
        int[] offS = random.ints(100, -30, 30).toArray();
        var log = new StringBuilder();
        for (int report = 0; report < 3_000; report++) {
            int ship = random.nextInt(offS.length);
            long timeMs = NOON + 200L * report;
            double speed = ship % 2 * 5;
            double lat = 39 + speed * (timeMs - NOON) / 111_200e3;
            log.append(AisSentences.sentences(
                    AisSentences.position(ship + 1, timeMs + 1000L * offS[ship], lat, ship + 1, speed, 0), 'A', 0));
        }
        Heard heard = Heard.in(log.toString());

        Map<Long, Long> lastMs = new HashMap<>();
        for (int row = 0; row < heard.rows.size(); row++) {
            assertThat(heard.rows.time[row]).isGreaterThanOrEqualTo(lastMs.getOrDefault(heard.rows.identity[row], 0L));
            lastMs.put(heard.rows.identity[row], heard.rows.time[row]);
        }
    }

    @Test
    void anOldTextThatComesAfterANewOneChangesNothing() {
        Heard cancelled = Heard.in(fix(0) + text(40, 14, "CANCEL MAYDAY") + text(10, 14, "MAYDAY") + fix(50));
        Heard calling = Heard.in(fix(0) + text(40, 14, "MAYDAY") + text(10, 14, "CANCEL MAYDAY") + fix(50));

        assertThat(cancelled.emergencies()).last().isEqualTo(Emergency.NONE);
        assertThat(calling.emergencies()).last().isEqualTo(Emergency.DISTRESS);
    }

    @Test
    void markedPositionsSayWhenTheCallWasMadeAndWordsOfOneMomentKeepTheirOrder() {
        Heard heard = Heard.in(fix(0)
                + text(10, 14, "MAYDAY")
                + fix(70)
                + text(80, 14, "CANCEL MAYDAY")
                + text(80, 14, "MAYDAY")
                + text(80, 14, "CANCEL MAYDAY"));

        assertThat(IntStream.range(1, heard.rows.size()).mapToObj(row -> heard.rows.signalTime(row) - NOON))
                .containsExactly(10_000L, 10_000L, 80_000L, 80_001L, 80_002L);
    }

    @Test
    void aCallIsPutAtTheNewestFixInWhateverOrderTheyCame() {
        Heard heard = Heard.in(
                fix(9_000) + at(0, AisSentences.position(MMSI, NOON, 39.1, 22.7, 5, 90)) + text(9_010, 14, "MAYDAY"));

        assertThat(heard.lon(2)).isEqualTo(23.2);
    }

    @Test
    void aFarNamesakesAlertMarksNoCalmShipAndIsNotCancelledByIt() {
        Heard heard = Heard.in(fix(0)
                + dsc(1, "CDDSC,12,2400001230,12,06,00,0390602612,1200,,,S,")
                + fix(2)
                + text(3, 14, "CANCEL MAYDAY"));

        assertThat(heard.emergencies()).containsExactly(Emergency.NONE, Emergency.DISTRESS, Emergency.NONE);
        assertThat(heard.calls).singleElement().matches(call -> call.place() == null);
    }

    @Test
    void aFarNamesakesCancellationStaysWhereItSaysAndEndsNoMark() {
        Heard heard = Heard.in(fix(0)
                + text(1, 14, "MAYDAY")
                + dsc(5, "CDDSC,12,2400001230,12,06,00,0390602612,1200,2400001230,,S,")
                + fix(10));

        assertThat(Condition.cancels(heard.rows.condition[2])).isTrue();
        assertThat(heard.lon(2)).isEqualTo(26.2);
        assertThat(heard.emergencies()).last().isEqualTo(Emergency.DISTRESS);
    }

    @Test
    void aCallIsNotPutAtWhicheverOfTwoNamesakesWasHeardLast() {
        Heard heard =
                Heard.in(at(0, AisSentences.position(MMSI, NOON, 40.5, 23.2, 0, 0)) + fix(2) + text(5, 14, "MAYDAY"));

        assertThat(heard.calls)
                .singleElement()
                .matches(call -> call.type() == Signal.Type.CALL && call.place() == null);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"1 | HEHDT,12.0,T", "2 | HEHDT,12.0,T", "1 | AIVDM,1,7,,A,0,0"})
    void aTagBlockDatesNoOtherSentence(int sender, String tagged) throws IOException {
        var heard = new Heard();
        Heard.Port port = heard.new Port();
        port.receive(
                sender,
                NOON,
                AisSentences.tagBlock("s:HE0001,c:" + (NOON - 7_200_000)) + "$" + AisSentences.withChecksum(tagged)
                        + "\n");
        port.receive(1, NOON, untimedFix());

        assertThat(heard.times()).containsExactly(NOON);
        assertThat(heard.rows.sensor[0]).isEqualTo("ais");
    }

    @Test
    void anOldReportKeepsItsTimeThoughItsTagBlockWasEdited() throws IOException {
        var heard = new Heard();
        long oldMs = NOON - 6 * 3_600_000;
        heard.new Port()
                .receive(
                        1,
                        NOON,
                        AisSentences.tagBlock("s:A,c:" + NOON)
                                + untimedFix()
                                + AisSentences.tagBlock("s:A,c:" + oldMs).replace("s:A", "s:B")
                                + untimedFix());

        assertThat(heard.times()).containsExactly(NOON, oldMs);
    }

    @Test
    void anEtaNeedsNoHour() {
        Bits voyage = header(5, MMSI)
                .append(0, 32)
                .appendText("", 27)
                .append(0, 42)
                .append(3, 4)
                .append(15, 5)
                .append(24, 5)
                .append(60, 6)
                .append(0, 8)
                .appendText("", 20);

        assertThat(StaticData.voyageIn(voyage).eta()).isEqualTo("03-15");
    }

    @Test
    void aCallCanBeCalledOff() {
        assertThat(SafetyText.read("SOS CALLED OFF").signal()).isEqualTo(Emergency.NONE);
    }

    @Test
    void aShortSosIsACallWhateverItsWords() {
        assertThat(SafetyText.read("SOS HULL IS BREACHED").signal()).isEqualTo(Emergency.DISTRESS);
    }

    @Test
    void anSosBeforeWhatMayBeANameIsACall() {
        assertThat(SafetyText.read("SOS MARINE SUPPLIES").signal()).isEqualTo(Emergency.DISTRESS);
    }

    @Test
    void aTextThatOnlyOpensLikeACallIsNone() {
        assertThat(List.of("SOS LIGHT FOR SALE", "SOS BUTTON REPLACED"))
                .map(SafetyText::read)
                .containsOnly(new SafetyText(null, true));
    }

    @Test
    void aRadiosCancellationWithoutAPlaceIsLeftToTheClusterWhichMayKnowANamesake() {
        Heard heard = Heard.in(fix(0) + dsc(5, "CDDSC,12,2400001230,12,06,00,9999999999,8888,2400001230,,S,"));

        assertThat(heard.calls).singleElement().matches(call -> call.place() == null);
    }

    private static String untimedFix() {
        return AisSentences.sentences(AisSentences.position(MMSI, NOON, 39.1, 23.2, 0, 0), 'A', 0);
    }

    private static String text(int second, int type, String text) {
        return at(second, header(type, MMSI).append(0, type == 12 ? 34 : 2).appendText(text, text.length()));
    }

    private static String dsc(int second, String body) {
        return (NOON + 1000L * second) + " $" + AisSentences.withChecksum(body) + "\n";
    }

    private static String fix(int second) {
        return at(second, AisSentences.position(MMSI, NOON + 1000L * second, 39.1, 23.2, 0, 0));
    }

    private static String at(int second, Bits message) {
        return (NOON + 1000L * second) + " " + AisSentences.sentences(message, 'A', 0);
    }
}
