package harborwatch.node.hosting;

import com.google.common.collect.Maps;
import harborwatch.node.gossip.ClusterClock;
import harborwatch.node.gossip.Gossip;
import harborwatch.stream.cluster.Lane;
import harborwatch.stream.cluster.Peers;
import harborwatch.stream.gateway.Router;
import harborwatch.stream.message.Message;
import harborwatch.stream.message.MessageCodec;
import harborwatch.stream.message.Network;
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
    private final Router router;

    public StreamNetwork(Peers peers, HostedShards shards, Gossip gossip, LongSupplier nanoTime, long firstRequestId) {
        this.peers = peers;
        this.shards = shards;
        clock = gossip.clock();
        router = new Router(peers.self(), gossip.directory(), this, nanoTime, firstRequestId);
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
        if (message instanceof Message.Ghosts) {
            peers.offer(node, channel, MessageCodec.encode(message));
        } else {
            peers.send(node, channel, MessageCodec.encode(message));
        }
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
