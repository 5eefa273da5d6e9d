package harborwatch.peer.kafka;

import harborwatch.checker.promise.Breach;
import harborwatch.checker.run.Recorder;
import harborwatch.checker.run.Subject;
import harborwatch.model.CellMap;
import harborwatch.model.Observations;
import harborwatch.model.UpdateFrame;
import harborwatch.model.UpdateFrame.Updates;
import harborwatch.model.Verdict;
import harborwatch.peer.streams.TrackingApp;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.IntegerSerializer;
import org.jspecify.annotations.Nullable;

/** The peer as its clients meet it: one producer, and one consumer of committed updates. */
final class KafkaClients implements Subject {
    private static final Duration START_TIMEOUT = Duration.ofSeconds(90);

    private final Intake intake;
    private final Consumer<byte[], byte[]> consumer;

    /** Returns once every task has published. */
    KafkaClients(Properties settings, CellMap cells) throws IOException {
        consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        consumer.assign(IntStream.range(0, cells.foundingShards())
                .mapToObj(partition -> new TopicPartition(TrackingApp.UPDATES, partition))
                .toList());
        for (var heard = new HashSet<TopicPartition>(); heard.size() < cells.foundingShards(); ) {
            var records = consumer.poll(START_TIMEOUT);
            if (records.isEmpty() && records.nextOffsets().isEmpty()) {
                throw new IOException("Kafka Streams did not start; see its logs");
            }
            heard.addAll(records.partitions());
        }
        intake = new Intake(
                new KafkaProducer<>(settings, new IntegerSerializer(), new ByteArraySerializer()),
                Long.parseLong(settings.getProperty("job.batch.ms")),
                cells,
                InstantSource.system());
    }

    /** Partitions are read in no common order, so the peer is not held to rising versions across a handoff. */
    @Override
    public void watch(Recorder recorder) {
        Recorder.Testimony testimony = recorder.swearIn("consumer", Recorder.Role.RELAYED);
        Thread.ofPlatform().name("consumer").daemon().start(() -> {
            try (consumer) {
                while (true) {
                    testimony.heard(nextUpdates());
                }
            } catch (WakeupException closed) {
                return;
            } catch (KafkaException e) {
                recorder.breach(Breach.NO_SERVICE, "the consumer failed: " + e);
            }
        });
    }

    @Override
    public CompletableFuture<IntFunction<@Nullable Verdict>> send(Observations rows) {
        return intake.send(rows);
    }

    @Override
    public void close() {
        intake.close();
        consumer.wakeup();
    }

    private List<Updates> nextUpdates() {
        var batch = new ArrayList<Updates>();
        for (var record : consumer.poll(Duration.ofSeconds(1))) {
            batch.add(
                    (Updates) UpdateFrame.decode(ByteBuffer.wrap(record.value()).position(Integer.BYTES)));
        }
        return batch;
    }
}
