package harborwatch.peer.streams;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap;
import harborwatch.model.Lineage;
import harborwatch.model.Observations;
import harborwatch.model.Revisions;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackedObservations;
import harborwatch.model.UpdateFrame;
import harborwatch.model.UpdateFrame.Updates;
import harborwatch.tracking.Step;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.IntegerDeserializer;
import org.apache.kafka.common.serialization.IntegerSerializer;
import org.apache.kafka.streams.TopologyTestDriver;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class TrackingAppTest {
    private static final long START_MS = 1_799_100_900_000L;
    private static final Duration STEP = Duration.ofSeconds(1);
    private static final int SECONDS = 25;

    @AutoClose
    private final TopologyTestDriver driver = startedAt(START_MS);

    @Test
    void appliesEachReportOnceThoughItIsSentTwice() {
        var applied = new ArrayList<Long>();
        for (Updates updates : sail(driver)) {
            for (int entry = 0; entry < updates.lineage().size(); entry++) {
                applied.add(updates.lineage().seq(entry));
            }
        }

        assertThat(applied).isEqualTo(LongStream.range(0, SECONDS).boxed().toList());
    }

    @Test
    void aStandbyRebuildsTracksAndIdsFromTheStores() {
        TrackRows published = sail(driver).getLast().tracks();

        var store = new TrackStore(driver.getKeyValueStore(TrackingApp.TRACKS));
        var fresh = new Observations();
        var repeats = new Repeats(driver.getKeyValueStore(TrackingApp.IDS));
        repeats.copyNew(report(3), fresh);
        repeats.copyNew(report(SECONDS), fresh);

        assertThat(store.tracks().size()).isEqualTo(1);
        assertThat(store.tracks().id(0)).isEqualTo(published.id(0));
        assertThat(store.tracks().version(0)).isEqualTo(published.version(0));
        assertThat(store.nextTrackNumber()).isEqualTo(2);
        assertThat(fresh.size()).isEqualTo(1);
        assertThat(driver.getKeyValueStore(TrackingApp.TRACKS).approximateNumEntries())
                .as("steps before the last snapshot are deleted")
                .isLessThan(SECONDS / 2);
    }

    @Test
    void aBacklogIsTrackedAtTheTimeWhenItWasSent() {
        try (var behind = startedAt(START_MS + 120_000)) {
            sail(behind);

            assertThat(new TrackStore(behind.getKeyValueStore(TrackingApp.TRACKS)).lastStepMs())
                    .isEqualTo(START_MS + SECONDS * 1000L);
        }
    }

    @Test
    void aStandbyKnowsWhatWasLearntAboutSensors() {
        byte[] sensorModels = {1, 2, 3};
        var step = new Step(
                new TrackRows(),
                new Lineage(),
                new Revisions(),
                new TrackedObservations(),
                new TreeMap<>(),
                new TreeMap<>(),
                sensorModels);
        new TrackStore(driver.getKeyValueStore(TrackingApp.TRACKS)).save(step, START_MS);

        assertThat(new TrackStore(driver.getKeyValueStore(TrackingApp.TRACKS)).sensorModels())
                .isEqualTo(sensorModels);
    }

    private static TopologyTestDriver startedAt(long timeMs) {
        return new TopologyTestDriver(TrackingApp.topology(new CellMap(9, 1), STEP), Instant.ofEpochMilli(timeMs));
    }

    /** One vessel reports each second, and repeats its last report too. */
    private static List<Updates> sail(TopologyTestDriver driver) {
        var input =
                driver.createInputTopic(TrackingApp.OBSERVATIONS, new IntegerSerializer(), new ByteArraySerializer());
        for (int second = 0; second < SECONDS; second++) {
            long sentMs = START_MS + second * 1000L;
            input.pipeInput(0, new Input.Reports(report(second)).toBytes(new ByteWriter()), sentMs);
            input.pipeInput(0, new Input.Reports(report(Math.max(0, second - 1))).toBytes(new ByteWriter()), sentMs);
            driver.advanceWallClockTime(STEP);
        }
        return driver
                .createOutputTopic(TrackingApp.UPDATES, new IntegerDeserializer(), new ByteArrayDeserializer())
                .readValuesToList()
                .stream()
                .map(frame ->
                        (Updates) UpdateFrame.decode(ByteBuffer.wrap(frame).position(Integer.BYTES)))
                .toList();
    }

    private static Observations report(int second) {
        var rows = new Observations();
        int row = rows.add("receiver", second, START_MS + second * 1000L, 391_000_000 + second * 450, 232_000_000);
        rows.setIdentity(row, "mmsi:240000123");
        return rows;
    }
}
