package harborwatch.stream.shard;

import harborwatch.model.alert.AlertCommand.Restore;
import harborwatch.model.alert.Finding;
import harborwatch.model.alert.Query;
import harborwatch.stream.commit.Arrival;
import harborwatch.stream.commit.Doubt;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.Relays;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.commit.Transfer;
import harborwatch.stream.message.Message.Ask;
import harborwatch.stream.message.Message.ClaimQuery;
import harborwatch.stream.message.Message.RecallQuery;
import harborwatch.stream.message.Message.ToShard;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A record that is not yet committed, and all that may be said only once it is. */
final class Pending {
    /** The rows of a slice that are not saved here, each with its answer. */
    record Reply(Slice slice, IntList rows, IntList answers) {}

    /** A part of a backup, and who waits for its commit. */
    record Restored(byte[] part, CompletableFuture<Void> committed) {}

    final long previous;
    final long sequence;
    final IdSet savedIds = new IdSet();
    final List<Transfer> transfers = new ArrayList<>();
    final List<Arrival> arrivals = new ArrayList<>();
    final List<Reply> replies = new ArrayList<>();
    final List<Ask> asks = new ArrayList<>();
    /** One for each query of those, in order, once the record has had its step. */
    final List<Finding> findings = new ArrayList<>();

    final List<ToShard> notices = new ArrayList<>();
    final List<ClaimQuery> claimQueries = new ArrayList<>();
    /** See {@link TransferSender#onAppend}. */
    ShardCounters announced = ShardCounters.ZERO;

    final List<RecallQuery> recallQueries = new ArrayList<>();
    boolean takesTransfers = true;
    Relays relays = Relays.NONE;

    /** The numbers of the forwarded reports that it takes, and by sender the last transfer that had any. */
    final LongSet forwardedSeqs = new LongOpenHashSet(0);

    ShardCounters forwardedIn = ShardCounters.ZERO;

    Repair repair = Repair.NONE;

    @Nullable
    Doubt doubt;

    long cutAtMs;
    /** Just before the log got it. */
    long appendedAtNanos;

    boolean mayAdmit;
    boolean overlaps;
    boolean isOwnershipChecked;
    /** What can wait, or be left out, should. */
    boolean meetsFullLinks;

    /** Reports are waiting for those links, so a move's bytes would be taken from theirs. */
    boolean holdsMovesBack;

    /** Reports are waiting for the worker's time, which a move would free. */
    boolean hurriesMoves;

    boolean releasesCells;

    ByteBuffer summaryPiece = ByteBuffer.allocate(0);

    @Nullable
    Restored restored;

    Pending(long previous, long sequence) {
        this.previous = previous;
        this.sequence = sequence;
    }

    List<Query> queries() {
        return asks.stream().flatMap(ask -> ask.queries().stream()).toList();
    }

    boolean restoresAnAlert() {
        return !asks.isEmpty() && queries().stream().anyMatch(query -> query.command() instanceof Restore);
    }
}
