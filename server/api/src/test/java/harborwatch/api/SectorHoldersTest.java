package harborwatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.alerts.SectorEndpoints;
import harborwatch.model.Bbox;
import harborwatch.services.access.Grant;
import harborwatch.services.access.Role;
import harborwatch.services.access.Tokens;
import harborwatch.services.fakes.FakeNode;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class SectorHoldersTest {
    private static final String OFFICER = Tokens.mint();

    private final FakeNode node = new FakeNode();
    private final Tokens tokens = TestServer.tokensOf(node);
    private final TestServer server = new TestServer(
            node, "127.0.0.1", TestServer.ROOMY, new SectorEndpoints(node, tokens, InstantSource.system()));
    private final Grant holder = sessionFor("North");

    SectorHoldersTest() throws IOException {}

    @BeforeEach
    void takeNorth() {
        tokens.add(holder).join();
        server.send(server.post("/v1/sectors/North", TestServer.ADMIN, "{\"corners\":[[0,0],[0,1],[1,1]]}"));
        server.send(server.post("/v1/sectors/North/holder", OFFICER, "{\"action\":\"take\"}"));
        assertThat(sectors()).contains("held", holder.id());
    }

    @AfterEach
    void stop() {
        server.close();
    }

    @Test
    void signingOutFreesTheSector() {
        tokens.endSession(holder.hash()).join();
        assertFree();
    }

    @Test
    void soDoesARevocation() {
        tokens.revoke(holder).join();
        assertFree();
    }

    @Test
    void soDoesExpiry() {
        tokens.replace(holder, holder.until(2)).join();
        assertFree();
    }

    @Test
    void soDoesLosingItsGroupButNotGainingAnother() {
        Grant both = sessionFor("North", "South");
        tokens.replace(holder, both).join();
        assertThat(sectors()).contains(holder.id());

        tokens.replace(both, sessionFor("South")).join();
        assertFree();
    }

    @Test
    void aTakeWithAConditionRelievesOnlyTheHolderThatItNames() {
        assertThat(takeIf("If-None-Match", "*")).isEqualTo(412);
        assertThat(takeIf("If-Match", "\"another\"")).isEqualTo(412);
        assertThat(sectors()).contains(holder.id());

        assertThat(takeIf("If-Match", '"' + holder.id() + '"')).isEqualTo(200);
        assertThat(takeIf("If-None-Match", "*")).as("sent again").isEqualTo(200);
        assertThat(sectors()).doesNotContain(holder.id());
    }

    @Test
    void aHolderWhoHasSignedOutBarsNoTake() {
        tokens.endSession(holder.hash()).join();
        assertThat(takeIf("If-None-Match", "*")).isEqualTo(200);
    }

    private int takeIf(String header, String value) {
        return server.send(server.post("/v1/sectors/North/holder", TestServer.ADMIN, "{\"action\":\"take\"}")
                        .header(header, value))
                .statusCode();
    }

    private void assertFree() {
        assertThat(sectors()).contains("North").doesNotContain("held");
    }

    private String sectors() {
        return server.send(server.request("/v1/sectors", TestServer.ADMIN)).body();
    }

    private static Grant sessionFor(String... sectors) {
        return new Grant(
                Tokens.hash(OFFICER),
                "relief",
                Role.OFFICER,
                List.of(),
                1,
                Grant.NEVER,
                Bbox.WORLD,
                List.of(sectors),
                true);
    }
}
