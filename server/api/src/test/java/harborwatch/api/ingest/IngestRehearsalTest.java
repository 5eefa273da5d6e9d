package harborwatch.api.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class IngestRehearsalTest {
    private final Vertx vertx = Vertx.vertx();

    @AfterEach
    void stop() {
        vertx.close().await();
    }

    @Test
    void enoughRequestsGetTheirVerdictsToBeCompiledAndNoPortStaysOpen() {
        assertThat(IngestRehearsal.run(vertx, () -> false)).isGreaterThan(1_000);
        assertThat(vertx.deploymentIDs()).isEmpty();
    }
}
