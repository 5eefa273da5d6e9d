package harborwatch.checker.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StoredObservationsTest {
    @Test
    void aSupervisorsCorrectionIsPassedOver() {
        byte[] page = """
                {"sensor":"correction:end","seq":1,"time":1799100903120,"lat":39.1,"lon":23.2,"track":"a1"}
                {"sensor":"radar","seq":7,"time":1799100903120,"lat":39.1,"lon":23.2,"track":"b2"}
                """.getBytes(UTF_8);

        assertThat(StoredObservations.parse(page, page.length).rows().size()).isEqualTo(1);
    }
}
