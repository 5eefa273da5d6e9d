package harborwatch.api.alerts;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.services.Json;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

final class SectorRowTest {
    @Test
    void aSectorThatIsDrawnAgainIsANewRowWithTheSameCorners() {
        JsonNode corners = Json.MAPPER.readTree("[[0,0],[0,1],[1,1]]");
        String first = SectorEndpoints.rowOf(corners);

        assertThat(SectorEndpoints.rowOf(corners)).isNotEqualTo(first);
        assertThat(Json.MAPPER.readTree(first)).isEqualTo(corners);
    }
}
