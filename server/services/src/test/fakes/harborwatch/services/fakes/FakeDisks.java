package harborwatch.services.fakes;

import harborwatch.control.registry.Registry;
import harborwatch.history.archive.ArchiveException;
import harborwatch.history.archive.ObjectStore;
import harborwatch.services.overflow.Overflow;
import harborwatch.stream.cluster.Peers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The nodes of an {@link Overflow}, with disks and links in memory. */
public final class FakeDisks {
    public final Set<Integer> down = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Machine> machines = new TreeMap<>();
    private final List<Overflow> overflows = new ArrayList<>();

    public FakeDisks(Registry registry, int nodes, long roomBytes) {
        var members = new Overflow.Members(machines::keySet, node -> !down.contains(node));
        for (int node = 1; node <= nodes; node++) {
            var machine = new Machine(node);
            machines.put(node, machine);
            overflows.add(new Overflow(registry, machine, machine, members, roomBytes));
        }
    }

    public static Overflow ofOneNode(Registry registry) {
        return new FakeDisks(registry, 1, Long.MAX_VALUE).on(1);
    }

    public Overflow on(int node) {
        return overflows.get(node - 1);
    }

    public Peers peersOf(int node) {
        return Objects.requireNonNull(machines.get(node));
    }

    public Map<String, byte[]> filesOf(int node) {
        return Objects.requireNonNull(machines.get(node)).files;
    }

    private final class Machine implements Peers, ObjectStore {
        final Map<String, byte[]> files = new ConcurrentHashMap<>();
        private final Map<String, Responder> responders = new HashMap<>();
        private final Map<String, Listener> listeners = new HashMap<>();
        private final int id;

        Machine(int id) {
            this.id = id;
        }

        @Override
        public int self() {
            return id;
        }

        @Override
        public void send(int node, String channel, ByteBuffer message) {
            Listener listener =
                    Objects.requireNonNull(machines.get(node)).listeners.get(channel);
            if (listener != null && !down.contains(node)) {
                listener.onMessage(id, message.slice());
            }
        }

        @Override
        public void listen(String channel, Listener listener) {
            listeners.put(channel, listener);
        }

        @Override
        public CompletableFuture<ByteBuffer> request(int node, String channel, ByteBuffer request, long timeoutMs) {
            Responder responder =
                    Objects.requireNonNull(machines.get(node)).responders.get(channel);
            return down.contains(node) || responder == null
                    ? CompletableFuture.failedFuture(new IOException("no link"))
                    : responder.onRequest(id, request.slice());
        }

        @Override
        public void respond(String channel, Responder responder) {
            responders.put(channel, responder);
        }

        @Override
        public boolean create(String name, byte[] content) {
            return files.putIfAbsent(name, content) == null;
        }

        @Override
        public byte[] read(String name) {
            return Optional.ofNullable(files.get(name)).orElseThrow(() -> ArchiveException.missing(name));
        }

        @Override
        public byte[] read(String name, long offset, int length) {
            throw new UnsupportedOperationException();
        }

        @Override
        public List<String> list(String prefix) {
            return List.copyOf(files.keySet());
        }

        @Override
        public void delete(String name) {
            files.remove(name);
        }
    }
}
