package harborwatch.storage.raft;

import harborwatch.storage.disk.ReplicaFolder;
import harborwatch.storage.machine.Delivery;
import harborwatch.stream.log.VoteGate.LogEnd;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.jspecify.annotations.Nullable;

/** What Ratis calls for one log. */
final class RaftEvents extends BaseStateMachine {
    private final RaftMember member;
    private final ReplicaFolder folder;
    private final Delivery delivery;
    private final Commits commits;
    private long lastMembersTerm;

    RaftEvents(RaftMember member, ReplicaFolder folder, Delivery delivery, Commits commits) {
        this.member = member;
        this.folder = folder;
        this.delivery = delivery;
        this.commits = commits;
    }

    @Override
    public TermIndex getLastAppliedTermIndex() {
        LogEnd last = commits.handedOn();
        return TermIndex.valueOf(last.term(), last.index());
    }

    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
        LogEnd end = folder.checkpointEnd();
        return end.equals(LogEnd.EMPTY) ? null : new FileListSnapshotInfo(List.of(), end.term(), end.index());
    }

    /** Comes for every committed entry, since {@link RatisLog#get} shows Ratis none that it would apply. */
    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        try {
            commits.handOnIfLeft(index, member.entries());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted before entry " + index, e);
        }
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto members) {
        commits.handOn(LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(members)
                .build());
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
