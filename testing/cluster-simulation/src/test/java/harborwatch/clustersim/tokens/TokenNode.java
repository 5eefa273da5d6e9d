package harborwatch.clustersim.tokens;

import harborwatch.control.state.ClusterState;
import harborwatch.control.state.StateCopy;
import harborwatch.model.Levels;
import harborwatch.node.gossip.Contact;
import harborwatch.node.gossip.ControllerLease;
import harborwatch.node.gossip.Gossip;
import harborwatch.node.gossip.MajorityLease;
import harborwatch.node.gossip.Witness;
import harborwatch.stream.cluster.ClusterLevel;
import harborwatch.stream.cluster.Lane;
import harborwatch.stream.cluster.Peers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** One run of the parts of a node that decide whether it trusts its tokens. It can be paused and killed. */
final class TokenNode implements Peers {
    final StateCopy copy;
    final Gossip gossip;
    final Contact contact;

    /** What it would leave in memory if it were killed. */
    OptionalLong mark;

    /** Until then it hears its peers, but cannot fetch their states. */
    long slowUntilMs;

    private final TokenSimulation world;
    private final int id;
    private final Map<String, Listener> listeners = new HashMap<>();
    private final Map<String, Responder> responders = new HashMap<>();
    private final List<Runnable> held = new ArrayList<>();
    private boolean paused;
    private boolean dead;

    TokenNode(TokenSimulation world, int id, ClusterState file, OptionalLong markFound) {
        this.world = world;
        this.id = id;
        mark = markFound;
        var witness = new Witness(markFound, version -> mark = OptionalLong.of(version));
        copy = new StateCopy(file, this, Runnable::run, witness::beforeVersion);
        Set<Integer> others = file.topology().members().keySet().stream()
                .filter(node -> node != id)
                .collect(Collectors.toSet());
        gossip = new Gossip(this, () -> others, copy, ClusterLevel.unsaved(Levels.OWN), world::nowMs, world::nowMs);
        contact = new Contact(
                gossip,
                copy,
                new ControllerLease(this, copy, witness, gossip.directory().level(), world::nowMs),
                new MajorityLease(this, copy, witness, gossip.directory().level(), world::nowMs),
                () -> world.ask(this, false),
                false,
                world::nowMs,
                ms -> task -> after(ms, task));
        after(world.random.nextLong(Gossip.BEAT_EVERY_MS), this::beat);
    }

    private void beat() {
        gossip.beat();
        contact.review();
        after(Gossip.BEAT_EVERY_MS, this::beat);
    }

    boolean isRunning() {
        return !dead && !paused;
    }

    boolean isDead() {
        return dead;
    }

    void kill() {
        dead = true;
    }

    void pause() {
        paused = true;
    }

    void resume() {
        paused = false;
        List<Runnable> due = List.copyOf(held);
        held.clear();
        due.forEach(this::run);
    }

    void run(Runnable task) {
        if (isRunning()) {
            task.run();
        } else if (!dead) {
            held.add(task);
        }
    }

    void after(long ms, Runnable task) {
        world.scheduler.after(ms, () -> run(task));
    }

    private void post(int to, Consumer<TokenNode> message) {
        TokenNode receiver = world.node(to);
        world.carry(id, to, () -> receiver.run(() -> message.accept(receiver)));
    }

    @Override
    public int self() {
        return id;
    }

    @Override
    public void send(int node, String channel, ByteBuffer message) {
        post(node, other -> Objects.requireNonNull(other.listeners.get(channel)).onMessage(id, message.slice()));
    }

    @Override
    public void listen(String channel, Listener listener) {
        listeners.put(channel, listener);
    }

    @Override
    public CompletableFuture<ByteBuffer> request(int node, String channel, ByteBuffer request, long timeoutMs) {
        var reply = new CompletableFuture<ByteBuffer>();
        after(timeoutMs, () -> {
            if (!reply.isDone()) {
                reply.completeExceptionally(new IOException("no answer"));
            }
        });
        if (Lane.of(channel) == Lane.HEARTBEAT || world.nowMs() >= slowUntilMs) {
            post(node, other -> {
                var _ = Objects.requireNonNull(other.responders.get(channel))
                        .onRequest(id, request.slice())
                        .thenAccept(bytes -> world.carry(node, id, () -> run(() -> reply.complete(bytes))));
            });
        }
        return reply;
    }

    @Override
    public void respond(String channel, Responder responder) {
        responders.put(channel, responder);
    }
}
