package harborwatch.picture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Bbox;
import harborwatch.model.TrackRows;
import harborwatch.model.ViewReader;
import harborwatch.picture.view.Layer;
import harborwatch.picture.view.ViewQuery;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** An officer's screen, in either format. It checks, as frames come, that each track's versions rise. */
final class Screen {
    private static final Pattern TRACK = Pattern.compile("\\{\"track\":\"(\\w+)\",\"(gone|version)\":(\\w+).*}");
    private static final Pattern FRAME = Pattern.compile("\\{\"frame\":(\\d+)(?:,\"stale_shards\":\\[(.+)])?}");

    final FakeSubscriber connection;
    final ViewReader binary = new ViewReader();
    /** The highest version of each track that has been shown. */
    final Map<Long, Long> versions = new HashMap<>();

    ViewReader.Frame frame = new ViewReader.Frame(false, 0, List.of(), List.of());
    long bytes;
    int updates;
    int framesWithTracks;

    private final ViewQuery query;
    private final Map<Long, Long> fromJson = new HashMap<>();

    Screen(FakeCluster.Node node, ViewQuery query) {
        this.query = query;
        connection = new FakeSubscriber(query.binary() ? this::readBinary : this::readJson);
        node.picture.subscribe(query, connection);
    }

    Bbox box() {
        return query.box();
    }

    /** Versions by track. */
    Map<Long, Long> shown() {
        return query.binary()
                ? binary.tracks().stream().collect(Collectors.toMap(track -> track.id, track -> track.version))
                : fromJson;
    }

    void assertShows(World world) {
        var expected = new HashMap<Long, Long>();
        TrackRows rows = world.newest.rows();
        for (int row = 0; row < rows.size(); row++) {
            boolean isShown = !rows.status(row).isFinal() && query.layers().contains(Layer.of(rows, row));
            if (isShown && query.box().contains(rows.latE7(row), rows.lonE7(row))) {
                expected.put(rows.id(row), rows.version(row));
            }
        }
        assertThat(connection.endedFor).isNull();
        assertThat(shown()).isNotEmpty().isEqualTo(expected);
        assertThat(binary.tracks()).allMatch(track -> track.inDistress == World.isInDistress(track.id));
    }

    private void readBinary(byte[] written) {
        bytes += written.length;
        assertThat(Integer.reverseBytes(ByteBuffer.wrap(written).getInt())).isEqualTo(written.length - 4);
        var changed = new ArrayList<ViewReader.Track>();
        frame = binary.read(ByteBuffer.wrap(written, 4, written.length - 4), changed::add);
        changed.forEach(track -> note(track.id, track.version));
        framesWithTracks += changed.isEmpty() ? 0 : 1;
    }

    private void readJson(byte[] written) {
        List<String> lines = new String(written, UTF_8).lines().toList();
        for (String line : lines.subList(0, lines.size() - 1)) {
            Matcher track = TRACK.matcher(line);
            assertThat(track.matches()).isTrue();
            long id = TrackRows.parseId(track.group(1));
            if (track.group(2).equals("gone")) {
                assertThat(fromJson.remove(id)).isNotNull();
            } else {
                note(id, Long.parseLong(track.group(3)));
                fromJson.put(id, versions.get(id));
            }
        }
        Matcher end = FRAME.matcher(lines.getLast());
        assertThat(end.matches()).isTrue();
        assertThat(Long.parseLong(end.group(1))).isGreaterThanOrEqualTo(frame.logTime());
        List<Integer> stale = end.group(2) == null
                ? List.of()
                : Pattern.compile(",")
                        .splitAsStream(end.group(2))
                        .map(Integer::valueOf)
                        .toList();
        frame = new ViewReader.Frame(true, Long.parseLong(end.group(1)), stale, List.of());
    }

    private void note(long id, long version) {
        updates++;
        Long before = versions.put(id, version);
        assertThat(before == null || before < version).isTrue();
    }
}
