package harborwatch.feeds.output;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import harborwatch.feeds.ais.RelayedAis;
import harborwatch.feeds.live.Endpoint;
import harborwatch.feeds.live.Outlet;
import harborwatch.feeds.live.StateFile;
import harborwatch.model.Kind;
import harborwatch.model.TrackRows;
import harborwatch.model.ViewReader;
import harborwatch.model.ViewReader.Track;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NmeaRelayTest {
    private static final long NOW = Instant.parse("2027-01-04T22:00:07.250Z").toEpochMilli();
    private static final String ARGO = "mmsi:240000123";

    private final StateFile state;
    private NmeaRelay relay;

    NmeaRelayTest(@TempDir Path folder) {
        state = new StateFile(folder.resolve("state"));
        relay = new NmeaRelay(null, state);
    }

    @Test
    void roundsGoByTheClustersTimeAlsoWhileAShardIsAway() throws IOException {
        var times = new ArrayList<Long>();
        try (var receiver = new DatagramSocket(0, InetAddress.getLoopbackAddress());
                var outlet = new Outlet(Endpoint.parse("udp://127.0.0.1:" + receiver.getLocalPort()))) {
            var rounds = new Rounds(
                    Duration.ZERO,
                    (_, _, nowMs) -> {
                        times.add(nowMs);
                        return List.of();
                    },
                    outlet,
                    Ticker.systemTicker());
            rounds.onFrame(new ViewReader(), new ViewReader.Frame(true, NOW, List.of(), List.of()), 0);
            rounds.onFrame(new ViewReader(), new ViewReader.Frame(true, NOW - 600_000, List.of(1), List.of()), 0);
        }

        assertThat(times).hasSize(2).allMatch(time -> time >= NOW && time < NOW + 60_000);
    }

    @Test
    void aViewThatFallsBehindIsLeftAndOneThatBeginsLateRaisesTheAlarm() throws IOException {
        var elapsedS = new AtomicLong();
        var agesS = new ArrayList<Long>();
        var alarms = new ArrayList<Long>();
        try (var receiver = new DatagramSocket(0, InetAddress.getLoopbackAddress());
                var outlet = new Outlet(Endpoint.parse("udp://127.0.0.1:" + receiver.getLocalPort()))) {
            var rounds = new Rounds(
                    Duration.ZERO,
                    (_, stale, nowMs) -> {
                        (stale.isEmpty() ? agesS : alarms).add(elapsedS.get() - (nowMs - NOW) / 1000);
                        return List.of();
                    },
                    outlet,
                    new Ticker() {
                        @Override
                        public long read() {
                            return TimeUnit.SECONDS.toNanos(elapsedS.get());
                        }
                    });
            var first = rounds.beginView();
            rounds.onFrame(new ViewReader(), new ViewReader.Frame(true, NOW, List.of(1), List.of()), 0);
            for (int second = 0; second < 30; second++, elapsedS.addAndGet(3)) {
                rounds.onFrame(new ViewReader(), frameOf(second), 0);
            }
            assertThat(first).isDone();
            assertThat(agesS).containsExactly(0L, 2L, 4L, 6L, 8L, 10L);

            var next = rounds.beginView();
            alarms.clear();
            elapsedS.set(105);
            for (int second = 90; second < 104; second += 2, elapsedS.incrementAndGet()) {
                rounds.onFrame(new ViewReader(), frameOf(second), 0);
            }
            assertThat(next).isNotDone();
            assertThat(alarms).hasSize(5);
            assertThat(agesS).hasSize(8).endsWith(10L, 9L);
        }
    }

    @Test
    void whileNoNodeGivesAPictureEachRoundSaysSo() throws IOException {
        var elapsedS = new AtomicLong();
        var alarmsS = new ArrayList<Long>();
        try (var receiver = new DatagramSocket(0, InetAddress.getLoopbackAddress());
                var outlet = new Outlet(Endpoint.parse("udp://127.0.0.1:" + receiver.getLocalPort()))) {
            var rounds = new Rounds(
                    Duration.ofSeconds(2),
                    (_, stale, nowMs) -> {
                        stale.forEach(_ -> alarmsS.add((nowMs - NOW) / 1000));
                        return List.of();
                    },
                    outlet,
                    new Ticker() {
                        @Override
                        public long read() {
                            return TimeUnit.SECONDS.toNanos(elapsedS.get());
                        }
                    });
            for (int second = 0; second < 30; second++, elapsedS.incrementAndGet()) {
                if (second <= 10 || second >= 20) {
                    rounds.onFrame(new ViewReader(), frameOf(second), 0);
                }
                rounds.sendEmptyIfOverdue();
            }
        }

        assertThat(alarmsS).containsExactly(15L, 17L, 19L);
    }

    @Test
    void aTargetThatWentDuringARestartIsTakenBack() {
        var before = new TrackNumbers(100, state);
        before.beginRound(NOW);
        assertThat(before.number(track(1, ARGO), NOW)).isPresent();
        assertThat(before.endRound(List.of(), NOW)).isEmpty();

        var after = new TrackNumbers(100, state);
        after.beginRound(NOW + 5_000);

        assertThat(after.endRound(List.of(), NOW + 5_000))
                .singleElement()
                .returns(track(1, ARGO).latE7, gone -> gone.track().latE7);
        assertThat(after.endRound(List.of(), NOW + 50_000))
                .as("for a plotter that reconnects late")
                .hasSize(1);
        assertThat(after.endRound(List.of(), NOW + 65_000)).isEmpty();
    }

    @Test
    void theNumbersInTheStateOfTheReleaseBeforeAreKept() {
        assertThat(state.write(Map.of("timeMs", NOW, "held", List.of(List.of(1, 0, 7)), "free", List.of())))
                .isTrue();

        var after = new TrackNumbers(100, state);
        after.beginRound(NOW);

        assertThat(after.number(track(1, ARGO), NOW).orElseThrow().number()).isEqualTo(7);
    }

    private static ViewReader.Frame frameOf(int second) {
        return new ViewReader.Frame(true, NOW + 1000L * second, List.of(), List.of());
    }

    @Test
    void aShipThatSeldomReportsIsCarriedOnAsACoastingOneIs() {
        Track ship = track(1, "mmsi:240000001");
        ship.time = NOW - 170_000;
        ship.northMps = 6;
        String seldom = TrackSentences.position(240000001, ship, NOW);
        ship.flags |= TrackRows.FLAG_COASTING;

        assertThat(seldom).isEqualTo(TrackSentences.position(240000001, ship, NOW));
    }

    @Test
    void aNamelessCraftIsARadarTargetAndWhatFliesIsLeftOut() {
        Track aircraft = track(2, "icao:4b1234");
        aircraft.kind = Kind.AIRCRAFT;

        assertThat(round(0, track(0x123456789L, ""), aircraft))
                .containsExactly("$RATLL,00,3906.0000,N,02312.0000,E,#3456789/HW,220007.25,T,");
    }

    @Test
    void minutesThatRoundUpCarryIntoTheDegreesInEveryHemisphere() {
        Track track = track(1, "");
        track.latE7 = -89_999_999;
        track.lonE7 = -1_789_999_999;

        assertThat(round(0, track).getFirst()).contains(",0900.0000,S,17900.0000,W,");
    }

    @Test
    void anOriginAddsRangeBearingSpeedAndCourse() {
        relay = new NmeaRelay(NmeaRelay.Origin.parse("39.0, 23.2"), state);

        assertThat(round(0, track(1, "")).getFirst())
                .isEqualTo("$RATTM,00,5.994,0.0,T,9.7,270.0,T,,,N,#1/HW,T,,220007.25,A");
        assertThatThrownBy(() -> NmeaRelay.Origin.parse("91,0")).hasMessageContaining("latitude");
    }

    @Test
    void anMmsiIsSentOnlyForItsOneSureBearer() {
        Track twin = track(2, ARGO);
        assertThat(round(0, track(1, ARGO), twin, track(3, "mmsi:12")))
                .hasSize(3)
                .allMatch(line -> line.startsWith("$RATLL"));

        relay = new NmeaRelay(null, state);
        twin.flags = TrackRows.FLAG_UNCONFIRMED;
        assertThat(round(0, track(1, ARGO), twin))
                .satisfiesExactly(
                        line -> assertThat(line).startsWith("!AIVDM,1,1,"),
                        line -> assertThat(line).endsWith(",Q,"),
                        line -> assertThat(line).contains("#1/").endsWith(",L,"),
                        line -> assertThat(line).contains("#3/").endsWith(",L,"));
    }

    @Test
    void aTargetIsLostOnceAndItsNumberRestsBeforeAnotherGetsIt() {
        round(0, track(1, ""));

        assertThat(round(3)).singleElement().asString().startsWith("$RATLL,00,").endsWith(",L,");
        assertThat(round(6, track(2, ""))).singleElement().asString().startsWith("$RATLL,01,");
        assertThat(round(70, track(2, ""), track(3, "")))
                .map(line -> line.substring(7, 9))
                .containsExactly("01", "00");
    }

    @Test
    void aStaleShardsTargetsAreNeitherRepeatedNorLostAndKeepTheirNumbers() {
        List<String> before = round(0, track(1, ""), track(2, ""));

        assertThat(Rounds.spell(relay, List.of(track(1, "")), List.of(0), NOW + 3_000))
                .singleElement(InstanceOfAssertFactories.BYTE_ARRAY)
                .asString(StandardCharsets.US_ASCII)
                .startsWith("$RAALR,220010.25,001,A,V,PICTURE INCOMPLETE*");
        assertThat(wholeRound(6, track(1, ""), track(2, "")))
                .containsExactly("$RAALR,220013.25,001,V,V,PICTURE INCOMPLETE", before.getFirst(), before.getLast());
        assertThat(wholeRound(9, track(1, ""), track(2, ""))).isEqualTo(before);
    }

    @Test
    void namesComeWithAShipsFirstRoundAndThenTwiceAMinute() {
        Track ship = track(1, ARGO);
        ship.name = "Argo";

        assertThat(Stream.of(0, 3, 30).map(second -> round(second, ship).size()))
                .containsExactly(3, 1, 3);
    }

    @Test
    void aNameCannotBreakItsSentenceAndDistressTakesItsPlace() {
        Track track = track(1, "");
        track.name = "Zoë,*\r\n$GPGGA and so on";
        assertThat(round(0, track)).singleElement().asString().contains(",E,ZOE     GPGG/HW,220007.25,");

        track.inDistress = true;
        assertThat(round(3, track).getFirst()).contains(",DISTRESS/HW,");
    }

    @Test
    void aPositionThatIsMarkedAsEstimatedIsOfThePresent() {
        Track ship = track(1, ARGO);
        ship.flags = TrackRows.FLAG_COASTING;

        int lat = RelayedAis.position(240_000_123, ship, 10, 0, NOW + 50_000).signed(89, 27);

        assertThat((lat / 600_000.0 - 39.1) * 111_000).isBetween(495.0, 505.0);
    }

    @Test
    void aRestartGivesNoNumberToAnotherBoat() {
        String before = round(0, track(1, ""), track(2, "")).getFirst().substring(0, 10);
        relay = new NmeaRelay(null, state);

        assertThat(round(2, track(2, ""), track(1, "")))
                .noneMatch(line -> line.startsWith(before) && line.contains("#2/"));
    }

    @Test
    void theNumberOfABoatThatLeftDuringARestartRestsToo() {
        round(0, track(1, ""));
        relay = new NmeaRelay(null, state);

        assertThat(round(2, track(2, "")))
                .satisfiesExactly(
                        line -> assertThat(line).startsWith("$RATLL,01,"),
                        line -> assertThat(line).startsWith("$RATLL,00,").endsWith(",L,"));
        assertThat(round(70, track(2, ""), track(3, "")).getLast()).startsWith("$RATLL,00,");
    }

    @Test
    void whatHasTheIdentityOfAFlightIsLeftOutThoughItStatesNoKind() {
        assertThat(round(0, track(1, "uas:1581F"), track(2, "icao:4b1234"))).isEmpty();
    }

    /** Without their checksums. */
    @Test
    void aWholePictureIsStatedAtTheStartAndThenTwiceAMinute() {
        assertThat(IntStream.of(0, 3, 27, 30, 33)
                        .filter(second -> wholeRound(second).toString().contains("V,V,PICTURE INCOMPLETE")))
                .containsExactly(0, 30);
    }

    private List<String> round(int second, Track... tracks) {
        return wholeRound(second, tracks).stream()
                .filter(line -> !line.endsWith("V,V,PICTURE INCOMPLETE"))
                .toList();
    }

    private List<String> wholeRound(int second, Track... tracks) {
        return Rounds.spell(relay, List.of(tracks), List.of(), NOW + 1_000L * second).stream()
                .flatMap(bytes -> new String(bytes, StandardCharsets.US_ASCII).lines())
                .map(line -> line.substring(0, line.length() - 3))
                .toList();
    }

    private static Track track(long id, String identity) {
        var track = new Track();
        track.id = id;
        track.identity = identity;
        track.time = NOW;
        track.latE7 = 391_000_000;
        track.lonE7 = 232_000_000;
        track.eastMps = -5;
        return track;
    }
}
