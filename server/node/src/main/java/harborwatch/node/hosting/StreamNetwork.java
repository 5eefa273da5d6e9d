package harborwatch.node.hosting;

import com.google.common.collect.Maps;
import harborwatch.node.gossip.ClusterClock;
import harborwatch.node.gossip.Gossip;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.cluster.Lane;
import harborwatch.stream.cluster.Peers;
import harborwatch.stream.gateway.Router;
import harborwatch.stream.message.Message;
import harborwatch.stream.message.MessageCodec;
import harborwatch.stream.message.Network;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;

/** Carries messages between this node's router and shards and those of the others. Local ones are not encoded. */
public final class StreamNetwork implements Network {
    private static final Map<Lane, String> CHANNELS =
            Maps.toMap(List.of(Lane.values()), lane -> lane.channel("shards"));

    private final Peers peers;
    private final HostedShards shards;
    private final ClusterClock clock;
    private final Directory directory;
    private final Forwarder forwarder;
    private final Router router;

    public StreamNetwork(
            Peers peers,
            HostedShards shards,
            Gossip gossip,
            Forwarder forwarder,
            LongSupplier nanoTime,
            long firstRequestId) {
        this.peers = peers;
        this.shards = shards;
        clock = gossip.clock();
        directory = gossip.directory();
        this.forwarder = forwarder;
        router = new Router(peers.self(), directory, this, nanoTime, firstRequestId);
        CHANNELS.values().forEach(channel -> peers.listen(channel, (_, bytes) -> deliver(MessageCodec.decode(bytes))));
    }

    public Router router() {
        return router;
    }

    @Override
    public void send(int node, Message message) {
        if (node == peers.self()) {
            deliver(message);
            return;
        }
        String channel = Objects.requireNonNull(CHANNELS.get(message.lane()));
        ByteBuffer bytes = MessageCodec.encode(message);
        if (message instanceof Message.Ghosts) {
            peers.offer(node, channel, bytes);
        } else if (message.lane() == Lane.FORWARD && message instanceof Message.ToShard toShard && isNear(node)) {
            forwarder.forward(toShard.shard(), bytes.remaining(), () -> peers.send(node, channel, bytes));
        } else {
            peers.send(node, channel, bytes);
        }
    }

    /** Reports for another site would miss their beat. */
    private boolean isNear(int node) {
        return directory.siteOf(node).equals(directory.siteOf(peers.self()));
    }

    @Override
    public boolean hasRoomForReports(int node) {
        return node == peers.self() || peers.hasRoom(node, Lane.FORWARD);
    }

    private void deliver(Message message) {
        switch (message) {
            case Message.ToRouter reply -> router.receive(reply);
            case Message.ToShard toShard -> {
                if (toShard instanceof Message.Submit submit) {
                    clock.noteReports(submit.observations());
                    if (!clock.canJudge(submit.observations())) {
                        send(submit.replyNode(), submit.declined());
                        return;
                    }
                }
                boolean taken = shards.deliver(toShard);
                if (!taken && toShard instanceof Message.Submit submit) {
                    send(submit.replyNode(), submit.declined());
                }
            }
        }
    }
}
