package harborwatch.stream.commit;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import org.junit.jupiter.api.Test;

final class ShardCountersTest {
    @Test
    void aFewCountersAmongManyShardsTakeAFewBytes() {
        ShardCounters counters = ShardCounters.ZERO.raise(7, 300).raise(4_000, 5);
        var out = new ByteWriter();
        counters.write(out);

        assertThat(out.size()).isLessThan(10);
        assertThat(ShardCounters.read(new ByteReader(out.view()))).hasToString(counters.toString());
    }
}
