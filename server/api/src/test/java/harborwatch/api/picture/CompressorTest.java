package harborwatch.api.picture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.junit.jupiter.api.Test;

class CompressorTest {
    private final Compressor compressor = new Compressor();

    @Test
    void threadsCountAsBusyThoughTheyRestBrieflyBetweenRounds() {
        long[] nowMs = {0};
        var spell = new BusySpell(1, () -> nowMs[0] * 1_000_000);
        for (int restMs : new int[] {50, 5, 50}) {
            for (int round = 0; round < 100; round++) {
                spell.count(1);
                nowMs[0] += 100 - restMs;
                spell.count(-1);
                nowMs[0] += restMs;
            }
            assertThat(spell.lastedMs() > 2_500).isEqualTo(restMs == 5);
        }
    }

    @Test
    void subscribersShareTheBlockOfACommit() {
        byte[] commit = "update\n".repeat(10_000).getBytes(UTF_8);

        var one = compressor.deflate(List.of(commit, "cursor 1\n".getBytes(UTF_8)));
        var other = compressor.deflate(List.of("cursor 2\n".getBytes(UTF_8), commit));

        assertThat(one.join().getFirst()).isSameAs(other.join().getLast());
    }

    @Test
    void piecesOfAnySizeComeOutWholeAndInOrder() throws DataFormatException {
        var random = new Random(1);
        var pieces = new ArrayList<byte[]>();
        for (int i = 0; i < 1_000; i++) {
            pieces.add(new byte[i % 300 == 299 ? 100_000 : random.nextInt(2) * random.nextInt(4_200)]);
            random.nextBytes(pieces.getLast());
        }
        byte[] plain = Bytes.concat(pieces.toArray(byte[][]::new));
        var inflated = new byte[plain.length];

        try (var inflater = new Inflater(true)) {
            inflater.setInput(Bytes.concat(compressor.deflate(pieces).join().toArray(byte[][]::new)));
            inflater.inflate(inflated);
        }

        assertThat(inflated).isEqualTo(plain);
    }
}
