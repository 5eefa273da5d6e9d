package harborwatch.storage.raft;

import harborwatch.storage.disk.DiskRoom;
import harborwatch.storage.gate.LocalVoteGate;
import harborwatch.storage.link.Link;
import harborwatch.stream.log.VoteGate.LogEnd;
import harborwatch.stream.log.VoteGate.Progress;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.util.LifeCycle;

/** What a replica does with a leader's appends. They run on the link's thread, which writes the entries itself. */
final class Following {
    private static final Duration LONGEST_WAIT_FOR_DISK = Duration.ofSeconds(5);

    private final RaftMember member;
    private final RaftMember.Owner owner;
    private final LocalVoteGate gate;
    private final DiskRoom room;
    private final RaftServer.Division division;
    private final FileLog log;
    private final Takeover takeover;

    Following(
            RaftMember member,
            RaftMember.Parts parts,
            RaftMember.Owner owner,
            RaftServer.Division division,
            FileLog log,
            Takeover takeover) {
        this.member = member;
        this.owner = owner;
        gate = parts.gate();
        room = parts.room();
        this.division = division;
        this.log = log;
        this.takeover = takeover;
    }

    /** The usual case, which Ratis does not see. Returns the room on the disk, or {@link Extension#DECLINED}. */
    int extend(Extension request, Link link) throws IOException {
        boolean accepted = false;
        takeover.beginAppend();
        try {
            CompletableFuture<?> stored;
            // Ratis holds the division's monitor whenever it changes its role or its term.
            synchronized (member.appendOrVote) {
                synchronized (division) {
                    if (!isInStep(request)) {
                        return Extension.DECLINED;
                    }
                    accepted = true;
                    stored = log.store(request.entries());
                }
            }
            awaitDisk(stored, link);
            confirm(request.term(), request.end());
            log.commit(Math.min(request.commit(), request.end().index()));
            return room.level().ordinal();
        } finally {
            takeover.endAppend(link, accepted);
        }
    }

    private boolean isInStep(Extension request) {
        DivisionInfo info = division.getInfo();
        LogEnd last = log.last();
        return info.getLifeCycleState() == LifeCycle.State.RUNNING
                && info.isFollower()
                && info.getCurrentTerm() == request.term()
                && info.getLeaderId() != null
                && last != null
                && last.term() == request.term()
                && last.index() >= request.previousIndex();
    }

    /** Every other case. */
    AppendEntriesReplyProto append(AppendEntriesRequestProto request, long leastIndex, Link link) throws IOException {
        for (LogEntryProto entry : request.getEntriesList()) {
            if (entry.hasConfigurationEntry()
                    && !gate.mayRunWith(Ids.voters(entry), member.entries().end())) {
                owner.onTooFarBehind(entry.getIndex() + 1);
                throw new IOException("log " + member.group() + " needs a checkpoint from after it had one member");
            }
        }
        takeover.beginAppend();
        try {
            if (division.getInfo().isCandidate() && request.getLeaderTerm() >= member.term()) {
                member.abandonVotes();
            }
            CompletableFuture<AppendEntriesReplyProto> stored;
            synchronized (member.appendOrVote) {
                stored = ((RaftServerAsynchronousProtocol) division).appendEntriesAsync(request);
            }
            AppendEntriesReplyProto reply = awaitDisk(stored, link);
            confirm(reply.getTerm(), reply.getResult() == AppendResult.SUCCESS ? lastOf(request) : LogEnd.EMPTY);
            if (reply.getResult() != AppendResult.NOT_LEADER && log.commitIndex() < leastIndex) {
                owner.onTooFarBehind(leastIndex);
            }
            return Sender.withRoom(reply, room.level());
        } finally {
            takeover.endAppend(link, request.getLeaderTerm() >= member.term());
        }
    }

    private <T> T awaitDisk(CompletableFuture<T> stored, Link link) throws IOException {
        if (!stored.isDone()) {
            link.keepCallerWaiting(LONGEST_WAIT_FOR_DISK);
            log.flush();
        }
        try {
            return stored.get(LONGEST_WAIT_FOR_DISK.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException e) {
            throw new IOException("the entries are not yet on disk", e);
        } catch (ExecutionException | InterruptedException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private void confirm(long term, LogEnd matched) throws IOException {
        // A request without entries can name one that still waits for the disk.
        if (!log.isDurable(matched)) {
            throw new IOException("entry " + matched.index() + " is not yet on disk");
        }
        member.promise(new Progress(term, matched));
    }

    private static LogEnd lastOf(AppendEntriesRequestProto request) {
        if (request.getEntriesCount() == 0) {
            return RaftMember.end(request.getPreviousLog());
        }
        LogEntryProto last = request.getEntriesList().getLast();
        return new LogEnd(last.getTerm(), last.getIndex());
    }
}
