package harborwatch.feeds.asterix;

import static harborwatch.feeds.Heard.NOON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harborwatch.feeds.AnyFormat;
import harborwatch.feeds.Heard;
import harborwatch.feeds.asterix.RadarBlocks.Block;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Shared;
import harborwatch.feeds.decode.Site;
import harborwatch.feeds.decode.Skip;
import harborwatch.model.Kind;
import harborwatch.model.Name;
import harborwatch.model.Observations;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AsterixDecoderTest {
    private static final Site SITE = new Site(43.5, 16.4, 780);
    private static final long NOON_TICKS = 12 * 3600 * 128;
    private static final long PERIOD_MS = 4_000;

    private final RadarBlocks radar = new RadarBlocks(25 << 8 | 12, SITE);
    private final byte[] north = radar.northMarker(NOON, PERIOD_MS);
    private final byte[] sixTurns = Heard.join(IntStream.range(0, 6)
            .mapToObj(turn -> radar.plot(NOON + turn * PERIOD_MS, 43.5, 16.5, 0, 0))
            .toArray(byte[][]::new));

    @ParameterizedTest
    @CsvSource({"false,6", "true,0"})
    void aSiteOnAnotherSocketServesUnlessThatHasPlotsToo(boolean hasPlots, int placed) throws IOException {
        var shared = new Shared();
        heardOn("", shared, hasPlots ? Heard.join(north, sixTurns) : north);

        assertThat(heardOn("", shared, sixTurns).times()).hasSize(placed);
    }

    @ParameterizedTest
    @CsvSource({"127.0.0.2:2, false, 6", "127.0.0.3:2, false, 0", "127.0.0.2:2, true, 0"})
    void norDoesItServeARadarOnAnotherHostOrWithItsOwnAntenna(String link, boolean turns, int placed)
            throws IOException {
        var shared = new Shared();
        heardOn("127.0.0.2:1", shared, north);
        Heard heard = heardOn(link, shared, turns ? Heard.join(radar.sectorCrossing(NOON, 90), sixTurns) : sixTurns);

        assertThat(heard.times()).hasSize(placed);
    }

    private static Heard heardOn(String link, Shared shared, byte[] bytes) throws IOException {
        var heard = new Heard();
        var decoding = new Decoding(DecodeOptions.NONE, LocalDate.of(2024, 3, 15), shared, "udp", heard);
        decoding.setLink(link);
        AnyFormat.decode(new ByteArrayInputStream(bytes), null, decoding, _ -> {});
        return heard;
    }

    @Test
    void placesAPlotFromTheSiteThatTheRadarSends() {
        Heard heard = Heard.in(north, radar.plot(NOON + 1_000, 43.5, 17.4, 10_668, 0x3c660c));

        assertThat(heard.rows.sensor[0]).isEqualTo("radar-25-12");
        assertThat(heard.identities()).containsExactly("icao:3c660c");
        assertThat(heard.times()).containsExactly(NOON + 1_000);
        assertThat(heard.lat(0)).isCloseTo(43.5, within(1e-4));
        assertThat(heard.lon(0)).isCloseTo(17.4, within(1e-4));
        assertThat(heard.rows.altM[0]).isEqualTo(10_668);
        assertThat(heard.rows.kind[0]).isEqualTo(Kind.AIRCRAFT.code());
        assertThat(heard.rows.errAxisDeg[0])
                .as("the long axis lies across the beam")
                .isZero();
    }

    @Test
    void plotsThatCameBeforeTheSiteAreKept() {
        assertThat(Heard.in(eastPlot(NOON - 3_000), north, eastPlot(NOON + 1_000))
                        .times())
                .containsExactly(NOON - 3_000, NOON + 1_000);
    }

    @Test
    void aRadarThatSendsNoSiteNeedsTheOption() {
        var withSite = new DecodeOptions(null, null, null, null, Map.of("25/12", SITE));

        assertThat(Heard.in(eastPlot(NOON)).skipped(Skip.Cause.NEEDS_OPTION))
                .containsExactly("radar 25/12 did not send its site; give --site 25/12=LAT,LON");
        assertThat(Heard.in(withSite, eastPlot(NOON)).lon(0)).isCloseTo(16.6, within(1e-4));
    }

    @Test
    void sectorMessagesAloneNumberTheScansEvenWhenSomeAreLostAndPlotsAreLate() {
        var withSite = new DecodeOptions(null, null, null, null, Map.of(DecodeOptions.ANY_RADAR, SITE));
        List<byte[]> blocks = new ArrayList<>();
        for (int turn : new int[] {0, 1, 4}) {
            long start = NOON + turn * PERIOD_MS;
            for (int sector = 0; sector < 32; sector++) {
                blocks.add(radar.sectorCrossing(start + sector * PERIOD_MS / 32, sector * 11.25));
            }
            blocks.add(eastPlot(start + PERIOD_MS / 4));
        }
        long[] scans = Heard.in(withSite, blocks.toArray(byte[][]::new)).rows.scan;

        assertThat(scans[0]).isPositive();
        assertThat(List.of(scans[1] - scans[0], scans[2] - scans[0])).containsExactly(1L, 4L);
    }

    @Test
    void aPlotThatArrivesTwiceIsInItsScanOnce() {
        Heard heard = Heard.in(north, eastPlot(NOON + 1_000), eastPlot(NOON + 1_000));

        assertThat(heard.rows.scan[0]).isNotEqualTo(Observations.NO_SCAN);
        assertThat(heard.rows.scan[1]).isEqualTo(Observations.NO_SCAN);
    }

    @Test
    void theDateIsGivenOnceAndFollowsThroughMidnight() {
        var lastDayOf2020 = new DecodeOptions(null, LocalDate.of(2020, 12, 31), null, null, Map.of("25/12", SITE));
        long newYear = LocalDate.of(2021, 1, 1).toEpochDay() * 86_400_000;
        Heard heard = Heard.in(lastDayOf2020, eastPlot(newYear - 1_000), eastPlot(newYear + 3_000));

        assertThat(heard.times()).containsExactly(newYear - 1_000, newYear + 3_000);
        assertThat(heard.assumptions).isEmpty();
    }

    @Test
    void anAircraftBelowSeaLevelHasANegativeAltitude() {
        assertThat(Heard.in(north, radar.plot(NOON, 43.6, 16.5, -30.48, 1)).rows.altM[0])
                .isEqualTo(-30.48f);
    }

    @Test
    void readsASystemTrackWithItsAddressAndCallsign() {
        Heard heard = Heard.in(systemTrack());

        assertThat(List.of(heard.lat(0), heard.lon(0))).containsExactly(45.0, -22.5);
        assertThat(heard.rows.speedMps[0]).isEqualTo(50);
        assertThat(heard.rows.courseDeg[0]).isCloseTo(323.13f, within(0.01f));
        assertThat(heard.names).containsExactly(new Name("icao:4baacd", null, "AB1"));
    }

    @Test
    void aDamagedFrameCostsOnlyItself() {
        byte[] block = systemTrack();
        byte[] frame = Heard.join(
                new byte[] {0, (byte) (block.length + 12), 0, 0, 0, 0, 0, 0},
                block,
                HexFormat.of().parseHex("a5a5a5a5"));
        Heard heard = Heard.in(frame, Arrays.copyOf(frame, 20), frame);

        assertThat(heard.rows.size()).isEqualTo(2);
        assertThat(heard.damage()).hasSize(1);
    }

    @Test
    void aBlockOfAnotherEditionOrLengthIsRefusedAndTheNextDecodes() {
        byte[] edition2 = new Block(Category.CAT021)
                .put(10, 3, 2)
                .put(71, NOON_TICKS, 3)
                .put(130, 1L << 45 | 1 << 20, 6)
                .put(80, 0x406b90, 3)
                .toBytes();
        // Edition 0.26 has the time, the position and the address at other places in the record.
        byte[] edition0 =
                HexFormat.of().parseHex("150016" + "f8" + "0003" + "0020" + "546000" + "0020000000100000" + "406b90");
        byte[] tooLong = edition2.clone();
        tooLong[2]++;
        Heard heard = Heard.in(edition2, edition0, edition2, tooLong, edition2);

        assertThat(heard.identities()).hasSize(3).containsOnly("icao:406b90");
        assertThat(List.of(heard.lat(2), heard.lon(2))).containsExactly(45.0, 22.5);
        assertThat(heard.damage()).hasSize(2).allMatch(reason -> reason.contains("edition"));
    }

    @Test
    void otherCategoriesAndTestTargetsAreCountedAndAStreamMayBeJoinedMidway() {
        byte[] simulated = eastPlot(NOON);
        simulated[9] |= 0x10;
        byte[] category65 = HexFormat.of().parseHex("410008c0070201ff");
        Heard heard =
                Heard.in(Arrays.copyOfRange(north, 7, north.length), north, category65, simulated, eastPlot(NOON));

        assertThat(heard.rows.size()).isEqualTo(1);
        assertThat(heard.skipped(Skip.Cause.NO_POSITION))
                .contains("a block of category 065", "a simulated, test or field monitor target");
    }

    @Test
    void aSurfaceRadarCountsRangeInMetres() {
        var withSite = new DecodeOptions(null, null, null, null, Map.of("0/1", new Site(0, 10, 20)));
        byte[] report = new Block(Category.CAT010)
                .put(10, 1, 2)
                .put(140, NOON_TICKS, 3)
                .put(40, 1113 << 16 | 0x4000, 4)
                .toBytes();

        assertThat(Heard.in(withSite, report).lon(0)).isCloseTo(10.01, within(1e-5));
    }

    @Test
    void aSurfaceRadarsTracksHaveVelocitiesAndTheirNumbersMakeScans() {
        Heard heard = Heard.in(
                surfaceTrack().put(200, 100 << 16 | 0x4000, 4).put(161, 7, 2).toBytes(),
                surfaceTrack().put(202, -12, 2).put(202, 16, 2).put(161, 8, 2).toBytes(),
                surfaceTrack()
                        .put(200, 100 << 16, 4)
                        .put(161, 7, 2)
                        .put(170, 0x80, 1)
                        .toBytes());

        assertThat(heard.rows.speedMps[0]).isCloseTo(11.3f, within(0.01f));
        assertThat(heard.rows.courseDeg[0]).isEqualTo(90);
        assertThat(heard.rows.speedMps[1]).isEqualTo(5);
        assertThat(heard.rows.speedMps[2]).isNaN();
        assertThat(heard.rows.scan).startsWith(0, 0, 1);
    }

    private static Block surfaceTrack() {
        return new Block(Category.CAT010)
                .put(10, 1, 2)
                .put(140, NOON_TICKS, 3)
                .put(41, 1 << 28, 4)
                .put(41, 1 << 28, 4);
    }

    private byte[] eastPlot(long timeMs) {
        return radar.plot(timeMs, 43.5, 16.6, Double.NaN, 0);
    }

    private static byte[] systemTrack() {
        return new Block(Category.CAT062)
                .put(10, 0x4610, 2)
                .put(70, NOON_TICKS, 3)
                .put(105, 1 << 23, 4)
                .put(105, -(1 << 22), 4)
                .put(185, -120, 2)
                .put(185, 160, 2)
                .put(380, 0xc04baacdL, 4)
                .put(380, 0x042c60820820L, 6)
                .toBytes();
    }
}
