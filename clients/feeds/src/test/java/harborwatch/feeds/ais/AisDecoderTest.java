package harborwatch.feeds.ais;

import static harborwatch.feeds.Heard.NOON;
import static harborwatch.feeds.ais.AisSentences.header;
import static harborwatch.feeds.ais.AisSentences.sentences;
import static harborwatch.feeds.ais.AisSentences.tagBlock;
import static harborwatch.feeds.ais.AisSentences.withChecksum;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harborwatch.feeds.Heard;
import harborwatch.feeds.decode.Bits;
import harborwatch.feeds.decode.Skip;
import harborwatch.model.Kind;
import harborwatch.model.Name;
import harborwatch.model.ViewReader;
import harborwatch.model.Voyage;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class AisDecoderTest {
    private static final int MMSI = 240_000_123;
    private static final String AT_NOON = NOON / 1000 + " ";

    @Test
    void readsAPositionInTheSouthWest() {
        Heard heard = Heard.in(AT_NOON + line(AisSentences.position(MMSI, NOON, -33.5, -70.25, 5.144, 201.5)));

        assertThat(heard.identities()).containsExactly("mmsi:240000123");
        assertThat(List.of(heard.lat(0), heard.lon(0))).containsExactly(-33.5, -70.25);
        assertThat(heard.rows.speedMps[0]).isCloseTo(5.144f, within(0.001f));
        assertThat(heard.rows.courseDeg[0]).isEqualTo(201.5f);
        assertThat(heard.rows.kind[0]).isEqualTo(Kind.VESSEL.code());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1710504002.250 %s",
                "1710504002250,%s",
                "2024-03-15T12:00:02Z\t%s",
                "[2024-03-15 13:00:02 +01:00] %s",
                "20240315120002 %s",
                "\\c:1710504002*5C\\%s",
                "\\s:north,c:1710504002000\\%s",
                "\\c:1710504002\\\n%s",
                "%s,1710504002",
                "%s,s28089,d-103,T39.44,r08NORTH,1710504002",
            })
    void takesTheMinuteFromAnyWrapperAndTheSecondFromTheReport(String wrapping) {
        assertThat(Heard.in(wrapping.formatted(position(NOON - 1000).strip())).times())
                .containsExactly(NOON - 1000);
    }

    @Test
    void aPghpLineGivesTheTimeAndTheStationOfTheNextMessage() {
        String pghp = "$" + withChecksum("PGHP,1,2024,3,15,12,0,1,90,219,,2190064,1,5D") + "\n";
        Heard heard = Heard.in(pghp + position(NOON) + position(NOON + 4000));

        assertThat(heard.times()).containsExactly(NOON, NOON + 4000);
        assertThat(heard.rows.sensor).startsWith("ais-2190064", "ais");
    }

    @Test
    void aTransponderClockThatRunsFarAheadIsNotBelieved() {
        assertThat(Heard.in(AT_NOON + position(NOON + 11_000)).times()).containsExactly(NOON);
    }

    @Test
    void aBareLogIsTimedByItsSecondsAndSaysThatItAssumedTheDay() {
        long midnight = NOON - 12 * 3_600_000;
        long[] times =
                LongStream.range(0, 30).map(step -> midnight + 10_000 * step).toArray();
        Heard heard =
                Heard.in(LongStream.of(times).mapToObj(AisDecoderTest::position).collect(Collectors.joining()));

        assertThat(heard.times()).isEqualTo(times);
        assertThat(heard.assumptions).singleElement().asString().contains("2024-03-15", "--date");
    }

    @Test
    void aTagBlockMayStartWithItsGroupAndHoldColons() {
        Heard heard = Heard.in(tagBlock("g:1-1-77,s:fe80::1,t:a:b!,c:1710504000") + position(NOON));

        assertThat(heard.rows.sensor[0]).isEqualTo("ais-fe80::1");
        assertThat(heard.times()).containsExactly(NOON);
    }

    @Test
    void aTimeThatWasDamagedInItsTagBlockIsNotUsed() {
        String sound = tagBlock("c:1710504000");
        Heard heard = Heard.in(sound + position(NOON) + sound.replace("171", "191") + position(NOON + 2000));

        assertThat(heard.times()).containsExactly(NOON, NOON + 2000);
    }

    @Test
    void valuesThatMeanUnknownAreLeftOutAndThePositionStays() {
        Bits impossibleHeading = header(1, MMSI).append(0, 12).append(1023, 10).append(0, 1);
        impossibleHeading
                .append(600_000, 28)
                .append(600_000, 27)
                .append(3600, 12)
                .append(456, 9)
                .append(60L << 25, 31);
        Heard heard = Heard.in(AT_NOON + line(impossibleHeading));

        assertThat(heard.lat(0)).isEqualTo(1);
        assertThat(heard.rows.speedMps[0]).isNaN();
        assertThat(heard.rows.courseDeg[0]).isNaN();
        assertThat(heard.times()).containsExactly(NOON);
    }

    @Test
    void noPositionBaseStationsAndBuoysGiveNoObservation() {
        Heard heard = Heard.in(line(AisSentences.position(MMSI, NOON, 91, 181, 0, 0))
                + line(AisSentences.position(MMSI, NOON, 0, 0, 0, 0))
                + line(header(4, 2_190_064).append(0, 60))
                + line(header(21, 992_190_917).append(0, 60)));

        assertThat(heard.rows.size()).isZero();
        assertThat(heard.skipped(Skip.Cause.NO_POSITION)).hasSize(4).doesNotHaveDuplicates();
    }

    @Test
    void aLongRangeReportIsSignedAndMarkedCoarse() {
        Bits report = header(27, MMSI).append(0, 6).append(-70 * 600, 18).append(-33 * 600, 17);
        Heard heard =
                Heard.in(AT_NOON + line(report.append(63, 6).append(511, 9).append(0, 2)));

        assertThat(List.of(heard.lat(0), heard.lon(0))).containsExactly(-33.0, -70.0);
        assertThat(heard.rows.errM[0]).isGreaterThan(185);
        assertThat(heard.rows.speedMps[0]).isNaN();
    }

    @Test
    void aRescueHelicopterWithAShortMmsiIsAnAircraft() {
        Bits report = header(9, 2332).append(300, 12).append(140, 10).append(0, 1);
        report.append(3_000_000, 28).append(36_000_000, 27).append(900, 12).append(0, 40);
        Heard heard = Heard.in(AT_NOON + line(report));

        assertThat(heard.identities()).containsExactly("mmsi:000002332");
        assertThat(heard.rows.kind[0]).isEqualTo(Kind.AIRCRAFT.code());
        assertThat(heard.rows.altM[0]).isEqualTo(300);
        assertThat(heard.rows.speedMps[0]).isCloseTo(72f, within(0.1f));
    }

    @Test
    void classBGivesItsPositionNameAndCallsign() {
        Bits position = header(18, MMSI).append(0, 8).append(100, 10).append(1, 1);
        position.append(1_200_000, 28).append(600_000, 27).append(450, 12).append(0, 44);
        Heard heard = Heard.in(AT_NOON
                + line(position)
                + line(header(24, MMSI).append(0, 2).appendText("PETREL", 20))
                + line(header(24, MMSI)
                        .append(1, 2)
                        .append(0, 50)
                        .appendText("SV9", 7)
                        .append(0, 36)));

        assertThat(List.of(heard.lat(0), heard.lon(0))).containsExactly(1.0, 2.0);
        assertThat(heard.names)
                .containsExactly(new Name("mmsi:240000123", "PETREL", null), new Name("mmsi:240000123", null, "SV9"));
    }

    @Test
    void fragmentsThatInterleaveOnTwoChannelsBothDecode() {
        List<String> first = fragments(1, "ALPHA", 'A');
        List<String> second = fragments(2, "BRAVO", 'B');
        Heard heard = Heard.in(String.join("\n", first.get(0), second.get(0), first.get(1), second.get(1)));

        assertThat(heard.names).map(Name::name).containsExactly("ALPHA", "BRAVO");
        assertThat(heard.damage()).isEmpty();
    }

    @Test
    void aLostFragmentIsCountedAndItsIdCanBeUsedAgain() {
        List<String> whole = fragments(2, "BRAVO", 'A');
        Heard heard = Heard.in(String.join("\n", fragments(1, "ALPHA", 'A').get(0), whole.get(0), whole.get(1)));

        assertThat(heard.names).map(Name::name).containsExactly("BRAVO");
        assertThat(heard.damage()).containsExactly("a multi-part message lacks a later part");
    }

    @Test
    void fragmentsAMinuteApartAreNotJoined() {
        Heard heard = Heard.in(AT_NOON + fragments(1, "ALPHA", 'A').get(0) + "\n1710504060 "
                + fragments(2, "BRAVO", 'A').get(1));

        assertThat(heard.names).isEmpty();
        assertThat(heard.damage()).hasSize(2);
    }

    @Test
    void eachDamagedLineIsNamedAndTheNextDecodes() {
        String good = position(NOON);
        Heard heard = Heard.in(good.replace(",A,1", ",A,2")
                + good.substring(0, 25) + "\n"
                + "!" + withChecksum("AIVDM,1,1,,A,13~,0") + "\n"
                + line(header(1, MMSI))
                + "x".repeat(200_000) + "\n"
                + good.replace("!AI", "!BS").replaceFirst("\\*.*", "*") + "\n"
                + "!" + withChecksum("BS" + good.substring(3, good.indexOf('*'))));

        assertThat(heard.rows.size()).isEqualTo(1);
        assertThat(heard.damage())
                .containsExactly(
                        "the checksum is wrong or missing",
                        "the checksum is wrong or missing",
                        "the payload is too long or has an illegal character",
                        "the message is too short for its type",
                        "the line is longer than 16 KiB",
                        "the checksum is wrong or missing");
    }

    @Test
    void ourOwnOutputIsNotTakenBackInButARepeatersIs() {
        var track = new ViewReader.Track();
        track.time = NOON;
        track.latE7 = 391_000_000;
        track.inDistress = true;
        Bits repeated = AisSentences.appendMotion(
                        new Bits()
                                .append(1, 6)
                                .append(3, 2)
                                .append(MMSI + 1, 30)
                                .append(0, 4),
                        39.1,
                        23.2,
                        6,
                        200)
                .append(0, 31);

        Heard heard = Heard.in(AT_NOON
                + line(RelayedAis.position(MMSI, track, 6, 200, NOON))
                + line(RelayedAis.staticData(MMSI, "ARGO", ""))
                + AT_NOON
                + line(repeated));

        assertThat(heard.identities()).containsExactly("mmsi:240000124");
        assertThat(heard.skipped(Skip.Cause.NO_POSITION)).hasSize(2).allMatch(reason -> reason.contains("our own"));
    }

    private static String position(long timeMs) {
        return line(AisSentences.position(MMSI, timeMs, 39.1, 23.2, 6, 200));
    }

    private static String line(Bits message) {
        return sentences(message, 'A', 0);
    }

    private static List<String> fragments(int mmsi, String name, char channel) {
        return sentences(AisSentences.staticData(mmsi, name, "X"), channel, 4)
                .lines()
                .toList();
    }

    @Test
    void readsAVoyageAndLeavesOutWhatIsNotAvailable() {
        Bits stated = AisSentences.header(5, MMSI)
                .append(0, 2)
                .append(9_074_729, 30)
                .appendText("SV1", 7)
                .appendText("MARIA", 20)
                .append(0, 42)
                .append(3, 4)
                .append(15, 5)
                .append(14, 5)
                .append(30, 6)
                .append(122, 8)
                .appendText("VOLOS, GR", 20)
                .append(0, 2);
        Heard heard = Heard.in(line(stated) + line(AisSentences.staticData(MMSI, "MARIA", "SV1")));

        assertThat(heard.names)
                .map(Name::voyage)
                .containsExactly(new Voyage(9_074_729, 122, "03-15 14:30", "VOLOS, GR"), Voyage.BLANK);
    }
}
