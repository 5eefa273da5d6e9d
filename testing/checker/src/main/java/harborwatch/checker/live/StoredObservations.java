package harborwatch.checker.live;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import harborwatch.checker.promise.ReadBack;
import harborwatch.client.HarborClient;
import harborwatch.client.ObservationPages;
import harborwatch.client.RefusedException;
import harborwatch.model.Correction;
import harborwatch.model.ObservationReader;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackedObservations;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Reads observations back from a cluster, through each of its nodes in turn. */
final class StoredObservations {
    private static final String START_OF_CORRECTION = "{\"sensor\":\"" + Correction.SENSOR_PREFIX;
    private static final String TRACK = ",\"track\":\"";
    private static final int METHOD_NOT_ALLOWED = 405;

    private StoredObservations() {}

    /** Empty for a release that keeps none. */
    static OptionalLong read(Access access, List<ReadBack.Span> spans, Consumer<TrackedObservations> pages)
            throws IOException, InterruptedException {
        long oldest = 0;
        for (int node = 0; node < access.nodes().size(); node++) {
            try (HarborClient client = access.clientFrom(node)) {
                for (int i = node; i < spans.size(); i += access.nodes().size()) {
                    var query = Map.of(
                            "from",
                            "" + spans.get(i).from(),
                            "to",
                            "" + spans.get(i).to());
                    oldest = ObservationPages.read(client, query, (lines, end) -> pages.accept(parse(lines, end)));
                }
            } catch (RefusedException e) {
                if (e.status() != METHOD_NOT_ALLOWED) {
                    throw e;
                }
                return OptionalLong.empty();
            }
        }
        return OptionalLong.of(oldest);
    }

    /** A supervisor's corrections are stored beside the observations, and are none that a run sent. */
    static TrackedObservations parse(byte[] lines, int length) {
        var page = new TrackedObservations();
        var reader = new ObservationReader();
        String text = new String(lines, 0, length, ISO_8859_1);
        for (int start = 0, end; start < length; start = end + 1) {
            end = text.indexOf('\n', start);
            if (text.startsWith(START_OF_CORRECTION, start)) {
                continue;
            }
            reader.read(lines, start, end, page.rows());
            int track = text.indexOf(TRACK, start, end) + TRACK.length();
            page.tracks()
                    .add(
                            track < TRACK.length()
                                    ? TrackedObservations.NO_TRACK
                                    : TrackRows.parseId(text.substring(track, text.indexOf('"', track))));
        }
        return page;
    }
}
