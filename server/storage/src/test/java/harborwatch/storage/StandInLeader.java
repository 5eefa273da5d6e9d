package harborwatch.storage;

import harborwatch.raft.Entry;
import harborwatch.raft.Message;
import harborwatch.storage.driver.Driver;
import harborwatch.storage.driver.MessageCodec;
import harborwatch.storage.driver.Pieces;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Speaks to node 1 as its leader, node 2, so that a test decides what the follower is sent and when. */
final class StandInLeader implements AutoCloseable {
    private final TestNetwork.Links links;
    private final List<Consumer<Message>> callers = new CopyOnWriteArrayList<>();

    StandInLeader(TestNodes nodes) {
        links = nodes.network.attach(2);
        links.listen(
                Driver.SIGNALS,
                (_, bytes) -> callers.forEach(
                        caller -> caller.accept(MessageCodec.decode(bytes).message())));
    }

    static Entry.Data piece(long term, long index, int piece, int pieces, ByteBuffer bytes) {
        return new Entry.Data(term, index, Pieces.tag(0, piece, pieces), bytes);
    }

    /** Whether the follower confirmed that it has stored the last of these entries, or else the previous one. */
    boolean send(long term, Entry previous, List<? extends Entry> entries, long commit) {
        var confirmed = new CompletableFuture<Boolean>();
        Consumer<Message> caller = answer -> {
            if (answer instanceof Message.Ack ack
                    && ack.term() == term
                    && ack.stored() >= previous.index() + entries.size()) {
                confirmed.complete(true);
            } else if (answer instanceof Message.Reject reject && reject.previousIndex() == previous.index()) {
                confirmed.complete(false);
            }
        };
        callers.add(caller);
        var append = new Message.Append(term, previous.end(), List.copyOf(entries), commit);
        links.send(1, Driver.APPENDS, MessageCodec.encode(LogFixture.GROUP, append));
        boolean answer =
                confirmed.completeOnTimeout(false, 500, TimeUnit.MILLISECONDS).join();
        callers.remove(caller);
        return answer;
    }

    @Override
    public void close() {
        links.close();
    }
}
