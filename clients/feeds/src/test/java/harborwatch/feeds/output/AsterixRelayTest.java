package harborwatch.feeds.output;

import static harborwatch.feeds.Heard.NOON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harborwatch.feeds.Heard;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.live.StateFile;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.ViewReader.Track;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AsterixRelayTest {
    private static final DecodeOptions OPTIONS =
            new DecodeOptions(null, LocalDate.of(2024, 3, 15), null, null, Map.of());

    private final AsterixRelay relay;
    private final AsterixRelay another;

    AsterixRelayTest(@TempDir Path folder) {
        relay = new AsterixRelay(2, 200, new StateFile(folder.resolve("state")));
        another = new AsterixRelay(2, 200, new StateFile(folder.resolve("another")));
    }

    @Test
    void theServiceIsDegradedWhileAShardIsMissing() {
        assertThat(relay.round(List.of(), List.of(3), NOON))
                .map(HexFormat.of()::formatHex)
                .containsExactly("41000cf402c8010054600040");
        assertThat(relay.round(List.of(), List.of(), NOON))
                .map(HexFormat.of()::formatHex)
                .containsExactly("41000cf402c8010054600000");
    }

    @Test
    void aFeedSkipsOurRecordButWouldReadItWithoutTheMark() {
        Track track = track(1);
        track.identity = "icao:4b1234";
        track.callsign = "AEE12";
        track.altM = 1_905;
        track.inDistress = true;
        byte[] block = relay.round(List.of(track), List.of(), NOON).getFirst();

        Heard ours = Heard.in(OPTIONS, block);
        block[block.length - 1] = 0;
        Heard foreign = Heard.in(OPTIONS, block);

        assertThat(ours.rows.size()).isZero();
        assertThat(foreign.identities()).containsExactly("icao:4b1234");
        assertThat(foreign.times()).containsExactly(NOON);
        assertThat(foreign.lat(0)).isCloseTo(-33.5, within(1e-5));
        assertThat(foreign.lon(0)).isCloseTo(-70.25, within(1e-5));
        assertThat(foreign.rows.courseDeg[0]).isEqualTo(270);
        assertThat(Condition.emergency(foreign.rows.condition[0])).isNotEqualTo(Emergency.NONE);
    }

    @Test
    void aTracksFirstAndLastRecordsSaySo() {
        int secondStatusOctet = 28;
        Stream<List<Track>> rounds = Stream.of(List.of(track(1)), List.of(track(1)), List.of());

        assertThat(rounds.map(tracks -> relay.round(tracks, List.of(), NOON).getFirst()[secondStatusOctet] & 0x60))
                .containsExactly(0x20, 0, 0x40);
        assertThat(relay.round(List.of(), List.of(), NOON)).isEmpty();
    }

    @Test
    void noTwoTracksShareANumberAndEachBlockFitsADatagram() {
        int recordBytes = another.round(List.of(track(1)), List.of(), NOON).getFirst().length - 3;

        List<byte[]> blocks = relay.round(
                LongStream.range(0, 70_000).mapToObj(AsterixRelayTest::track).toList(), List.of(), NOON);

        assertThat(blocks).allMatch(block -> block.length <= 1_472);
        assertThat(blocks.stream().mapToInt(block -> block.length - 3).sum()).isEqualTo(65_536 * recordBytes);
    }

    @Test
    void aCasualtyIsSentThoughEveryNumberIsInUse() {
        var tracks = new ArrayList<>(
                LongStream.range(0, 65_537).mapToObj(AsterixRelayTest::track).toList());
        relay.round(tracks, List.of(), NOON);
        tracks.getLast().inDistress = true;

        String sent =
                HexFormat.of().formatHex(relay.round(tracks, List.of(), NOON).getFirst());

        // The track that gives up its number is ended first.
        assertThat(sent).containsSubsequence(markOf(65_535), markOf(65_536), markOf(0));
    }

    private static String markOf(long id) {
        return HexFormat.of().toHexDigits(id) + HexFormat.of().formatHex("HARBOR".getBytes(StandardCharsets.US_ASCII));
    }

    private static Track track(long id) {
        var track = new Track();
        track.id = id;
        track.time = NOON;
        track.latE7 = -335_000_000;
        track.lonE7 = -702_500_000;
        track.eastMps = -100;
        track.altM = Float.NaN;
        return track;
    }
}
