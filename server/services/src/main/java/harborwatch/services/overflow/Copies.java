package harborwatch.services.overflow;

import com.google.common.collect.Sets;
import harborwatch.history.archive.ArchiveException;
import harborwatch.history.archive.ObjectStore;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.cluster.Peers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of the {@link Overflow}: this node's, and the way to the others'. Thread-safe. Its calls block. */
final class Copies {
    private static final Logger LOG = LoggerFactory.getLogger(Copies.class);
    private static final String PUT = "overflow-put";
    private static final String GET = "overflow-get";
    private static final long TIMEOUT_MS = 30_000;

    /** As many as make an observation saved in the largest cluster. */
    private static final int ENOUGH = 3;

    private final ObjectStore disk;
    private final Peers peers;
    private final Overflow.Members members;

    /** The files as last listed, with the changes since. */
    private final Set<String> held = ConcurrentHashMap.newKeySet();

    Copies(ObjectStore disk, Peers peers, Overflow.Members members) {
        this.disk = disk;
        this.peers = peers;
        this.members = members;
        serve(PUT, (bundle, in) -> {
            keep(bundle, in.getBlob());
            return new byte[0];
        });
        serve(GET, (bundle, _) -> own(bundle).orElse(new byte[0]));
    }

    static int enoughOf(int nodes) {
        return Math.min(ENOUGH, nodes / 2 + 1);
    }

    /** Gives it to every node that is up, and throws unless enough have taken it. */
    void spread(Bundle bundle, byte[] content) {
        ByteBuffer request =
                new ByteWriter().putString(bundle.name()).putBlob(content).view();
        List<CompletableFuture<Boolean>> answers = members.up()
                .map(node -> peers.request(node, PUT, request, TIMEOUT_MS).handle((_, failure) -> failure == null))
                .toList();
        long taken = answers.stream().filter(CompletableFuture::join).count();
        if (taken < enoughOf(members.all().get().size())) {
            throw new CompletionException(new IOException("only " + taken + " nodes have taken " + bundle.name()));
        }
    }

    /** Empty only if every member says that it has no sound copy. */
    Optional<byte[]> find(Bundle bundle) {
        ByteBuffer request = new ByteWriter().putString(bundle.name()).view();
        CompletionException silence = null;
        for (int node : members.nearestFirst(peers.self())) {
            try {
                byte[] content = new ByteReader(
                                peers.request(node, GET, request, TIMEOUT_MS).join())
                        .getBlob();
                if (bundle.isMadeOf(content)) {
                    return Optional.of(content);
                }
            } catch (CompletionException e) {
                silence = new CompletionException(new IOException("node " + node + " may have " + bundle.name(), e));
            }
        }
        if (silence != null) {
            throw silence;
        }
        return Optional.empty();
    }

    /** Looks at the disk anew. */
    Set<String> names() {
        Set<String> before = Set.copyOf(held);
        Set<String> found = Set.copyOf(disk.list(""));
        held.removeAll(Sets.difference(before, found));
        held.addAll(found);
        return found;
    }

    /** It does not block. */
    Set<String> held() {
        return Collections.unmodifiableSet(held);
    }

    void keep(Bundle bundle, byte[] content) {
        if (own(bundle).isEmpty()) {
            var _ = disk.create(bundle.name(), content);
        }
        held.add(bundle.name());
    }

    void delete(String name) {
        disk.delete(name);
        held.remove(name);
    }

    /** A damaged file gives way to a sound copy, if there is one. */
    private Optional<byte[]> own(Bundle bundle) {
        byte[] content;
        try {
            content = disk.read(bundle.name());
        } catch (ArchiveException e) {
            if (e.isDamage()) {
                return Optional.empty();
            }
            throw e;
        }
        if (bundle.isMadeOf(content)) {
            return Optional.of(content);
        }
        LOG.warn("overflow-damaged file={}", bundle.name());
        var _ = disk.create("damaged/" + bundle.name(), content);
        delete(bundle.name());
        return Optional.empty();
    }

    private void serve(String channel, BiFunction<Bundle, ByteReader, byte[]> answer) {
        peers.respond(
                channel,
                (_, request) -> CompletableFuture.supplyAsync(
                        () -> {
                            var in = new ByteReader(request);
                            return new ByteWriter()
                                    .putBlob(answer.apply(Bundle.named(in.getString()), in))
                                    .view();
                        },
                        Thread::startVirtualThread));
    }
}
