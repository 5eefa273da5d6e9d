package harborwatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.access.SignInEndpoints;
import harborwatch.model.Bbox;
import harborwatch.services.access.Confirmation;
import harborwatch.services.access.Grant;
import harborwatch.services.access.Role;
import harborwatch.services.access.Tokens;
import harborwatch.services.fakes.FakeNode;
import harborwatch.services.signin.Sessions;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

final class SignOutTest {
    @Test
    void neitherItNorItsRepeatIsFinalWhileAnotherNodeMayHonourTheSession() throws IOException {
        var node = new FakeNode();
        Tokens tokens = TestServer.tokensOf(node);
        String token = Tokens.mint();
        tokens.add(new Grant(
                        Tokens.hash(token),
                        "Ada",
                        Role.OFFICER,
                        List.of(),
                        1,
                        Grant.NEVER,
                        Bbox.WORLD,
                        List.of(),
                        true))
                .join();
        var endpoints =
                new SignInEndpoints(new Sessions(node, tokens, InstantSource.system()), _ -> CompletableFuture.allOf());
        try (var server = new TestServer(node, "127.0.0.1", TestServer.ROOMY, endpoints)) {
            IntSupplier signOut = () ->
                    server.send(server.request("/v1/session", token).DELETE()).statusCode();
            node.confirmation = new Confirmation(List.of(4, 5, 6), true);

            assertThat(signOut.getAsInt()).isEqualTo(503);
            assertThat(server.send(server.request("/v1/whoami", token)).statusCode())
                    .isEqualTo(401);
            assertThat(signOut.getAsInt()).isEqualTo(503);

            node.confirmation = Confirmation.BY_ALL;
            assertThat(signOut.getAsInt()).isEqualTo(401);
        }
    }
}
