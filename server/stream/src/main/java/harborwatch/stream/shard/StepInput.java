package harborwatch.stream.shard;

import harborwatch.stream.message.Message.Delivery;
import harborwatch.stream.message.Message.Ghosts;
import harborwatch.stream.shard.Backlog.Waiting;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** All that one step gives to the tracker. Its items count in this order: lists of ghosts, transfers, rows. */
record StepInput(List<Ghosts> ghosts, List<Delivery> deliveries, List<Waiting> batches) {
    int items() {
        return ghosts.size()
                + deliveries.size()
                + batches.stream().mapToInt(Waiting::rows).sum();
    }

    /** The first items alone. The other rows are shed, so that they are still answered. */
    StepInput first(int items) {
        int keptGhosts = Math.min(items, ghosts.size());
        int keptDeliveries = Math.min(items - keptGhosts, deliveries.size());
        int rowsLeft = items - keptGhosts - keptDeliveries;
        var cut = new ArrayList<Waiting>();
        for (Waiting batch : batches) {
            var shed = (BitSet) batch.shed().clone();
            shed.set(Math.clamp(rowsLeft, 0, batch.rows()), batch.rows());
            cut.add(new Waiting(batch.submit(), batch.arrivedAtMs(), shed, batch.poisonous()));
            rowsLeft -= batch.rows();
        }
        return new StepInput(ghosts.subList(0, keptGhosts), deliveries.subList(0, keptDeliveries), cut);
    }
}
