package harborwatch.storage.raft;

import harborwatch.storage.disk.ReplicaFolder;
import harborwatch.storage.machine.Delivery;
import harborwatch.stream.log.LogReader;
import harborwatch.stream.log.VoteGate.LogEnd;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.jspecify.annotations.Nullable;

/** What Ratis calls for one log. It holds no state of the machine's: entries go straight on to its thread. */
final class RaftEvents extends BaseStateMachine {
    private final RaftMember member;
    private final ReplicaFolder folder;
    private final Delivery delivery;
    private final Pieces pieces = new Pieces();
    private long lastMembersTerm;

    RaftEvents(RaftMember member, ReplicaFolder folder, Delivery delivery) {
        this.member = member;
        this.folder = folder;
        this.delivery = delivery;
        LogEnd checkpoint = folder.checkpointEnd();
        setLastAppliedTermIndex(TermIndex.valueOf(checkpoint.term(), checkpoint.index()));
    }

    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
        LogEnd end = folder.checkpointEnd();
        return end.equals(LogEnd.EMPTY) ? null : new FileListSnapshotInfo(List.of(), end.term(), end.index());
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto piece = transaction.getLogEntry();
        member.beforeRevealing(new LogEnd(piece.getTerm(), piece.getIndex()));
        LogReader.Entry entry = pieces.add(piece);
        if (entry != null) {
            try {
                delivery.committed(entry);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IllegalStateException("interrupted before entry " + entry.index(), e);
            }
        }
        updateLastAppliedTermIndex(piece.getTerm(), piece.getIndex());
        return CompletableFuture.completedFuture(Message.EMPTY);
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto members) {
        LogEntryProto entry = LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(members)
                .build();
        member.beforeRevealing(new LogEnd(term, index));
        delivery.committedMembers(new LogEnd(term, index), entry.toByteArray(), pieces.awaitsMoreIn(term));
        lastMembersTerm = term;
    }

    /** Comes straight after the membership entry with which each leader begins its term. */
    @Override
    public void notifyLeaderReady() {
        long term = lastMembersTerm;
        delivery.leader(term, () -> member.leadership().leads(term));
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pending) {
        delivery.follower();
    }

    @Override
    public void notifyLeaderChanged(RaftGroupMemberId self, RaftPeerId leader) {
        member.onLeader(Ids.node(leader));
    }
}
