package harborwatch.feeds.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import harborwatch.client.HarborClient;
import harborwatch.feeds.Heard;
import harborwatch.feeds.ais.AisDecoder;
import harborwatch.feeds.ais.AisSentences;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Site;
import harborwatch.feeds.decode.Units;
import harborwatch.model.Degrees;
import harborwatch.model.Verdict;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import net.sf.geographiclib.Geodesic;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Craft sail north from a whole degree each, so a report's latitude tells when it was true. */
@Timeout(120)
final class BacklogTest {
    private static final double SPEED_MPS = 10;
    private static final long STALL_FROM_MS = 10_000;
    private static final String HEADING = "$" + AisSentences.withChecksum("HEHDT,60.0,T") + "\r\n";
    private static final Site RADAR = new Site(39, 23, 0);
    private static final DecodeOptions OPTIONS =
            new DecodeOptions(null, null, null, null, Map.of(DecodeOptions.ANY_RADAR, RADAR));

    @AutoClose
    private final FakeNode node = new FakeNode();

    private final Link link = new Link();
    private final Path spool;

    BacklogTest(@TempDir Path folder) throws IOException {
        spool = folder;
    }

    /** A rate is how many seconds of the backlog come in one. */
    @ParameterizedTest(name = "{0} ships, each every {1} s, a stall of {2} s, drained at {3}")
    @CsvSource({
        "20, 2, 29, 1000",
        "20, 2, 45, 1000",
        "20, 2, 60, 1000",
        "20, 2, 135, 1000",
        "20, 2, 45, 2",
        "20, 2, 100, 3",
        "1, 2, 75, 1000",
        "1, 30, 65, 1000",
    })
    void whatAStalledLinkHeldKeepsItsTrueTimes(int ships, int everyS, int stallS, int rate) throws Exception {
        long backMs = STALL_FROM_MS + stallS * 1000L;
        int sent = sail(
                ships,
                everyS,
                2 * stallS + 30,
                at -> at < STALL_FROM_MS ? at : Math.max(at, backMs + (at - STALL_FROM_MS) / rate / 50 * 50));

        assertTrueTimes(sent);
    }

    @Test
    void aBacklogAtTheStartOfAConnectionKeepsItsTrueTimes() throws Exception {
        assertTrueTimes(sail(20, 2, 120, at -> Math.max(at, 100_000)));
    }

    /** A hub greets a new link with each ship's last report, in any order. What is dated back by a guess must not be kept as late. */
    @ParameterizedTest(name = "up to {0} s old, seed {1}")
    @CsvSource({
        "25, 1", "25, 2", "25, 3", "29, 1", "29, 2", "29, 3", "55, 1", "55, 2", "55, 3", "180, 1", "180, 2", "180, 3"
    })
    void aHubsLastReportsAreNotDatedBackByAGuess(int oldestS, int seed) throws Exception {
        var random = new SplittableRandom(seed);
        long openedMs = 200_000;
        for (int ship = 1; ship <= 40; ship++) {
            long atMs = openedMs - random.nextInt(oldestS) * 1000L;
            link.add(openedMs, ais(ship, atMs, atMs));
        }
        int sent = 40 + addReports(40, 2, 220, at -> at > openedMs ? at : -1);
        run();

        node.timeByLatitude.forEach((latE7, timeMs) -> {
            double trueS = Degrees.fromE7(latE7) % 1 * Units.DEGREE_OF_LATITUDE / SPEED_MPS;
            if (oldestS < 30 || trueS > 200.5 || timeMs < Heard.NOON + openedMs - Units.MAX_DELAY_MS) {
                assertThat((timeMs - Heard.NOON) / 1000.0).isCloseTo(trueS, within(1.0));
            }
        });
        Path log = spool.resolve("refused.jsonl");
        int refused = Files.exists(log) ? Files.readAllLines(log).size() : 0;
        assertThat(node.timeByLatitude).hasSize(sent - (oldestS < 30 ? 0 : refused));
    }

    @ParameterizedTest
    @CsvSource({"27", "32"})
    void aSlowClockOnALinkThatSendsInBatchesIsNoDelay(int slowS) throws Exception {
        for (long atMs = 4_000; atMs <= 60_000; atMs += 4_000) {
            for (int ship = 1; ship <= 6; ship++) {
                link.add(atMs, ais(ship, atMs, atMs - (ship == 3 ? 1000L * slowS : 0)));
            }
        }
        run();

        assertThat(node.timeByLatitude).hasSize(90).allSatisfy((latE7, timeMs) -> {
            double trueS = Degrees.fromE7(latE7) % 1 * Units.DEGREE_OF_LATITUDE / SPEED_MPS;
            // The first batch has no silence before it to go by.
            assertThat((timeMs - Heard.NOON) / 1000.0).isCloseTo(trueS, within(trueS < 5 ? 35.0 : 1.0));
        });
    }

    @ParameterizedTest
    @CsvSource({"45", "60", "120", "600"})
    void aReceiverThatWasOffHasNoBacklog(int offS) throws Exception {
        assertTrueTimes(sail(
                20, 2, offS + 30, at -> at > STALL_FROM_MS && at < STALL_FROM_MS + offS * 1000L ? -1 : at));
    }

    @Test
    void aTransponderWithAWrongClockOnAQuietLinkIsDatedByItsArrival() throws Exception {
        for (long at = 0; at < 300_000; at += 30_000) {
            link.add(at, ais(1, at, at - 40_000));
        }
        run();

        assertTrueTimes(10);
    }

    @ParameterizedTest
    @CsvSource({"1, 10", "1, 20", "4, 10", "12, 10"})
    void oneFastClockAmongTheFirstReportsMakesNoBacklog(int ships, int fastS) throws Exception {
        for (long at = 0; at < 100_000; at += 10_000) {
            for (int ship = 1; ship <= ships; ship++) {
                link.add(at, ais(ship, at, at));
            }
        }
        link.add(0, ais(50, 0, 1000L * fastS));
        run();

        assertTrueTimes(10 * ships + 1);
    }

    @ParameterizedTest
    @CsvSource({"2, 10", "20, 2"})
    void aBacklogThatWasCutShortDoesNotMakeLiveReportsOld(int ships, int everyS) throws Exception {
        assertTrueTimes(sail(ships, everyS, 150, at -> at < 20_000 || at >= 70_000 ? at : at < 26_000 ? 69_000 : -1));
    }

    @Test
    void distressThatWasHeldUpForTooLongIsStillRaised() throws Exception {
        link.add(0, ais(1, 0, 0) + ais(2, 0, 0));
        String mayday =
                AisSentences.sentences(AisSentences.header(14, 1).append(0, 2).appendText("MAYDAY", 6), 'A', 0);
        for (long at = 2_000; at <= 50_000; at += 2_000) {
            link.add(50_000, ais(2, at, at) + (at == 4_000 ? mayday : ""));
        }
        node.verdictByLatitude = latE7 -> latE7 == Degrees.toE7(1) ? Verdict.LATE : Verdict.SAVED;
        run();

        assertThat(node.calls()).singleElement().satisfies(call -> {
            assertThat(call.toString()).contains("mmsi:000000001", "distress", "\"lat\":1.0");
            assertThat(call.required("time").asLong() - Heard.NOON).isBetween(2_000L, 6_000L);
        });
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aTextAndASelectiveCallInOneBacklogKeepTheirOrder(boolean endsInMayday) throws Exception {
        String call = "CDDSC,12,0000000010,12,06,00,9999999999,8888," + (endsInMayday ? "0000000010" : "") + ",,S,";
        for (long at = 0; at <= 40_000; at += 1_000) {
            String word = at == 12_000
                    ? "$" + AisSentences.withChecksum(call) + "\r\n"
                    : at == 20_000 ? text(endsInMayday ? "MAYDAY" : "CANCEL MAYDAY") : "";
            link.add(at < STALL_FROM_MS ? at : Math.max(at, 32_000), ais(1, at, at) + word);
        }
        run();

        assertThat(node.latitudesInDistress.stream().anyMatch(latE7 -> latE7 > Degrees.toE7(lat(1, 39_500))))
                .isEqualTo(endsInMayday);
    }

    @Test
    void aWholeSentenceWithNoLineEndDoesNotWaitForTheNext() throws Exception {
        link.add(0, "$" + AisSentences.withChecksum("CDDSC,12,0000000010,12,06,00,0393002315,1200,,,S,"));
        link.add(20_000, ais(2, 20_000, 20_000));
        run();

        assertThat(node.timeByLatitude).containsEntry(Degrees.toE7(39.5), Heard.NOON);
    }

    @Test
    void anAlertIsCancelledByItsNameOnAnotherConnection() throws Exception {
        link.add(0, cot("555-9-1-1", "b-a-o-tbl", 0, 1, "<link uid='P1' relation='p-p'/><emergency/>"));
        link.add(1_000, "");
        link.add(2_000, cot("555-9-1-1", "b-a-o-can", 2_000, 0, "<emergency cancel='true'/>"));
        link.add(3_000, cot("P1", "a-f-S", 3_000, 2, ""));
        run();

        assertThat(node.timeByLatitude).containsKey(Degrees.toE7(2));
        assertThat(node.latitudesInDistress).containsOnly(Degrees.toE7(1));
    }

    private static String cot(String uid, String type, long atMs, int place, String detail) {
        return "<event uid='%s' type='%s' time='%s'><point lat='%d' lon='%4$d'/><detail>%s</detail></event>"
                .formatted(uid, type, Instant.ofEpochMilli(Heard.NOON + atMs), place, detail);
    }

    private static String text(String text) {
        return AisSentences.sentences(AisSentences.header(14, 1).append(0, 2).appendText(text, text.length()), 'A', 0);
    }

    @Test
    void aBacklogWithNoTimesIsRefusedAloud() throws Exception {
        for (long at = 0; at < 70_000; at += 1_000) {
            link.add(
                    at < STALL_FROM_MS ? at : Math.max(at, 55_000),
                    String.format(Locale.ROOT, "MSG,3,1,1,4CA001,1,,,,,,1000,,,%.5f,20.0,,,0,0,0,0%n", lat(1, at)));
        }
        run();

        assertTrueTimes(25);
        assertThat(Files.readAllLines(spool.resolve("refused.jsonl")))
                .hasSize(45)
                .allMatch(line -> line.contains("held up"));
    }

    @Test
    void aBridgeThatSendsInBatchesHasNoBacklog() throws Exception {
        for (long at = 0; at < 10_000; at += 100) {
            link.add(Math.ceilDiv(at, 500) * 500, sbs(1, at, ","));
            link.add(at + 50, sbs(2, at, ","));
            link.add(at, sbs(3, at, ","));
        }
        run();

        assertTrueTimes(300);
    }

    @ParameterizedTest
    @CsvSource({"0", "20000"})
    void aBacklogOfAQuarterOfAnHourDoesNotPassForAnotherZone(long liveForMs) throws Exception {
        var format = DateTimeFormatter.ofPattern("yyyy/MM/dd,HH:mm:ss.SSS").withZone(ZoneOffset.ofHours(2));
        for (long at = 0; at < 1_000_000; at += 10_000) {
            link.add(at < liveForMs ? at : 1_000_000, sbs(1, at, format.format(Instant.ofEpochMilli(Heard.NOON + at))));
        }
        run();

        assertTrueTimes(100);
    }

    @Test
    void aBacklogThatDrainsSlowlyOnANewConnectionKeepsItsTrueTimes() throws Exception {
        for (long at = 0; at < 120_000; at += 1_000) {
            for (int ship = 1 + (int) (at / 1000 % 2); ship <= 20; ship += 2) {
                link.add(at < 15_000 ? at : Math.max(at, 65_000 + (at - 15_000) / 5 + ship * 10L), ais(ship, at, at));
            }
        }
        link.add(60_000, "");
        run();

        assertTrueTimes(1200);
    }

    @Test
    void aLinkThatIsQuietWhileTheClocksGoBackFindsItsNewZone() throws Exception {
        for (long at : new long[] {0, 3_700_000, 3_701_000}) {
            var format = DateTimeFormatter.ofPattern("yyyy/MM/dd,HH:mm:ss.SSS")
                    .withZone(ZoneOffset.ofHours(at == 0 ? 2 : 1));
            link.add(at, sbs(1, at, format.format(Instant.ofEpochMilli(Heard.NOON + at))));
        }
        run();

        assertTrueTimes(3);
    }

    @ParameterizedTest
    @CsvSource({"127.0.0.3, false", "127.0.0.2, false", "127.0.0.3, true", "127.0.0.2, true"})
    void aBacklogKeepsItsTimesBesideAnotherSenderToThePort(String otherHost, boolean changesPorts) throws Exception {
        try (var port = new Port()) {
            for (int at = 0; at < 100_000; at += 200) {
                port.add(at, new InetSocketAddress(otherHost, 1), HEADING);
                var sender = new InetSocketAddress("127.0.0.2", changesPorts ? 2 + at / 200 : 2);
                port.add(stalled(at), sender, ais(1 + at / 200 % 10, at / 1000 * 1000L, at));
            }
            run(port::readInto);
        }

        assertTrueTimes(500);
    }

    @Test
    void aBacklogWithNoTimesIsRefusedBesideAnotherSenderToThePort() throws Exception {
        try (var port = new Port()) {
            for (long at = 0; at < 100_000; at += 1_000) {
                port.add(at, new InetSocketAddress("127.0.0.3", 1), sbs(1, at, ","));
                port.add(stalled(at), new InetSocketAddress("127.0.0.2", 1), sbs(2, at, ","));
            }
            run(port::readInto);
        }

        assertTrueTimes(125);
    }

    @ParameterizedTest
    @CsvSource({"1, true", "50, false"})
    void aBacklogKeepsItsTimesBehindAMultiplexer(int sources, boolean anotherGoesOn) throws Exception {
        for (int at = 0; at < 100_000; at += 1_000) {
            link.add(anotherGoesOn ? at : stalled(at), AisSentences.tagBlock("s:gyro") + HEADING);
            link.add(stalled(at), AisSentences.tagBlock("s:r" + at / 1000 % sources) + ais(1 + at / 1000 % 80, at, at));
        }
        run();

        assertTrueTimes(100);
    }

    @ParameterizedTest
    @CsvSource({"1", "2", "40"})
    void aNewSendersBacklogKeepsItsTimesBesideAnotherOnItsHost(int othersDatagrams) throws Exception {
        try (var port = new Port()) {
            for (int each = 0; each < othersDatagrams; each++) {
                port.add(74_000 - 1_000L * each, new InetSocketAddress("127.0.0.2", 1), HEADING);
            }
            for (int at = 0; at < 100_000; at += 1_000) {
                port.add(Math.max(at, 75_000), new InetSocketAddress("127.0.0.2", 2), ais(1 + at / 1000 % 10, at, at));
            }
            run(port::readInto);
        }

        assertTrueTimes(100);
    }

    @Test
    void besideOneThatChangesItsPortsAllButItsFirstThreeDatagramsDo() throws Exception {
        beginBesideOneThatChangesItsPorts(3);

        assertTrueTimes(97);
    }

    @Test
    void andSoDoThoseThree() throws Exception {
        beginBesideOneThatChangesItsPorts(0);

        assertTrueTimes(100);
    }

    private void beginBesideOneThatChangesItsPorts(int emptyDatagrams) throws Exception {
        try (var port = new Port()) {
            for (int at = 0; at < 100_000; at += 1_000) {
                port.add(at, new InetSocketAddress("127.0.0.2", 10 + at / 1000), HEADING);
                String line = at < 1_000 * emptyDatagrams ? HEADING : ais(1 + at / 1000 % 10, at, at);
                port.add(Math.max(at, 75_500), new InetSocketAddress("127.0.0.2", 2), line);
            }
            run(port::readInto);
        }
    }

    @ParameterizedTest(name = "{0} ms a line, from {1} ms")
    @CsvSource({"13, 0", "13, 10000", "40, 10000", "105, 0", "105, 10000", "130, 0", "130, 10000"})
    void anAisBacklogOnANarrowLinkKeepsItsTrueTimes(int lineMs, int fromMs) throws Exception {
        long sentMs = 0;
        for (long at = fromMs; at < fromMs + 150_000; at += 1_000) {
            sentMs = Math.max(sentMs, stalled(at)) + lineMs;
            link.add(sentMs, ais(1 + (int) (at / 1000 % 10), at, at));
        }
        runAsDatagrams();

        assertTrueTimes(150);
    }

    @ParameterizedTest(name = "{0} ships, {1} s behind, drained at {2}")
    @CsvSource({"20, 100, 2", "20, 85, 2", "20, 45, 1.5", "6, 130, 3", "40, 70, 5", "2, 40, 2", "20, 15, 2"})
    void soDoesAFirstOneThatDrainsSlowly(int ships, int behindS, double rate) throws Exception {
        int sent = addReports(ships, 2, 240, at -> Math.max(at, behindS * 1000L + (long) (at / rate)));
        runAsDatagrams();

        assertTrueTimes(sent);
    }

    /** The reports come evenly, since this link makes any gap of 100 ms seem an endless silence. */
    @Test
    void soDoesASlowOneOverAConnection() throws Exception {
        int ships = 40;
        int sent = ships * 120;
        for (int report = 0; report < sent; report++) {
            long atMs = report * 50L;
            long secondMs = atMs / 1000 * 1000;
            link.add(Math.max(atMs, 100_000 + atMs / 2), ais(1 + report % ships, secondMs, secondMs));
        }
        run();

        assertTrueTimes(sent);
    }

    @Test
    void soDoesOneOfWholeMinutesOnABusyLink() throws Exception {
        int sent = addReports(20, 2, 140, at -> Math.max(at, 60_000 + at / 4));
        runAsDatagrams();

        assertTrueTimes(sent);
    }

    @ParameterizedTest
    @CsvSource({"85, 2", "130, 1.5", "200, 4"})
    void aFirstBacklogThatBreaksOffIsRefusedAloudButForItsDistress(int behindS, double rate) throws Exception {
        int sent = addReports(20, 2, 40, at -> behindS * 1000L + (long) (at / rate));
        link.add(behindS * 1000L + 4_000, text("MAYDAY"));
        runAsDatagrams();

        assertThat(node.latitudesInDistress).isNotEmpty();
        assertThat(node.timeByLatitude.keySet()).allMatch(latE7 -> latE7 < Degrees.toE7(2));
        assertThat(Files.readAllLines(spool.resolve("refused.jsonl")))
                .hasSize(sent - sent / 20)
                .allMatch(line -> line.contains("backlog broke off"));
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void twoRadarsThatReconnectDoNotSwapTheirClocks(boolean inOrder) throws Exception {
        run(feed -> {
            for (long fromMs : new long[] {0, 150_000}) {
                connectTwoRadars(feed, fromMs, fromMs == 0 || inOrder);
            }
        });

        assertThat(node.timeByLatitude).hasSize(40);
        assertRadarsTrueTimes();
    }

    /** Both send at once, from one host. The second's clock is a minute slow. */
    private void connectTwoRadars(Feed feed, long fromMs, boolean inOrder) throws IOException {
        var connections = new ArrayList<Decoding>();
        var decoders = new ArrayList<AisDecoder>();
        for (int radar = 0; radar < 2; radar++) {
            var sink = new Receiver(feed, "port", "port", null, OPTIONS);
            connections.add(new Decoding(OPTIONS, LocalDate.EPOCH, feed.shared(), "port", sink));
            connections.getLast().setLink("127.0.0.2:" + (fromMs / 1000 + radar));
            decoders.add(new AisDecoder(connections.getLast()));
        }
        for (long at = fromMs; at < fromMs + 25_000; at += 2_500) {
            link.nowMs = Heard.NOON + at;
            for (int radar : inOrder ? List.of(0, 1) : List.of(1, 0)) {
                connections.get(radar).setArrival(link.nowMs);
                String line = target(1 + radar, at, OptionalLong.of(at - 60_000L * radar));
                decoders.get(radar).read(new ByteArrayInputStream(line.getBytes(UTF_8)));
                connections.get(radar).flush();
            }
        }
        connections.forEach(Decoding::disconnect);
    }

    private static long stalled(long atMs) {
        return atMs < STALL_FROM_MS ? atMs : Math.max(atMs, 85_000);
    }

    /** A line takes 16 ms at 38,400 baud, and 130 ms at 4,800. */
    @ParameterizedTest(name = "timed {0}, {1} ms a line, {2}")
    @CsvSource({
        "true, 16, reconnects",
        "true, 130, reconnects",
        "true, 16, begins",
        "true, 130, begins",
        "true, 200, stalls",
        "false, 16, stalls",
        "false, 16, reconnects",
        "false, 130, stalls",
        "false, 16, begins",
        "false, 130, begins",
    })
    void aRadarsBacklogOnANarrowLinkIsNotDatedNow(boolean isTimed, int lineMs, String connection) throws Exception {
        long sentMs = 0;
        for (long at = connection.equals("begins") ? STALL_FROM_MS : 0; at < 500_000; at += 2_500) {
            sentMs = Math.max(sentMs, stalled(at));
            for (int boat = 1; boat <= 10; boat++) {
                sentMs += lineMs;
                link.add(sentMs, target(boat, at, isTimed));
            }
        }
        if (connection.equals("reconnects")) {
            link.add(20_000, "");
            run();
        } else {
            runAsDatagrams();
        }

        assertThat(node.timeByLatitude).hasSizeGreaterThan(isTimed ? 1_950 : 1_300);
        assertRadarsTrueTimes();
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aRadarThatNeverPausesHasNoBacklog(boolean isTimed) throws Exception {
        for (int at = 0; at < 30_000; at += 250) {
            link.add(at, target(1 + at / 250 % 10, at, isTimed));
        }
        runAsDatagrams();

        assertThat(node.timeByLatitude).hasSize(120);
        assertRadarsTrueTimes();
    }

    private static String target(int boat, long atMs, boolean isTimed) {
        return target(boat, atMs, isTimed ? OptionalLong.of(atMs) : OptionalLong.empty());
    }

    /** Boats sail north from the radar, 10 km apart. */
    private static String target(int boat, long atMs, OptionalLong statedMs) {
        var format = DateTimeFormatter.ofPattern("HHmmss.SS").withZone(ZoneOffset.UTC);
        String body = String.format(
                Locale.ROOT,
                "RATTM,%d,%.3f,0.0,T,36.0,0.0,T,,,K,,T,,%s,A",
                boat,
                10 * boat + SPEED_MPS * atMs / 1e6,
                statedMs.isPresent() ? format.format(Instant.ofEpochMilli(Heard.NOON + statedMs.getAsLong())) : "");
        return "$" + AisSentences.withChecksum(body) + "\r\n";
    }

    private void assertRadarsTrueTimes() {
        assertThat(node.timeByLatitude).allSatisfy((latE7, timeMs) -> {
            double rangeM = Geodesic.WGS84.Inverse(RADAR.lat(), RADAR.lon(), Degrees.fromE7(latE7), RADAR.lon()).s12;
            assertThat((timeMs - Heard.NOON) / 1000.0).isCloseTo(Math.round(rangeM) % 10_000 / SPEED_MPS, within(3.0));
        });
    }

    private static String sbs(int craft, long atMs, String dateAndTime) {
        return String.format(
                Locale.ROOT,
                "MSG,3,1,1,4CA00%d,1,%s,,,,1000,19.4,0,%.7f,20.0,,,0,0,0,0%n",
                craft,
                dateAndTime,
                lat(craft, atMs));
    }

    private int sail(int ships, int everyS, int seconds, LongUnaryOperator arrival) throws Exception {
        int sent = addReports(ships, everyS, seconds, arrival);
        run();
        return sent;
    }

    /** {@code arrival} gives when a report comes, or -1 if it never does. Returns how many come. */
    private int addReports(int ships, int everyS, int seconds, LongUnaryOperator arrival) {
        int sent = 0;
        for (long at = 0; at < seconds * 1000L; at += 1_000) {
            for (int ship = 1; ship <= ships; ship++) {
                if ((at / 1000 + ship - 1) % everyS == 0 && arrival.applyAsLong(at) >= 0) {
                    link.add(arrival.applyAsLong(at), ais(ship, at, at));
                    sent++;
                }
            }
        }
        return sent;
    }

    private void run() throws Exception {
        Feed.Input connection = new LiveInputs(null, OPTIONS).stream("link", link);
        run(feed -> {
            while (!link.pieces.isEmpty()) {
                connection.run(feed);
            }
        });
    }

    private void runAsDatagrams() throws Exception {
        try (var port = new Port()) {
            link.pieces.forEach(
                    (atMs, text) -> port.add(atMs - Heard.NOON, new InetSocketAddress("127.0.0.2", 1), text));
            run(port::readInto);
        }
    }

    private void run(Feed.Input input) throws Exception {
        try (var client = new HarborClient(List.of(node.address()), "token");
                var feed = new Feed(
                        client, spool, "link", () -> Instant.ofEpochMilli(link.nowMs), new SplittableRandom(1))) {
            feed.run(List.of(input));
        }
    }

    private void assertTrueTimes(int reports) {
        assertThat(node.timeByLatitude).hasSize(reports).allSatisfy((latE7, timeMs) -> {
            double sailedM = Degrees.fromE7(latE7) % 1 * Units.DEGREE_OF_LATITUDE;
            assertThat((timeMs - Heard.NOON) / 1000.0).isCloseTo(sailedM / SPEED_MPS, within(1.0));
        });
    }

    private static String ais(int ship, long atMs, long statedMs) {
        return AisSentences.sentences(
                AisSentences.position(ship, Heard.NOON + statedMs, lat(ship, atMs), 20, SPEED_MPS, 0), 'A', 0);
    }

    private static double lat(int craft, long atMs) {
        return craft + SPEED_MPS * atMs / 1000 / Units.DEGREE_OF_LATITUDE;
    }

    /** Gives each datagram at its time. */
    private final class Port extends DatagramSocket {
        private record Datagram(long atMs, InetSocketAddress sender, String text) {}

        private final List<Datagram> due = new ArrayList<>();

        Port() throws IOException {
            super((InetSocketAddress) null);
        }

        void add(long atMs, InetSocketAddress sender, String text) {
            due.add(new Datagram(Heard.NOON + atMs, sender, text));
        }

        void readInto(Feed feed) {
            due.sort(Comparator.comparingLong(Datagram::atMs));
            var receiver = new Receiver(feed, "port", "port", null, OPTIONS);
            assertThatThrownBy(() -> receiver.readDatagrams(this, _ -> true)).isInstanceOf(EOFException.class);
        }

        @Override
        public void receive(DatagramPacket packet) throws IOException {
            if (due.isEmpty()) {
                throw new EOFException();
            }
            long timeoutAtMs = link.nowMs + getSoTimeout();
            if (getSoTimeout() > 0 && due.getFirst().atMs > timeoutAtMs) {
                link.nowMs = timeoutAtMs;
                throw new SocketTimeoutException();
            }
            Datagram next = due.removeFirst();
            link.nowMs = next.atMs;
            byte[] bytes = next.text.getBytes(UTF_8);
            System.arraycopy(bytes, 0, packet.getData(), 0, bytes.length);
            packet.setLength(bytes.length);
            packet.setSocketAddress(next.sender);
        }
    }

    /** Gives each piece at its time, which the feed's clock then shows. An empty one ends a connection. */
    private static final class Link extends InputStream {
        private final TreeMap<Long, String> pieces = new TreeMap<>();
        volatile long nowMs = Heard.NOON;

        void add(long atMs, String text) {
            pieces.merge(Heard.NOON + atMs, text, String::concat);
        }

        @Override
        public int available() {
            return !pieces.isEmpty() && pieces.firstKey() - nowMs < 100 ? 1 : 0;
        }

        @Override
        public int read(byte[] into, int offset, int length) {
            Map.Entry<Long, String> piece = pieces.pollFirstEntry();
            if (piece == null || piece.getValue().isEmpty()) {
                return -1;
            }
            nowMs = piece.getKey();
            int count = Math.min(length, piece.getValue().length());
            System.arraycopy(piece.getValue().getBytes(UTF_8), 0, into, offset, count);
            if (count < piece.getValue().length()) {
                pieces.put(nowMs, piece.getValue().substring(count));
            }
            return count;
        }

        @Override
        public int read() {
            throw new UnsupportedOperationException();
        }
    }
}
