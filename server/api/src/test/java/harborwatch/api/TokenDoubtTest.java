package harborwatch.api;

import static harborwatch.api.TestServer.ADMIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterators;
import harborwatch.api.http.Access;
import harborwatch.api.http.Replies;
import harborwatch.control.registry.Tables;
import harborwatch.services.fakes.FakeNode;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** What a node answers while its list of tokens may be old. */
@Timeout(60)
final class TokenDoubtTest {
    private volatile Runnable beforeSecondPart = () -> {};

    @AutoClose
    private final TestServer server = new TestServer(
            TestServer.ROOMY,
            routes -> routes.get("/v1/long", Access.READ, request -> Replies.inParts(request, "text/plain", parts())));

    private final FakeNode node = server.node;
    private final JsonNode issued = server.issue("{\"name\":\"n\",\"role\":\"admin\"}");
    private final String token = issued.path("token").asString();

    TokenDoubtTest() throws IOException {}

    @Test
    void aTokenThatWasRevokedBeforeARestartNeverWorksAfterIt() {
        Map<String, String> old = node.table(Tables.TOKENS);
        assertThat(revoke()).isEqualTo(200);
        fallBackTo(old);
        node.unconfirmed = true;

        node.unanswered = true;
        assertThat(writeReadIssue(token)).containsOnly(503);
        assertThat(get("/metrics", ADMIN)).isEqualTo(200);
        node.unanswered = false;
        assertThat(writeReadIssue(token)).containsOnly(401);
        assertThat(server.submitted).isEmpty();
    }

    @Test
    void aTokenThatIsTooNewForThisNodeNeverGets401() {
        fallBackTo(Map.of());

        node.cutOff = true;
        assertThat(writeReadIssue(token)).containsOnly(503);
        assertThat(get("/v1/whoami", token)).isEqualTo(503);
        // As in the time that it takes to notice a cut.
        node.cutOff = false;
        node.unanswered = true;
        assertThat(writeReadIssue(token)).containsOnly(503);
        node.unanswered = false;
        assertThat(get("/v1/whoami", token)).isEqualTo(200);
    }

    @Test
    void aRevocationCanBeRepeatedAndANodeThatKnowsOfItIsSureEvenAlone() {
        assertThat(List.of(revoke(), revoke())).containsOnly(200);

        node.cutOff = true;
        assertThat(writeReadIssue(token)).containsOnly(401);
    }

    @Test
    void aLongReplyWaitsOutADoubtAndIsWhole() {
        beforeSecondPart = () -> node.doubtedLooks.set(3);

        assertThat(server.send(server.request("/v1/long", token)).body()).isEqualTo("abc");
    }

    @Test
    void butNotIfItsTokenWasRevokedMeanwhile() {
        Map<String, String> beforeRevocation = node.table(Tables.TOKENS);
        assertThat(revoke()).isEqualTo(200);
        Map<String, String> revoked = node.table(Tables.TOKENS);
        node.tables.put(Tables.TOKENS, beforeRevocation);
        beforeSecondPart = () -> {
            node.doubtedLooks.set(3);
            node.tables.put(Tables.TOKENS, revoked);
        };

        assertThatThrownBy(() -> server.send(server.request("/v1/long", token))).hasCauseInstanceOf(IOException.class);
    }

    private Iterator<byte[]> parts() {
        return Iterators.transform(List.of("a", "b", "c").iterator(), part -> {
            if (part.equals("b")) {
                beforeSecondPart.run();
            }
            return part.getBytes(UTF_8);
        });
    }

    private void fallBackTo(Map<String, String> old) {
        node.unheard.put(Tables.TOKENS, node.table(Tables.TOKENS));
        node.tables.put(Tables.TOKENS, old);
    }

    private List<Integer> writeReadIssue(String bearer) {
        return List.of(
                server.send(server.post("/v1/observations", bearer, TestServer.line("r", 1)))
                        .statusCode(),
                get("/v1/tokens", bearer),
                server.send(server.post("/v1/tokens", bearer, "{\"name\":\"heir\",\"role\":\"admin\"}"))
                        .statusCode());
    }

    private int get(String path, String bearer) {
        return server.send(server.request(path, bearer)).statusCode();
    }

    private int revoke() {
        return server.send(server.request("/v1/tokens/" + issued.path("id").asString(), ADMIN)
                        .DELETE())
                .statusCode();
    }
}
