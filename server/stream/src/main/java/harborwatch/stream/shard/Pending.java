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
public final class Pending {
    /** The rows of a slice that are not saved here, each with its answer. */
    public record Reply(Slice slice, IntList rows, IntList answers) {}

    /** A part of a backup, and who waits for its commit. */
    public record Restored(byte[] part, CompletableFuture<Void> committed) {}

    public final long previous;
    public final long sequence;
    public final IdSet savedIds = new IdSet();
    public final List<Transfer> transfers = new ArrayList<>();
    public final List<Arrival> arrivals = new ArrayList<>();
    public final List<Reply> replies = new ArrayList<>();
    public final List<Ask> asks = new ArrayList<>();
    /** One for each query of those, in order, once the record has had its step. */
    public final List<Finding> findings = new ArrayList<>();

    public final List<ToShard> notices = new ArrayList<>();
    public final List<ClaimQuery> claimQueries = new ArrayList<>();
    /** See {@code TransferSender.onAppend}. */
    public ShardCounters announced = ShardCounters.ZERO;

    public final List<RecallQuery> recallQueries = new ArrayList<>();
    public boolean takesTransfers = true;
    public Relays relays = Relays.NONE;

    /** The numbers of the forwarded reports that it takes, and by sender the last transfer that had any. */
    public final LongSet forwardedSeqs = new LongOpenHashSet(0);

    public ShardCounters forwardedIn = ShardCounters.ZERO;

    public Repair repair = Repair.NONE;

    @Nullable
    public Doubt doubt;

    /** See {@link harborwatch.stream.commit.Commit#electedAt}. */
    public long electedAt;

    public long cutAtMs;
    /** Just before the log got it. */
    public long appendedAtNanos;

    public boolean mayAdmit;
    public boolean overlaps;
    public boolean isOwnershipChecked;
    /** What can wait, or be left out, should. */
    public boolean meetsFullLinks;

    /** Reports are waiting for those links, so a move's bytes would be taken from theirs. */
    public boolean holdsMovesBack;

    /** Reports are waiting for the worker's time, which a move would free. */
    public boolean hurriesMoves;

    public ByteBuffer summaryPiece = ByteBuffer.allocate(0);

    @Nullable
    public Restored restored;

    public Pending(long previous, long sequence) {
        this.previous = previous;
        this.sequence = sequence;
    }

    public List<Query> queries() {
        return asks.stream().flatMap(ask -> ask.queries().stream()).toList();
    }

    public boolean restoresAnAlert() {
        return !asks.isEmpty() && queries().stream().anyMatch(query -> query.command() instanceof Restore);
    }
}
