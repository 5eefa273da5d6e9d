package harborwatch.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TrackerStatesTest {
    private final Random random = new Random(84);

    @Test
    void statesSurviveAnyChangeOfATableAndOfItsCopiesAndLeaveTheirRecordAlone() {
        var rows = new TrackRows();
        var expected = new ArrayList<byte[]>();
        for (int round = 0; round < 200; round++) {
            var record = new ByteWriter();
            PackedRows.write(record, rows);
            byte[] asWritten = record.toBytes();
            rows = round % 3 == 0 ? rows : PackedRows.read(new ByteReader(record.view()));
            TrackRows copy = rows.copy();
            List<byte[]> copied = List.copyOf(expected);
            for (int left = random.nextInt(300); left > 0; left--) {
                change(rows, expected);
            }
            assertThat(statesOf(rows)).containsExactlyElementsOf(expected);
            assertThat(statesOf(copy)).containsExactlyElementsOf(copied);
            assertThat(record.toBytes()).isEqualTo(asWritten);
        }
    }

    @Test
    void statesThatGrowAndShrinkNeedNoNewArray() {
        var rows = new TrackRows();
        IntStream.range(0, 5_000).forEach(rows::add);
        ByteWriter[] states = IntStream.range(30, 300)
                .mapToObj(length -> new ByteWriter().putBytes(new byte[length], length))
                .toArray(ByteWriter[]::new);
        Runnable churn = () -> {
            for (int left = 200_000; left > 0; left--) {
                rows.setTrackerState(random.nextInt(rows.size()), states[random.nextInt(states.length)]);
            }
        };
        churn.run();
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        churn.run();
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(2_000_000);
    }

    private void change(TrackRows rows, List<byte[]> expected) {
        int row = random.nextInt(rows.size() + 20);
        if (row >= rows.size()) {
            rows.add(random.nextLong(1L << 40));
            expected.add(new byte[0]);
        } else if (random.nextInt(10) == 0) {
            rows.removeBySwap(row);
            expected.set(row, expected.getLast());
            expected.removeLast();
        } else {
            byte[] state = new byte[random.nextInt(random.nextInt(30) == 0 ? 3_000 : 60)];
            random.nextBytes(state);
            rows.setTrackerState(row, new ByteWriter().putBytes(state, state.length));
            expected.set(row, state);
        }
    }

    private static List<byte[]> statesOf(TrackRows rows) {
        byte[][] states = new byte[rows.size()][];
        Arrays.setAll(states, row -> rows.trackerState(row).getRest());
        return List.of(states);
    }
}
