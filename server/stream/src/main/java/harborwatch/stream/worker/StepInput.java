package harborwatch.stream.worker;

import harborwatch.model.Verdict;
import harborwatch.stream.message.Message.Delivery;
import harborwatch.stream.message.Message.Ghosts;
import harborwatch.stream.shard.Slice;
import java.util.ArrayList;
import java.util.List;

/** All that one step gives to the tracker. Its items count in this order: lists of ghosts, transfers, rows. */
record StepInput(List<Ghosts> ghosts, List<Delivery> deliveries, List<Slice> slices) {
    static StepInput of(List<Delivery> deliveries) {
        return new StepInput(List.of(), deliveries, List.of());
    }

    int items() {
        return ghosts.size()
                + deliveries.size()
                + slices.stream().mapToInt(Slice::rows).sum();
    }

    /** The first items alone. The other rows are shed, so that they are still answered. */
    StepInput first(int items) {
        int keptGhosts = Math.min(items, ghosts.size());
        int keptDeliveries = Math.min(items - keptGhosts, deliveries.size());
        int rowsLeft = items - keptGhosts - keptDeliveries;
        return new StepInput(
                ghosts.subList(0, keptGhosts),
                deliveries.subList(0, keptDeliveries),
                refusing(rowsLeft, Integer.MAX_VALUE, Verdict.OVERLOAD));
    }

    /** The slices, with the rows {@code [first, end)} of them all refused if they would have been admitted. */
    List<Slice> refusing(int first, int end, Verdict verdict) {
        var cut = new ArrayList<Slice>();
        long passed = 0;
        for (Slice slice : slices) {
            slice.refuse(
                    slice.from() + Math.clamp(first - passed, 0, slice.rows()),
                    slice.from() + Math.clamp(end - passed, 0, slice.rows()),
                    verdict,
                    cut);
            passed += slice.rows();
        }
        return cut;
    }
}
