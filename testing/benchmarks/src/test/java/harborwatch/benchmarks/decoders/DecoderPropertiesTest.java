package harborwatch.benchmarks.decoders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import harborwatch.feeds.Format;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Skip;
import harborwatch.model.Degrees;
import harborwatch.model.Observations;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What holds for every decoder, on seeded recordings. */
@Timeout(120)
final class DecoderPropertiesTest {
    private static final double TOLERANCE_DEG = 2e-4;

    @ParameterizedTest
    @EnumSource
    void theFormatIsRecognisedAndEveryReportComesBackHoweverTheBytesArrive(Sample sample) throws IOException {
        var random = new SplittableRandom(1);
        List<Fix> fixes = Sample.fixes(5_000, 1);
        byte[] recording = sample.recording(fixes);
        var trickled = new Decoded();
        trickled.read(
                new ByteArrayInputStream(recording) {
                    @Override
                    public synchronized int read(byte[] into, int offset, int length) {
                        return super.read(into, offset, Math.min(length, 1 + random.nextInt(40)));
                    }
                },
                sample.format,
                DecodeOptions.NONE);
        Decoded whole = Decoded.of(recording, null, DecodeOptions.NONE);

        assertThat(Format.detect(recording, 4096)).isEqualTo(sample.format);
        assertThat(missing(sample, fixes, whole.rows)).isEmpty();
        assertThat(whole.skips.total(Skip.Cause.DAMAGED)).isZero();
        assertThat(trickled.rows.latE7).startsWith(Arrays.copyOf(whole.rows.latE7, whole.rows.size()));
    }

    /** A capture is left out: its records are found only by their lengths. */
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "PCAP")
    void aDamagedMessageCostsNoOther(Sample sample) throws IOException {
        for (int seed = 0; seed < 400; seed++) {
            var random = new SplittableRandom(seed);
            List<Fix> fixes = Sample.fixes(12, seed);
            var recording = new ByteArrayOutputStream();
            recording.writeBytes(sample.recording(fixes.subList(0, 5)));
            byte[] damaged = sample.encode(fixes.remove(5));
            // The last bytes stay, since without its line break a line takes the next one with it.
            damaged[random.nextInt(damaged.length - 2)] = (byte) random.nextInt(256);
            recording.writeBytes(damaged);
            fixes.subList(5, fixes.size()).forEach(fix -> recording.writeBytes(sample.encode(fix)));

            Decoded decoded = Decoded.of(recording.toByteArray(), sample.format, DecodeOptions.NONE);

            assertThat(missing(sample, fixes, decoded.rows)).as("seed %d", seed).isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource
    void noMutationCrashesOrGivesAnInvalidObservation(Sample sample) {
        byte[] sound = sample.recording(Sample.fixes(6, 2));
        for (int seed = 0; seed < 1_000; seed++) {
            var random = new SplittableRandom(seed);
            byte[] input = Arrays.copyOf(sound, 1 + random.nextInt(sound.length));
            for (int edits = random.nextInt(8); edits > 0; edits--) {
                int from = random.nextInt(input.length);
                int to = random.nextInt(input.length);
                System.arraycopy(
                        input, from, input, to, Math.min(random.nextInt(12), input.length - Math.max(from, to)));
                input[random.nextInt(input.length)] = (byte) random.nextInt(256);
            }
            Format named = seed % 4 == 0 ? null : sample.format;

            assertThatCode(() -> Fuzz.check(input, named)).as("seed %d", seed).doesNotThrowAnyException();
        }
    }

    /** The fixes that no row has the time and place of. Rows come in the order of the fixes, with few others between, but for
     * Mode S, whose first positions wait for later frames. */
    private static List<Fix> missing(Sample sample, List<Fix> fixes, Observations rows) {
        return IntStream.range(0, fixes.size())
                .filter(index -> IntStream.range(sample == Sample.MODE_S ? 0 : Math.max(0, index - 3), rows.size())
                        .noneMatch(row -> matches(fixes.get(index), rows, row)))
                .mapToObj(fixes::get)
                .toList();
    }

    private static boolean matches(Fix fix, Observations rows, int row) {
        return rows.time[row] == fix.timeMs()
                && Math.abs(Degrees.fromE7(rows.latE7[row]) - fix.lat()) < TOLERANCE_DEG
                && Math.abs(Degrees.fromE7(rows.lonE7[row]) - fix.lon()) < TOLERANCE_DEG;
    }
}
