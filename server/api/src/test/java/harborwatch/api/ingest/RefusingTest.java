package harborwatch.api.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import harborwatch.model.ByteWriter;
import harborwatch.model.Cells;
import harborwatch.model.DistressLane;
import harborwatch.model.ObservationCodec;
import harborwatch.model.ObservationIds;
import harborwatch.model.Observations;
import harborwatch.model.Thinning;
import harborwatch.model.UnknownKeys;
import harborwatch.model.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a gateway does when it has no time to read. */
class RefusingTest {
    private static final String LINE = "{\"sensor\":\"ais\",\"seq\":%d,\"time\":1799100903120,\"lat\":39,\"lon\":23%s}";
    private static final String REST = "\"time\":1799100903120,\"lat\":39,\"lon\":23";

    @Test
    void distressIsReadAloneAndEveryOtherLineIsAccountedFor() {
        String body = String.join(
                "\n",
                LINE.formatted(1, ",\"identity\":\"mmsi:240000001\",\"emergency\":\"none\""),
                " ",
                LINE.formatted(2, ",\"identity\":\"mmsi:972000001\""),
                LINE.formatted(3, ""));

        Skim skim = skim(body);
        Submission submission = skim.read(skim.maybeDistress());
        submission.lines().forEach(skim::take);

        assertThat(submission.batch().seq[0]).isEqualTo(2);
        assertThat(new String(
                        new Verdicts(submission.saved(), skim.refuseTheRest(), Map.of()).toReply(new UnknownKeys()),
                        UTF_8))
                .isEqualTo("""
                        {"saved":1,"refused":[{"line":1,"reason":"overload","detail":"no time for it"},\
                        {"line":4,"reason":"overload","detail":"no time for it"}]}""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"sensor\":\"ré\",\"seq\":70,%s}",
                " { \"seq\" : 70 ,\t\"sensor\" : \"r\\u00e9\" , %s }\r",
                "{%s,\"note\":\"\\\",\\\"seq\\\":1\",\"sensor\":\"ré\",\"seq\":70}"
            })
    void anIdIsFoundInAnyOrderAndSpelling(String form) {
        Skim skim = skim(LINE.formatted(70, "") + "\n" + form.formatted(REST));

        assertThat(skim.maybeAmong(new ObservationIds())).isEmpty();
        assertThat(skim.maybeAmong(savedId())).containsExactly(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"sensor\":\"ré\",\"seq\":7e1,%s}",
                "{\"seq\":7.0e1,\"sensor\":\"ré\",%s}",
                "{\"from\":{\"at\":1,\"sensor\":\"x\",\"seq\":1},\"sensor\":\"ré\",\"seq\":70,%s}",
                "{\"sensor\":\"ré\",\"s\\u0065q\":70,%s}",
                "\ufeff{\"sensor\":\"ré\",\"seq\":70,%s}"
            })
    void aLineWhoseIdIsNotPlainIsRead(String form) {
        Skim skim = skim(LINE.formatted(70, "") + "\n" + form.formatted(REST));

        Submission read = skim.read(skim.maybeAmong(savedId()));

        assertThat(read.lines()).containsExactly(2);
        assertThat(read.batch().seq[0]).isEqualTo(70);
    }

    @Test
    void aLineThatBeginsLikeTheLastKeepsItsOwnId() {
        Skim skim = skim("""
                {"sensor":"ré","seq":7,%1$s}
                {"sensor":"ré","seq":70,%1$s}
                {"sensor":"ré","seq":7e1,%1$s}
                {"seq":70,"sensor":"x",%1$s}
                {"seq":70,"sensor":"ré",%1$s}
                {"sensor":"ré","seq":1,"emergency":"sart",%1$s}
                {"sensor":"ré","seq":2,"emergency":"sart",%1$s}
                {"sensor":"ré","seq":71e0,%1$s}
                {"sensor":"ré","seq":70e0,%1$s}
                {"sensor":"ré","seq":""".formatted(REST));

        assertThat(skim.maybeAmong(savedId())).containsExactly(2, 3, 5, 9, 10);
        assertThat(skim.maybeDistress()).containsExactly(6, 7);
    }

    @Test
    void aGlanceFindsTheIdsAndTheDistressThatReadingDoes() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 100; round++) {
            var body = new StringBuilder();
            var ids = new ObservationIds();
            var distress = new ArrayList<Integer>();
            long seq = Math.powExact(10L, random.nextInt(2, 16)) - 70;
            String sensor = "ais";
            for (int line = 1; line <= 500; line++) {
                seq += random.nextInt(100) == 0 ? random.nextInt(-3, 200) : 1;
                sensor = random.nextInt(100) == 0
                        ? List.of("ais", "ait", "ré", "y").get(random.nextInt(4))
                        : sensor;
                boolean isBeacon = random.nextInt(50) == 0;
                String rest =
                        " ".repeat(random.nextInt(9)) + ",\"identity\":\"mmsi:" + (isBeacon ? 97 : 24) + "0000001\"";
                body.append(LINE.formatted(seq, rest).replace("ais", sensor)).append('\n');
                ids.add(sensor, seq);
                distress.addAll(isBeacon ? List.of(line) : List.of());
            }

            Skim skim = skim(body.toString());

            assertThat(skim.maybeDistress()).containsExactly(distress.toArray(Integer[]::new));
            assertThat(skim.maybeAmong(ids)).hasSize(500);
            ObservationIds skimmed = skim.idsLeft();
            assertThat(skimmed.words()).isEqualTo(ids.words());
            assertThat(skim.maybeAmong(skimmed)).hasSize(500);
        }
    }

    @Test
    void aBodyThatIsReadNamesItsAreasAndKeepsItsInvalidLines() {
        String body = LINE.formatted(1, "") + "\n{\n" + "{\"sensor\":\"ré\",\"seq\":70," + REST + "}";
        Skim skim = new JsonBody(body.getBytes(UTF_8), new UnknownKeys()).skim(true);

        assertThat(skim.idsLeft().areas()).containsExactly(Thinning.areaOf(Cells.leafAt(390_000_000, 230_000_000)));
        Submission repeats = skim.read(skim.maybeAmong(savedId()));
        repeats.lines().forEach(skim::take);

        assertThat(repeats.lines()).containsExactly(3);
        assertThat(repeats.batch().seq[0]).isEqualTo(70);
        assertThat(skim.refuseTheRest())
                .extracting(Refusal::firstLine, Refusal::reason)
                .containsExactly(tuple(1, Verdict.OVERLOAD), tuple(2, Verdict.INVALID));
    }

    @Test
    void aLineThatIsCutAnywhereIsAccountedForOnce() {
        String line = "{\"a\":\"\\\\\",\"b\":1,\"sensor\":\"r\\u00e9\",\"seq\":70}";
        for (int end = 1; end <= line.length(); end++) {
            String cut = line.substring(0, end);
            assertThat(skim(cut + "\n" + cut).refuseTheRest())
                    .map(Refusal::lines)
                    .containsExactly(2);
        }
    }

    @Test
    void distressIsFoundHoweverItIsSpacedAndUsualFixesAreNotRead() {
        for (String gap : List.of(":", ": ", "\t:\r", " ".repeat(30) + ":" + " ".repeat(30))) {
            for (String field : List.of("\"identity\"%s\"mmsi:974000001\"", "\"emergency\"%s\"sart\"")) {
                assertThat(distressIn(LINE.formatted(1, "," + field.formatted(gap))))
                        .isNotEmpty();
            }
            String usual = ",\"identity\"%1$s\"mmsi:240000097\",\"emergency\"%1$s\"none\"".formatted(gap);
            assertThat(distressIn(LINE.formatted(1, usual))).isEmpty();
        }
        assertThat(distressIn(LINE.formatted(1, ",\"emergenc\\u0079\":\"sart\"")))
                .isNotEmpty();
    }

    @Test
    void aBeaconIsFoundHoweverItIsSpelt() {
        for (String identity : List.of("MMSI:972000123", " Mmsi: 970 000 001", "974000001", "mmsi:972000123")) {
            assertThat(distressIn(LINE.formatted(1, ",\"identity\":\"" + identity + "\"")))
                    .isNotEmpty();
            var batch = new Observations();
            int row = batch.add("ais", 1, 0, 0, 0);
            batch.identityText[row] = identity;
            byte[] binary = ByteWriter.bytesOf(out -> ObservationCodec.write(out, batch));
            assertThat(new BinaryBody(binary).skim(false).maybeDistress()).containsExactly(1);
            assertThat(DistressLane.isDistress(new BinaryBody(binary).read().batch(), 0))
                    .isTrue();
        }
    }

    @Test
    void aBodyMayBeCutAnywhereInASign() {
        String body = "y\" \"identity\" : \"mmsi:24\",\"name\":\"\\u00e9\",\"emergency\":null";
        for (int end = 0; end <= body.length(); end++) {
            assertThat(distressIn(body.substring(0, end))).isEmpty();
        }
    }

    @Test
    void aSenderWithinAnEqualShareIsNotRefusedForMemory() {
        var budget = new MemoryBudget(90_000, 100);
        MemoryBudget.Claim flood = budget.claim(1, 60_000);
        assertThat(budget.claim(2, 40_000).isOverBudget()).isFalse();
        assertThat(flood.isOverBudget()).isTrue();
    }

    private static int[] distressIn(String body) {
        return skim(body).maybeDistress();
    }

    private static Skim skim(String body) {
        // A small body would be read.
        String blankLines = "\n".repeat(40_000);
        return new JsonBody((body + blankLines).getBytes(UTF_8), new UnknownKeys()).skim(false);
    }

    private static ObservationIds savedId() {
        var ids = new ObservationIds();
        ids.add("ré", 70);
        return ids;
    }
}
