package harborwatch.feeds;

import static harborwatch.feeds.Heard.NOON;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harborwatch.feeds.ais.AisSentences;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.recording.Recording;
import harborwatch.model.Observations;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Input as loggers, spreadsheets and bridges really give it yields the clean input's result, or a message. */
final class AsSavedTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "lat,N/S,lon,E/W | 33.5,S,71.25,W | -33.5 | -71.25",
                "lat,lon,first,second | 33.5,71.25,s,w | -33.5 | -71.25",
                "lon dir,lat,lon | West,33.5,71.25 | 33.5 | -71.25",
                "Latitude (°S),Longitude (°W) | 33.5,71.25 | -33.5 | -71.25",
                "lat,lon,class | 33.5,71.25,W | 33.5 | 71.25",
                "Lat deg,Lat min,Lon deg,Lon min | 33,30.0,-0,15 | 33.5 | -0.25",
                "Lat (deg),Lat (min),Lon (deg),Lon (min) | -33,30,71,15 | -33.5 | 71.25",
                "lat,min,sec,,lon,min,sec, | 33,29,60e-1,S,71,15,0,E | -33.485 | 71.25",
                "lat,lon,lat_min,lat_max | 33,71,32,34 | 33 | 71",
            })
    void aPositionMaySpanColumns(String headings, String cells, double lat, double lon) {
        Heard heard = Heard.in("mmsi,time," + headings + "\n1,2024-03-15 12:00," + cells + "\n");

        assertThat(heard.lat(0)).isCloseTo(lat, within(1e-6));
        assertThat(heard.lon(0)).isCloseTo(lon, within(1e-6));
    }

    @ParameterizedTest
    @CsvSource({"20240315, 045902", "2024-03-15, 45902", "15.03.2024, 045902.00", "2024-03-15, 45366.207662"})
    void aTimeOfDayIsNotTakenForASpreadsheetsDay(String date, String time) {
        assertThat(Heard.in("mmsi,date,time,lat,lon\n1," + date + "," + time + ",39,23\n")
                        .times())
                .containsExactly(Instant.parse("2024-03-15T04:59:02Z").toEpochMilli());
    }

    @Test
    void aTimeThatASpreadsheetRoundedIsNamed() {
        Heard heard = Heard.in("mmsi,time,lat,lon\n1,1.7105E+12,39,23\n1,1.710504002E12,39,23\n");

        assertThat(heard.times()).containsExactly(NOON + 2_000);
        assertThat(heard.damage()).singleElement().asString().contains("rounded the time");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Mar 15 12:00:02", "03-15 12:00:02", "Fri Mar 15 12:00:02 2024", "2024-03-15 12:00:02 -12"})
    void aLoggersStampIsReadForWhatItIs(String stamp) {
        assertThat(Heard.in(stamp + " " + fix(0)).times()).containsExactly(NOON);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5, 8})
    void aLineThatHasLostItsStartCostsNothing(int lost) {
        String log = lines(
                3, second -> ("2024-03-15 12:00:0" + second + " " + fix(second)).substring(second == 1 ? lost : 0));

        assertThat(Heard.in(log).times()).containsExactly(NOON, NOON + 1_000, NOON + 2_000);
    }

    @Test
    void theHourThatComesTwiceIsToldByTheOrder() {
        var athens = ZoneId.of("Europe/Athens");
        long startMs = Instant.parse("2025-10-25T23:30:00Z").toEpochMilli();
        long[] times =
                LongStream.range(0, 18).map(step -> startMs + step * 600_000).toArray();
        String rows = lines(
                times.length,
                row -> "1," + LocalDateTime.ofInstant(Instant.ofEpochMilli(times[row]), athens) + ",39,23\n");
        Heard heard = Heard.in(new DecodeOptions(null, null, athens, null, Map.of()), "mmsi,time,lat,lon\n" + rows);

        assertThat(heard.times()).isEqualTo(times);
        assertThat(heard.assumptions).singleElement().asString().contains("clocks go back");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " ", "tagged"})
    void sentencesNeedNoLineEnds(String between) {
        String log = lines(
                600,
                second -> (between.equals("tagged") ? AisSentences.tagBlock("s:rx") : between)
                        + fix(second).strip());
        Heard heard = Heard.in(log);

        assertThat(heard.rows.size()).isEqualTo(600);
        assertThat(heard.damage()).isEmpty();
    }

    @Test
    void anInputThatIsJoinedAnywhereLosesAtMostTwoMessages() {
        String sentences =
                lines(20, second -> AisSentences.tagBlock("s:rx") + fix(second).strip());
        String json = lines(
                20,
                second -> "{\"sensor\":\"r\",\"seq\":%d,\"time\":%d,\"lat\":39,\"lon\":23}\n"
                        .formatted(second, NOON + second * 1_000L));
        for (String input : List.of(sentences, json)) {
            for (int cut = 1; cut < input.length() / 20; cut++) {
                assertThat(Heard.in(input.substring(cut)).rows.size())
                        .as("cut at %d", cut)
                        .isGreaterThanOrEqualTo(18);
            }
        }
    }

    @Test
    void aReceiversOwnFixDoesNotHideAnotherFormat() {
        assertThat(Heard.in("$GPGGA,1*00\nMSG,3,1,1,4CA001,1,2024/03/15,12:00:00,,,,900,,,52.0,4.0,,,,,,0\n")
                        .rows
                        .size())
                .isEqualTo(1);
    }

    @Test
    void aGreetingDoesNotDecideTheFormat() {
        assertThat(Heard.in("{\"class\":\"VERSION\",\"release\":\"3.25\"}\n" + fix(0))
                        .rows
                        .size())
                .isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({
        "1, true",
        "8, true",
        "3, false",
        "20, true",
        "33, true",
        "49, true",
        "64, true",
        "500, true",
        "33, false",
        "64, false",
        "500, false"
    })
    void datagramsMayEndAnywhere(int size, boolean endsLines) throws IOException {
        byte[] bytes = lines(50, second -> endsLines ? fix(second) : fix(second).strip())
                .getBytes(UTF_8);
        var heard = new Heard();
        Decoding decoding = heard.decoding(DecodeOptions.NONE);
        var datagrams = new Datagrams(decoding, null, _ -> {});
        for (int at = 0; at < bytes.length; at += size) {
            datagrams.decode(
                    1,
                    () -> new InetSocketAddress(InetAddress.getLoopbackAddress(), 1),
                    bytes,
                    at,
                    Math.min(bytes.length, at + size),
                    () -> "");
        }
        datagrams.finish();
        decoding.flush();

        assertThat(heard.rows.size()).isEqualTo(50);
        assertThat(heard.damage()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "Time (UTC),Lat,Lon,Timezone | -39.5,-9.25,Europe/Athens | -39.5",
                "timestamp_utc,Lat,Lon,tz | -39.5,-9.25,Asia/Singapore | -39.5",
                "Time,Lat (deg S),Lon | 39.5,-9.25 | -39.5",
                "Time,Lat,Lon (W),Wind dir | 39.5,9.25,S | 39.5",
            })
    void aHeadingOutranksTheCellsBesideIt(String headings, String cells, double lat) {
        Heard heard = Heard.in("mmsi," + headings + "\n1,2024-03-15 13:15:20," + cells + "\n");

        assertThat(heard.times()).containsExactly(NOON + 4_520_000);
        assertThat(List.of(heard.lat(0), heard.lon(0))).containsExactly(lat, -9.25);
    }

    @Test
    void aFlowInNoKnownFormatIsToldOf() throws IOException {
        var heard = new Heard();
        var datagrams = new Datagrams(heard.decoding(DecodeOptions.NONE), null, _ -> {});
        for (int sent = 0; sent < 100; sent++) {
            datagrams.decode(
                    1,
                    () -> new InetSocketAddress(InetAddress.getLoopbackAddress(), 1),
                    "nonsense".getBytes(UTF_8),
                    0,
                    8,
                    () -> "");
        }

        assertThat(heard.assumptions).singleElement().asString().contains("no known format");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "Date,Time,Lat,Lon | 2024-03-15,15:15:20+02:00,39.5,-9.25",
                "Date,Time,Lat,Lon | 2024-03-15,11.15.20-02:00,39.5,-9.25",
                "Time,Lat (negative south),Lon (negative west) | 2024-03-15 13:15:20,39.5,-9.25",
                "Time,Lat (+N -S),Lon (west positive) | 2024-03-15 13:15:20,39.5,9.25",
                "Time,Lat,N/S,Lon,E/O | 2024-03-15 13:15:20,39.5,N,9.25,O",
                "Time,Lat,N/S,Lon,side | 2024-03-15 13:15:20,39.5,N,9.25,W",
                "Time,Lat,Lat min (decimal),Lon,Lon min (decimal) | 2024-03-15 13:15:20,39,30,-9,15",
                "Time,Time zone,Lat,Lon | 2024-03-15 21:15:20,+08:00,39.5,-9.25",
                "Time (yyyy-MM-dd HH:mm:ss),Lat (WGS-84),Lon (-180 to 180) | 2024-03-15 13:15:20,39.5,-9.25",
                "Time,Lat,Lon | 15/3/2024 1:15:20 μ.μ.,39.5,-9.25",
                "Time,Lat,Lon | 2024-03-15 오후 1:15:20,39.5,-9.25",
                "Time,Lat,Lon | 2024年3月15日 13:15:20,39.5,-9.25",
            })
    void whatBearsOnATimeOrAPlaceIsHeeded(String headings, String cells) {
        Heard heard = Heard.in("mmsi," + headings + "\n1," + cells + "\n");

        assertThat(heard.times()).containsExactly(NOON + 4_520_000);
        assertThat(List.of(heard.lat(0), heard.lon(0))).containsExactly(39.5, -9.25);
        assertThat(heard.assumptions).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "Time (SGT),Lat,Lon | 2024-03-15 13:15,39.5,9.25 | Time (SGT)",
                "Time (UTC + 8),Lat,Lon | 2024-03-15 13:15,39.5,9.25 | Time (UTC + 8)",
                "Local time,Time (local),Lat,Lon | ,2024-03-15 13:15,39.5,9.25 | Time (local)",
                "Time,TZ,Lat,Lon | 2024-03-15 13:15,SGT,39.5,9.25 | under TZ",
                "Time,AM/PM,Lat,Lon | 2024-03-15 1:15,PM,39.5,9.25 | AM/PM",
                "Time,Lat,Lon (Oeste) | 2024-03-15 13:15,39.5,9.25 | Lon (Oeste)",
                "Time,Lat,Lon,Lon dir | 2024-03-15 13:15,39.5,9.25,O | under Lon dir",
                "Time,Lat,p,Lon,q | 2024-03-15 13:15,39.5,N,9.25,O | under q",
                "Time,Lat,Minuten,Lon,Minuten | 2024-03-15 13:15,39,30,9,15 | minutes",
                "Time,Lat,Lon | 2024-03-15 1:15 вечера,39.5,9.25 | the time is not",
                "Time,Lat,Lon | 24/03/15 13:15,39.5,9.25 | end with the year",
            })
    void whatMayBearOnThemAndIsNotUnderstoodIsNamed(String headings, String cells, String cause) {
        Heard heard = Heard.in("mmsi," + headings + "\n1," + cells + "\n");

        assertThat(heard.assumptions + " " + heard.damage()).contains(cause);
    }

    @Test
    void aCutArchiveGivesWhatItHasAndSaysSo(@TempDir Path folder) throws IOException {
        var zipped = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(zipped)) {
            out.write(lines(2_000, second -> (NOON + 1000L * second) + " " + fix(second))
                    .getBytes(UTF_8));
        }
        Path file = Files.write(folder.resolve("cut.gz"), Arrays.copyOf(zipped.toByteArray(), zipped.size() - 100));
        var rows = new Observations();
        List<String> notes = new ArrayList<>();
        new Recording(file, null, DecodeOptions.NONE).decode(rows::addAll, _ -> {}, notes::add);

        assertThat(rows.size()).isBetween(1_900, 1_999);
        assertThat(notes).anyMatch(note -> note.contains("cut short"));
    }

    private static String lines(int count, IntFunction<String> line) {
        return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining());
    }

    private static String fix(int second) {
        return AisSentences.sentences(AisSentences.position(240_000_123, NOON + 1000L * second, 39, 23, 0, 0), 'A', 0);
    }
}
