package harborwatch.peer.streams;

import harborwatch.model.CellMap;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.processor.PunctuationType;
import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.StoreBuilder;
import org.apache.kafka.streams.state.Stores;
import org.jspecify.annotations.Nullable;

/** The main job as a Kafka Streams application. A record's key is the partition that its cell belongs to. */
public final class TrackingApp {
    public static final String OBSERVATIONS = "observations";
    /** Handoffs and ghosts between tasks. On the input topic, their open transactions would hold observations back. */
    public static final String HANDOFFS = "handoffs";

    public static final String UPDATES = "updates";

    static final String WAITING = "waiting";
    static final String TRACKS = "tracks";
    static final String IDS = "ids";

    private static final String TRACKER = "tracker";

    private TrackingApp() {}

    /** Runs one instance, given its properties file. */
    public static void main(String[] args) throws IOException {
        Properties settings = Utils.loadProps(args[0]);
        var step = Duration.ofMillis(Long.parseLong(settings.getProperty("job.step.ms")));
        var streams = new KafkaStreams(topology(cellsOf(settings), step), settings);
        streams.setUncaughtExceptionHandler(_ -> StreamThreadExceptionResponse.REPLACE_THREAD);
        streams.start();
    }

    public static CellMap cellsOf(Properties settings) {
        return new CellMap(
                Integer.parseInt(settings.getProperty("job.cell.level")),
                Integer.parseInt(settings.getProperty("job.partitions")));
    }

    @SuppressWarnings("removal") // The one abstract method of StreamPartitioner is marked so.
    static Topology topology(CellMap cells, Duration step) {
        var topology = new Topology()
                .addSource(
                        "input",
                        Serdes.Integer().deserializer(),
                        Serdes.ByteArray().deserializer(),
                        OBSERVATIONS,
                        HANDOFFS)
                .addProcessor(TRACKER, () -> new Stepper(cells, step), "input")
                .addStateStore(store(WAITING).withCachingEnabled(), TRACKER)
                .addStateStore(store(TRACKS), TRACKER)
                .addStateStore(store(IDS), TRACKER);
        for (String topic : List.of(UPDATES, HANDOFFS)) {
            topology.addSink(
                    topic,
                    topic,
                    Serdes.Integer().serializer(),
                    Serdes.ByteArray().serializer(),
                    (_, partition, _, _) -> Optional.of(Set.of(partition)),
                    TRACKER);
        }
        return topology;
    }

    private static StoreBuilder<?> store(String name) {
        return Stores.keyValueStoreBuilder(Stores.inMemoryKeyValueStore(name), Serdes.Long(), Serdes.ByteArray())
                .withLoggingEnabled(Map.of());
    }

    private static final class Stepper implements Processor<Integer, byte[], Integer, byte[]> {
        private final CellMap cells;
        private final Duration step;
        private @Nullable CellTask task;

        Stepper(CellMap cells, Duration step) {
            this.cells = cells;
            this.step = step;
        }

        @Override
        public void init(ProcessorContext<Integer, byte[]> context) {
            task = new CellTask(context, cells);
            // Anchored, so that the tasks of one thread step together and share a transaction.
            var _ = context.schedule(Instant.EPOCH, step, PunctuationType.WALL_CLOCK_TIME, task::stepIfDue);
        }

        @Override
        public void process(Record<Integer, byte[]> record) {
            Objects.requireNonNull(task).take(record.value(), record.timestamp());
        }
    }
}
