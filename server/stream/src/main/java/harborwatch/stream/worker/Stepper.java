package harborwatch.stream.worker;

import harborwatch.model.ByteWriter;
import harborwatch.model.TableRow;
import harborwatch.model.TrackRows;
import harborwatch.model.UnknownFormatException;
import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.Transfer;
import harborwatch.stream.log.ReplicatedLog;
import harborwatch.stream.message.Message.Delivery;
import harborwatch.stream.message.Message.Receipt;
import harborwatch.stream.recovery.Rewrite;
import harborwatch.stream.shard.Pending;
import harborwatch.stream.shard.Salvage;
import harborwatch.stream.shard.ShardContext;
import harborwatch.stream.shard.ShardState;
import harborwatch.stream.shard.Slice;
import harborwatch.stream.transfer.TransferReceiver;
import harborwatch.stream.worker.Quarantine.Finding;
import harborwatch.stream.worker.Quarantine.Trial;
import harborwatch.tracking.Handoff;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a worker's steps, so that only a whole and valid record reaches the log. When one fails, all that it computed is
 * dropped, and its input is tried again without what the {@link Quarantine} takes out. What only a later release can read is no
 * fault of that kind: its {@link UnknownFormatException} goes to the caller, which stops the node before anything has changed.
 */
final class Stepper {
    private static final Logger log = LoggerFactory.getLogger(Stepper.class);

    private final int shard;
    private final ShardState state;
    private final ShardContext context;
    private final Supplier<Composer> composers;
    private final Quarantine quarantine;
    private final Deque<Rewrite> rewrites = new ArrayDeque<>();
    private final List<TableRow> withheld = new ArrayList<>();
    private TransferReceiver incoming;
    private Composer composer;
    private @Nullable StepInput failed;
    private List<Slice> retried = List.of();

    /** {@code composers} makes one from committed state. */
    Stepper(int shard, ShardState state, ShardContext context, Supplier<Composer> composers) {
        this.shard = shard;
        this.state = state;
        this.context = context;
        this.composers = () -> composers.get().withholding(withheld).afterAFailure();
        quarantine = new Quarantine(shard, context.evidence());
        incoming = new TransferReceiver(state.received);
        composer = composers.get();
    }

    Composer composer() {
        return composer;
    }

    TransferReceiver incoming() {
        return incoming;
    }

    /** These become the next records. Only before the first step. */
    void rewrite(List<Rewrite> records) {
        rewrites.addAll(records);
    }

    boolean hasRewrites() {
        return !rewrites.isEmpty();
    }

    boolean hasWork() {
        return failed != null
                || !retried.isEmpty()
                || !rewrites.isEmpty()
                || incoming.hasWork()
                || composer.wantsRecord();
    }

    /** Taken from the queue, and in no record yet. */
    List<Slice> held() {
        return retried;
    }

    /**
     * The log entry for {@code record}, or null if the step failed.
     *
     * @param earlierIds every id that was saved before this record
     */
    @Nullable
    ByteBuffer step(Pending record, long clusterTime, Supplier<List<Slice>> queue, List<IdSet> earlierIds) {
        if (failed != null) {
            Delivery poisoned = isolate(failed, record, clusterTime);
            failed = null;
            if (poisoned != null) {
                record.notices.add(new Receipt(
                        poisoned.fromShard(), shard, poisoned.transfer().number()));
                incoming.skip(poisoned);
                return salvage(record, clusterTime, poisoned, earlierIds);
            }
        }
        if (!rewrites.isEmpty()) {
            return takeRewrite(record, clusterTime);
        }
        List<Delivery> deliveries = record.takesTransfers ? incoming.takeTransfers() : List.of();
        StepInput input = quarantine.screen(
                new StepInput(incoming.takeGhosts(), deliveries, retried.isEmpty() ? queue.get() : retried),
                context.monotonicMs());
        try {
            ByteBuffer entry = composer.compose(record, clusterTime, input, earlierIds);
            if (entry.remaining() <= ReplicatedLog.MAX_ENTRY_BYTES) {
                for (int sender : incoming.takeOwedReceipts()) {
                    record.notices.add(
                            new Receipt(sender, shard, composer.received().get(sender)));
                }
                retried = List.of();
                return entry;
            }
            log.error("record-too-large shard={} bytes={}", shard, entry.remaining());
        } catch (UnknownFormatException later) {
            throw later;
        } catch (RuntimeException | StackOverflowError failure) {
            log.error("step-failed shard={}", shard, failure);
        }
        failed = input;
        retried = input.slices();
        composer = composers.get();
        return null;
    }

    private @Nullable ByteBuffer takeRewrite(Pending record, long clusterTime) {
        try {
            ByteBuffer entry = composer.compose(record, clusterTime, rewrites.element());
            if (entry.remaining() > ReplicatedLog.MAX_ENTRY_BYTES) {
                throw new IllegalStateException("a rewrite has " + entry.remaining() + " bytes");
            }
            rewrites.remove();
            return entry;
        } catch (RuntimeException failure) {
            if (failure instanceof UnknownFormatException || !withholdFaultyRows(record, clusterTime)) {
                throw failure;
            }
            return null;
        }
    }

    /** For a step that fails with no input. False if that is not for the tables' rows. It leaves a new composer. */
    private boolean withholdFaultyRows(Pending record, long clusterTime) {
        List<TableRow> rows =
                state.tables().stream().filter(row -> !withheld.contains(row)).toList();
        Predicate<BitSet> passes = kept ->
                trial(composers.get().withholding(without(rows, kept)), StepInput.of(List.of()), record, clusterTime)
                        == Trial.PASSED;
        List<TableRow> faulty = rows.isEmpty() || !passes.test(new BitSet())
                ? List.of()
                : without(rows, Sieve.soundOf(rows.size(), passes));
        if (!faulty.isEmpty()) {
            log.error("withholding-rows shard={} rows={} of={}", shard, faulty.size(), rows.size());
            context.evidence().keep("rows-" + shard, ByteWriter.bytesOf(out -> TableRow.write(out, faulty)));
            withheld.addAll(faulty);
        }
        composer = composers.get();
        return !faulty.isEmpty();
    }

    private static List<TableRow> without(List<TableRow> rows, BitSet places) {
        return IntStream.range(0, rows.size())
                .filter(row -> !places.get(row))
                .mapToObj(rows::get)
                .toList();
    }

    /** Returns the transfer to salvage, if any. Those that are left out come again, since they get no receipt. */
    private @Nullable Delivery isolate(StepInput input, Pending record, long clusterTime) {
        Finding finding = quarantine.isolate(
                input, tried -> trial(composers.get(), tried, record, clusterTime), context.monotonicMs());
        composer = composers.get();
        incoming = new TransferReceiver(state.received);
        if (finding == null) {
            if (withholdFaultyRows(record, clusterTime)) {
                return null;
            }
            TrackRows faulty = faultyTracks(record, clusterTime);
            log.error(
                    "ending-tracks shard={} tracks={} of={}",
                    shard,
                    faulty.size(),
                    state.tracks().size());
            var tracks = new ByteWriter();
            state.tracks().writeWhole(tracks);
            context.evidence()
                    .keep("tracks-" + shard, tracks.putBlob(state.sensorModels).toBytes());
            rewrites.addAll(composer.startWithout(faulty));
            return null;
        }
        retried = finding.sound().slices();
        finding.sound().deliveries().forEach(incoming::add);
        return finding.poisoned();
    }

    /** For a step that fails with no input. It leaves a new composer, as every trial must. */
    private TrackRows faultyTracks(Pending record, long clusterTime) {
        BitSet sound = Sieve.soundOf(state.tracks().size(), kept -> {
            Composer tried = composers.get().restoringOnly(Salvage.part(state.tracks(), kept::get));
            return trial(tried, StepInput.of(List.of()), record, clusterTime) == Trial.PASSED;
        });
        composer = composers.get();
        return Salvage.part(state.tracks(), row -> !sound.get(row));
    }

    /** The tracker gets all of a transfer that it can take. */
    private ByteBuffer salvage(Pending record, long clusterTime, Delivery poisoned, List<IdSet> earlierIds) {
        Cargo.Tracks cargo = readableTracks(poisoned);
        BitSet sound = cargo == null
                ? new BitSet()
                : Sieve.soundOf(
                        Salvage.items(cargo.handoff()),
                        kept -> trial(composers.get(), partOf(poisoned, cargo, kept), record, clusterTime)
                                == Trial.PASSED);
        if (cargo == null || sound.isEmpty()) {
            boolean isKept =
                    trial(record, scratch -> composers.get().salvage(scratch, clusterTime, poisoned, earlierIds, true))
                            == Trial.PASSED;
            composer = composers.get();
            return composer.salvage(record, clusterTime, poisoned, earlierIds, isKept);
        }
        composer = composers.get();
        Handoff faulty = Salvage.part(cargo.handoff(), item -> !sound.get(item));
        return composer.compose(record, clusterTime, partOf(poisoned, cargo, sound), earlierIds, faulty);
    }

    private static Cargo.@Nullable Tracks readableTracks(Delivery delivery) {
        try {
            return Cargo.decode(delivery.transfer().cargo()) instanceof Cargo.Tracks tracks
                            && Salvage.items(tracks.handoff()) > 0
                    ? tracks
                    : null;
        } catch (UnknownFormatException later) {
            throw later;
        } catch (RuntimeException _) {
            // The composer meets this again, and logs it.
            return null;
        }
    }

    private static StepInput partOf(Delivery delivery, Cargo.Tracks cargo, BitSet kept) {
        byte[] part = new Cargo.Tracks(Salvage.part(cargo.handoff(), kept::get), cargo.causes(), cargo.rows()).encode();
        Transfer whole = delivery.transfer();
        return StepInput.of(List.of(new Delivery(
                delivery.fromShard(), delivery.follows(), new Transfer(whole.toShard(), whole.number(), part))));
    }

    private Trial trial(Composer fresh, StepInput input, Pending record, long clusterTime) {
        return trial(record, scratch -> fresh.compose(scratch, clusterTime, input, List.of(state.savedIds())));
    }

    private static Trial trial(Pending record, Function<Pending, ByteBuffer> step) {
        try {
            ByteBuffer entry = step.apply(new Pending(record.previous, record.sequence));
            return entry.remaining() <= ReplicatedLog.MAX_ENTRY_BYTES ? Trial.PASSED : Trial.TOO_LARGE;
        } catch (UnknownFormatException later) {
            throw later;
        } catch (RuntimeException | StackOverflowError failure) {
            return Trial.THREW;
        }
    }
}
