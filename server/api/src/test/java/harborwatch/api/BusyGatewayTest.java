package harborwatch.api;

import static harborwatch.api.TestServer.ADMIN;
import static harborwatch.api.TestServer.line;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.http.Limits;
import harborwatch.model.Observations;
import harborwatch.model.Thinning;
import harborwatch.testing.KnownBug;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A node with no memory to spare reads no body whole, and so cannot tell a repeat of a saved report from a new one. */
@Timeout(60)
class BusyGatewayTest {
    private static final String PATH = "/v1/observations";
    private static final String DISTRESS = line("r", 2).replace("}", ",\"emergency\":\"sart\"}");

    @AutoClose
    private final TestServer server = new TestServer(new Limits(100, 100, 3, 1, 1 << 20));

    BusyGatewayTest() throws IOException {}

    @Test
    @KnownBug("b2-repeat-refused-as-overload")
    void whatMayBeARepeatIsNotRefusedUnread() {
        assertThat(server.send(post(line("r", 1))).statusCode()).isNotEqualTo(429);
    }

    @Test
    void aRefusalSpeaksOnlyOfThisAttempt() {
        assertThat(server.send(post(line("r", 1))).body()).contains("this attempt saved nothing");
    }

    @Test
    void distressIsSavedThoughTheLinesBesideItAreRefused() {
        HttpResponse<String> reply = server.send(post(line("r", 1) + DISTRESS + line("r", 3)));

        assertThat(reply.body()).startsWith("{\"saved\":1,\"refused\":[{\"line\":1,\"reason\":\"overload\"");
        Observations saved = server.submitted.remove();
        assertThat(saved.size()).isEqualTo(1);
        assertThat(saved.seq[0]).isEqualTo(2);
    }

    @Test
    void distressAloneIsConfirmed() {
        assertThat(server.send(post(DISTRESS)).body()).isEqualTo("{\"saved\":1,\"refused\":[]}");
    }

    @Test
    @KnownBug("b2-java-client-refuses-a-repeat")
    void whatMayBeARepeatIsNotRefusedToTheJavaClientEither() {
        assertThat(server.send(post(line("r", 1)).header(Thinning.HEADER, "?")).statusCode())
                .isNotEqualTo(429);
    }

    private HttpRequest.Builder post(String body) {
        return server.post(PATH, ADMIN, body);
    }
}
