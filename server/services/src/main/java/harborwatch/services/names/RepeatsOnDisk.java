package harborwatch.services.names;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.MoreExecutors;
import harborwatch.model.ByteWriter;
import harborwatch.services.Spool;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Keeps a node's {@link Repeats} past a restart: a file for each batch of news, and now and then one in place of them all. Thread-safe. */
final class RepeatsOnDisk {
    static final int MOST_FILES = 1_000;

    private final Repeats repeats;
    private final Spool spool;
    private final Executor disk = MoreExecutors.newSequentialExecutor(Thread::startVirtualThread);
    private final List<Long> files = new ArrayList<>();

    /** It blocks while it loads them. */
    RepeatsOnDisk(Repeats repeats, Spool spool) {
        this.repeats = repeats;
        this.spool = spool;
        spool.some(Integer.MAX_VALUE).forEach((id, row) -> {
            Optional.ofNullable(Longs.tryParse(id)).ifPresent(files::add);
            repeats.merge(ByteBuffer.wrap(Base64.getDecoder().decode(row)));
        });
        repeats.forgetNews();
    }

    CompletableFuture<Void> save() {
        return CompletableFuture.runAsync(this::write, disk);
    }

    private void write() {
        List<Long> replaced = files.size() < MOST_FILES ? List.of() : List.copyOf(files);
        repeats.takeNews(!replaced.isEmpty()).map(ByteWriter::toBytes).ifPresent(news -> {
            long next = files.stream().reduce(0L, Math::max) + 1;
            spool.put(Long.toString(next), Base64.getEncoder().encodeToString(news));
            replaced.forEach(file -> spool.remove(Long.toString(file)));
            files.subList(0, replaced.size()).clear();
            files.add(next);
        });
    }
}
