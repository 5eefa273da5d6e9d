package harborwatch.api.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LaneTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"seq":1,"time":1799100900000}       | BACKLOG
            {"time" : 1799100900000.5}           | BACKLOG
            {"time":1799100909900}               | LIVE
            {"time":"2027-01-04T22:15:00Z"}      | LIVE
            {"time":-179910090000}               | LIVE
            {"time":179910                       | LIVE
            {"time"                              | LIVE
            {"seq":1799100900000}                | LIVE
            """)
    void aBodyIsLiveUnlessItsFirstTimeIsPlainlyOld(String beginning, Lane lane) {
        assertThat(Lane.byAge(beginning.getBytes(UTF_8), 1_799_100_910_000L)).isEqualTo(lane);
    }
}
