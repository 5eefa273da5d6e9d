package harborwatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.alerts.CallEndpoint;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class WaitingCallsTest {
    private static final String CALL = """
            {"calls":[{"sensor":"vhf","identity":"mmsi:240000123","emergency":"distress"}]}""";

    @Test
    void callsWaitOutATakeoverAndOneTooManyIsToBeSentAgain() throws Exception {
        var waiting = new Semaphore(0);
        var calls = new CallEndpoint(
                _ -> {
                    waiting.release();
                    return new CompletableFuture<>();
                },
                _ -> false,
                InstantSource.system());
        try (var server = new TestServer(TestServer.ROOMY, calls)) {
            for (int call = 0; call < 128; call++) {
                var _ = server.sendAsync(server.post("/v1/calls", TestServer.ADMIN, CALL));
                assertThat(waiting.tryAcquire(20, TimeUnit.SECONDS)).isTrue();
            }

            assertThat(server.send(server.post("/v1/calls", TestServer.ADMIN, CALL))
                            .statusCode())
                    .isEqualTo(503);
        }
    }
}
