package harborwatch.services.incidents;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.history.Playback;
import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.model.Cells;
import harborwatch.model.Degrees;
import harborwatch.model.Thinning;
import harborwatch.services.fakes.FakeNode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ClosuresTest {
    private static final long NOW = 1_800_000_000_000L;

    private final FakeNode registry = new FakeNode();

    @Test
    void closedWaterIsFrozenInPlaybackThoughTheControllerHadNoRoomMeanwhile() {
        var closures = new Closures(registry);
        List<Integer> areas = List.of(Thinning.areaOf(Cells.leafAt(Degrees.toE7(39), Degrees.toE7(23))));
        registry.commit = CompletableFuture.failedFuture(new IllegalStateException("no room"));
        for (long time = NOW; time <= NOW + 60_000; time += Closures.REVIEW_EVERY_MS) {
            closures.review(List.of(List.of(), areas), time);
        }
        registry.commit = CompletableFuture.allOf();
        closures.review(List.of(List.of(), List.of()), NOW + 62_500);
        closures.review(List.of(List.of(), areas), NOW + 200_000);

        assertThat(frozenAt(23)).containsExactly(new Period(NOW - 2_500, NOW + 62_500));
        assertThat(frozenAt(24)).isEmpty();
    }

    private List<Period> frozenAt(double lon) {
        var empty = new Playback(
                Gaps.NONE.ofObservations(0),
                NOW,
                NOW,
                NOW + 100_000,
                List.of(),
                List.of(),
                Map.of(),
                Map.of(),
                Map.of(),
                Map.of(),
                Map.of());
        return Closures.markedIn(empty, Bbox.ofDegrees(lon, 39, lon, 39), registry)
                .frozen();
    }
}
