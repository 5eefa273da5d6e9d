package harborwatch.control.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SourcesTest {
    private final Sources sources = new Sources();

    @Test
    void aSilentSourceHoldsUpAnotherForTwoHeartbeatsAndNotAllAreAskedAtOnce() {
        assertThat(sources.takeOffer(2)).isTrue();

        assertThat(Stream.of(1, 3, 2, 1, 3, 2, 1, 3, 2).map(sources::takeOffer))
                .containsExactly(false, false, false, false, false, false, true, false, false);

        sources.release(1);
        sources.release(2);
        assertThat(sources.takeOffer(3)).isTrue();
    }
}
