package harborwatch.history;

import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.FormatException;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.cluster.Peers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * All shards, as of one moment: each answer comes from a replica that has applied a commit appended after this was
 * made, so it is never older than what any client had seen by then. Its methods block, so use a virtual thread.
 */
final class Shards implements Past {
    static final String CHANNEL = "history";
    /** Nobody waits longer for a replica. */
    static final long AREA_TIMEOUT_MS = 10_000;

    private static final long TRACKS_TIMEOUT_MS = 2_000;
    private static final int MAX_ANSWER_BYTES = 24 << 20;

    record Request(int shard, long sequence, Question question) {
        private static final int VERSION = 1;

        ByteBuffer encode() {
            var out = new ByteWriter().putByte(VERSION).putVarint(shard).putVarint(sequence);
            question.write(out);
            return out.view();
        }

        static Request decode(ByteBuffer bytes) {
            var in = new ByteReader(bytes).expectVersion("a question about history", VERSION);
            return new Request(in.getVarintAsInt(), in.getVarint(), Question.read(in));
        }
    }

    private final Peers peers;
    private final Directory directory;
    private final IntFunction<CompletableFuture<Long>> barrier;
    private final List<Long> sequences;

    Shards(Peers peers, Directory directory, IntFunction<CompletableFuture<Long>> barrier) {
        this.peers = peers;
        this.directory = directory;
        this.barrier = barrier;
        sequences = joinAll(IntStream.range(0, directory.shardCount()).mapToObj(barrier));
    }

    @Override
    public Shards renewed() {
        return new Shards(peers, directory, barrier);
    }

    /** Sends each worker its shard and this moment's sequence, and waits for all to answer. */
    void tellWorkers(String channel) {
        joinAll(IntStream.range(0, count())
                .mapToObj(shard -> peers.request(
                                directory.leader(shard).node(),
                                channel,
                                new ByteWriter()
                                        .putVarint(shard)
                                        .putVarint(sequences.get(shard))
                                        .view(),
                                AREA_TIMEOUT_MS)
                        .exceptionally(failure -> {
                            throw new CompletionException(
                                    new IOException("the worker of shard " + shard + " did not answer", failure));
                        })));
    }

    @Override
    public int count() {
        return sequences.size();
    }

    @Override
    public List<Answer> ask(Question question) {
        List<ByteBuffer> answers = askEach(question);
        if (answers.stream().mapToLong(ByteBuffer::remaining).sum() > MAX_ANSWER_BYTES) {
            throw new FormatException("even one minute of that is too much; narrow bbox or raise step_ms");
        }
        return answers.stream().map(Answer::decode).toList();
    }

    @Override
    public List<ObservationPage> ask(ObservationQuery query) {
        return askEach(new Question.Observations(query)).stream()
                .map(ObservationPage::decode)
                .toList();
    }

    List<ByteBuffer> askEach(Question question) {
        return joinAll(IntStream.range(0, count())
                .mapToObj(shard -> ask(peers, directory, new Request(shard, sequences.get(shard), question))));
    }

    /** The worker is asked first, because it is the first to apply a commit. */
    static CompletableFuture<ByteBuffer> ask(Peers peers, Directory directory, Request request) {
        long timeoutMs = request.question.isLong() ? AREA_TIMEOUT_MS : TRACKS_TIMEOUT_MS;
        ByteBuffer bytes = request.encode();
        int worker = directory.leader(request.shard).node();
        CompletableFuture<ByteBuffer> answer = peers.request(worker, CHANNEL, bytes, timeoutMs);
        for (int node : directory.replicas(request.shard)) {
            if (node != worker) {
                answer = answer.exceptionallyCompose(failure -> peers.request(node, CHANNEL, bytes, timeoutMs));
            }
        }
        return answer.exceptionally(failure -> {
            throw new CompletionException(
                    new IOException("no replica of shard " + request.shard + " answered", failure));
        });
    }

    private static <T> List<T> joinAll(Stream<CompletableFuture<T>> results) {
        return results.toList().stream().map(CompletableFuture::join).toList();
    }
}
