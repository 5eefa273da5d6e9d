package harborwatch.stream.commit;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.ByteReader;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.tracking.Handoff;
import harborwatch.tracking.SensorEstimate;
import harborwatch.tracking.Territory;
import harborwatch.tracking.pipeline.Tracker;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster that is stopped for an upgrade can have tracks on their way between shards. */
class ReleasedHandoffTest {
    private static final long NOW_MS = 1_800_000_030_000L;
    // Two live tracks and their radar, as 0.5.0 sent them with their cell.
    private static final String ROWS = """
            AgEAAAAAAAAAEAABDAAAAADwpVwYowEAAGY01A3AL04Xzdn3tz6shkAAAMB/tzA6QQAAAAAAAAAAJ0owgHZJDD0BgLM+D4B/PAKA
            pj4AUFwYAZfATIAA//8CAAAAAAAAABAAAQwAAAAA8KVcGKMBAAAACtQNYLZPFwAAAAAAAAAAAADAfzwg2EAAAAAAAAAAAMFGAADB
            RsopAAARNAAAyikAABE0AFBcGPGswEyAAP//AA==""";
    private static final String DETAIL = """
            AQEAAAAAAAAAAAAAAABkAAQAUFwY0Qe7/fClXBj/DwAAAP///2QABABQXBjRB7v98KVcGP8PAAAA////fwEFcmFkYXIMABYU5fuJ
            Qf6/BkcAAAAAAJqZGT4AAABCAP99hkEQApAXAAA8EwAAAAAAAAAAAADqdJZDgfCJN7baJUMAAMBAAADAQMsW3z4AAAAAjhcAAD0T
            AAAAAAAAAAAAAJLJEkMAAAAAkskSQwAAwEAAACBBWy8QPwAAAAA=""";

    @Test
    void theTracksInAHandoffOfAnEarlierReleaseAreAdopted() {
        var tracker = new Tracker(Territory.EVERYWHERE, () -> 99);
        Base64.Decoder decoder = Base64.getMimeDecoder();

        tracker.acceptHandoff(
                1,
                new Handoff(OldRows.readFixed(new ByteReader(decoder.decode(ROWS))), decoder.decode(DETAIL)),
                NOW_MS);

        TrackRows rows = tracker.finishStep(NOW_MS).changes();
        assertThat(List.of(rows.id(0), rows.id(1))).containsExactlyInAnyOrder(1L, 2L);
        assertThat(List.of(rows.status(0), rows.status(1))).containsOnly(Status.LIVE);
        assertThat(tracker.sensorEstimates()).extracting(SensorEstimate::sensor).containsExactly("radar");
    }
}
