package harborwatch.node.hosting;

import harborwatch.node.link.Lane;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.cluster.Peers;
import harborwatch.stream.gateway.Router;
import harborwatch.stream.message.Message;
import harborwatch.stream.message.MessageCodec;
import harborwatch.stream.message.Network;
import java.util.function.LongSupplier;

/** Carries messages between this node's router and shards and those of the others. Local ones are not encoded. */
public final class StreamNetwork implements Network {
    private static final String CHANNEL = Lane.STREAM.channel("shards");
    // Older nodes ignore a channel that they do not know, but log an error for such a message.
    private static final String INQUIRIES = Lane.STREAM.channel("inquiries");

    private final Peers peers;
    private final HostedShards shards;
    private final Router router;

    public StreamNetwork(
            Peers peers, HostedShards shards, Directory directory, LongSupplier nanoTime, long firstRequestId) {
        this.peers = peers;
        this.shards = shards;
        router = new Router(peers.self(), directory, this, nanoTime, firstRequestId);
        peers.listen(CHANNEL, (_, bytes) -> deliver(MessageCodec.decode(bytes)));
        peers.listen(INQUIRIES, (_, bytes) -> deliver(MessageCodec.decode(bytes)));
    }

    public Router router() {
        return router;
    }

    @Override
    public void send(int node, Message message) {
        if (node == peers.self()) {
            deliver(message);
        } else {
            peers.send(node, message instanceof Message.Inquiry ? INQUIRIES : CHANNEL, MessageCodec.encode(message));
        }
    }

    private void deliver(Message message) {
        switch (message) {
            case Message.ToRouter reply -> router.receive(reply);
            case Message.ToShard toShard -> {
                boolean taken = shards.deliver(toShard);
                if (!taken && toShard instanceof Message.Submit submit) {
                    send(submit.replyNode(), submit.declined());
                }
            }
        }
    }
}
