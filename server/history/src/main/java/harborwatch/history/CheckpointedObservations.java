package harborwatch.history;

import harborwatch.history.observations.ObservationStore;
import harborwatch.stream.log.ForgetfulStore;
import harborwatch.stream.log.LogMachine;
import java.nio.ByteBuffer;

/** Reads a shard's checkpoint without its store, for the observations that only the checkpoint holds. */
public final class CheckpointedObservations {
    private CheckpointedObservations() {}

    public static ObservationStore in(ByteBuffer checkpoint) {
        byte[] bytes = new byte[checkpoint.remaining()];
        checkpoint.duplicate().get(bytes);
        var history = new ShardHistory(0, new ForgetfulStore(), _ -> 0);
        history.around(new NoReplica(), _ -> {}).restore(bytes);
        return history.observations;
    }

    private static final class NoReplica implements LogMachine {
        @Override
        public void onCommitted(long index, long term, ByteBuffer entry) {}

        @Override
        public void onLeader(long term) {}

        @Override
        public void onFollower() {}

        @Override
        public long poll() {
            return Long.MAX_VALUE;
        }

        @Override
        public byte[] checkpoint() {
            return new byte[0];
        }

        @Override
        public void restore(byte[] checkpoint) {}
    }
}
