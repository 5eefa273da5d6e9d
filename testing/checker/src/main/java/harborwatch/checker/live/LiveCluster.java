package harborwatch.checker.live;

import harborwatch.checker.promise.Breach;
import harborwatch.checker.promise.ReadBack;
import harborwatch.checker.promise.Witness;
import harborwatch.checker.run.Inlet;
import harborwatch.checker.run.Recorder;
import harborwatch.checker.run.Subject;
import harborwatch.client.Follower;
import harborwatch.client.Format;
import harborwatch.client.HarborClient;
import harborwatch.client.Sender;
import harborwatch.client.UpdateQuery;
import harborwatch.client.UpdateReader;
import harborwatch.client.ViewListener;
import harborwatch.model.Bbox;
import harborwatch.model.Observations;
import harborwatch.model.TrackedObservations;
import harborwatch.model.UpdateFrame.Updates;
import harborwatch.model.Verdict;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** A running Harbor Watch cluster, met only through its public interface. */
public final class LiveCluster implements Subject {
    private final Access access;
    private final Audience audience;

    private final Inlet inlet;
    private final Watchers watchers = new Watchers();
    private final Deque<Runnable> closers = new ArrayDeque<>();

    /** How closely a cluster is watched. Each level includes those before it, and costs the nodes more. */
    public enum Scrutiny {
        /** One update stream, which moves to another node if its own fails. */
        STREAM,
        /** A stream that stays with each of the first four nodes. */
        NODES,
        /** A stream that keeps changing node and format, and views and snapshots from each of those nodes. */
        FULL
    }

    /**
     * Who reads.
     *
     * @param format of what is sent, and of the first stream
     * @param checkedView the box of the views that are checked
     * @param officers the boxes of further views, whose waits are timed
     */
    public record Audience(Format format, Scrutiny scrutiny, Bbox checkedView, List<Bbox> officers) {}

    public LiveCluster(Access access, Audience audience) {
        this.access = access;
        this.audience = audience;
        inlet = newInlet();
    }

    /** The name of the stream that stays with a node. */
    public static String nameOf(int node) {
        return "node " + node;
    }

    @Override
    public void watch(Recorder recorder) throws IOException {
        follow(List.of(), recorder, recorder.swearIn("any node", Recorder.Role.FREE)::heard);
        int watched = audience.scrutiny() == Scrutiny.STREAM
                ? 0
                : Math.min(access.nodes().size(), Witness.MOST - 2);
        for (int index = 0; index < watched; index++) {
            String name = nameOf(index + 1);
            watchers.start(name, recorder, new TiedStream(name, lineTo(index), recorder));
            if (audience.scrutiny() == Scrutiny.FULL) {
                watchers.start("reader", recorder, new Reader(name, lineTo(index), audience.checkedView(), recorder));
            }
        }
        if (audience.scrutiny() == Scrutiny.FULL) {
            watchers.start("roving", recorder, new RovingStream(access, recorder));
        }
        seatOfficers(recorder);
    }

    @Override
    public OptionalLong readBack(List<ReadBack.Span> spans, Consumer<TrackedObservations> pages)
            throws IOException, InterruptedException {
        return StoredObservations.read(access, spans, pages);
    }

    @Override
    public CompletableFuture<IntFunction<@Nullable Verdict>> send(Observations rows) {
        return inlet.send(rows);
    }

    /** A sender with its own queue and connections, as another organisation's sensors have. */
    public Inlet newInlet() {
        HarborClient own = access.clientFrom(0);
        closers.push(own::close);
        Sender sender = own.sender(audience.format());
        return rows -> sender.send(rows).thenApply(receipt -> receipt::verdict);
    }

    /** Does not wait for what is unanswered. */
    @Override
    public void close() {
        watchers.close();
        while (!closers.isEmpty()) {
            closers.pop().run();
        }
    }

    /** Reads some shards' updates, or all if none is named, through whichever node answers. */
    void follow(List<Integer> shards, Recorder recorder, Consumer<List<Updates>> batches) throws IOException {
        HarborClient own = access.clientFrom(shards.isEmpty() ? 0 : shards.getFirst());
        closers.push(own::close);
        var query = new UpdateQuery(audience.format(), true, shards, null);
        UpdateReader reader = own.updates(query, batch -> batches.accept(batch.updates()));
        closers.push(reader::close);
        var _ = reader.done().exceptionally(failure -> {
            recorder.breach(Breach.NO_SERVICE, "the update stream ended: " + failure);
            return null;
        });
    }

    /** Each starts on the next node, and moves as the console does. */
    void seatOfficers(Recorder recorder) {
        List<HarborClient> clients = IntStream.range(
                        0, Math.min(audience.officers().size(), access.nodes().size()))
                .mapToObj(access::clientFrom)
                .toList();
        clients.forEach(client -> closers.push(client::close));
        for (int officer = 0; officer < audience.officers().size(); officer++) {
            HarborClient client = clients.get(officer % clients.size());
            Bbox box = audience.officers().get(officer);
            ViewListener screen = recorder.newScreen(Officers.watchesWholeCoast(officer));
            watchers.start("officer", recorder, () -> {
                try (Follower view = client.view(box, screen)) {
                    view.done().get();
                } catch (ExecutionException e) {
                    throw new IllegalStateException(e.getCause());
                }
            });
        }
    }

    int shards() throws IOException {
        try (HarborClient client = access.clientFrom(0)) {
            return JsonMapper.shared()
                    .readTree(client.get("/v1/cluster"))
                    .path("shards")
                    .size();
        }
    }

    private Line lineTo(int index) {
        var line = new Line(access, index);
        closers.push(line::close);
        return line;
    }
}
