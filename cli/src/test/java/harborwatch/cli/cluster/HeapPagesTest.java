package harborwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapPagesTest {
    private static final long HEAP_BYTES = 1792L << 20;

    @Test
    void theHeapIsToldFromReservedSpaceAndFromFiles() {
        List<String> others = List.of(
                "100000000-200000000 ---p 00000000 00:00 0 ",
                "200000000-300000000 rw-p 00000000 fe:01 77                       /data/large",
                "300000000-300400000 rw-p 00000000 00:00 0 ",
                "ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0          [vsyscall]");
        assertThat(HeapPages.heapAmong(others, HEAP_BYTES)).isEmpty();

        var all = new ArrayList<>(others);
        all.add("680000000-6f0000000 rw-p 00000000 00:00 0 ");
        assertThat(HeapPages.heapAmong(all, HEAP_BYTES)).contains(new HeapPages.Range(0x680000000L, 0x6f0000000L));
    }
}
