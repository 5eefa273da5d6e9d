package harborwatch.cli.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

final class TokenCommandTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {}                                                  | 0 | ''
            {"unconfirmed_nodes":[],"may_still_work":false}     | 0 | ''
            {"unconfirmed_nodes":[3],"may_still_work":false}    | 0 | Not confirmed by node 3. Such a node is down .*
            {"unconfirmed_nodes":[3,4],"may_still_work":true}   | 3 | Not confirmed by node 3, node 4. .* MAY STILL WORK .*
            """)
    void revokingFailsOnlyIfTheTokenMayStillWork(String reply, int status, String message) {
        var err = new StringWriter();

        assertThat(TokenCommand.reportUnconfirmed(JsonMapper.shared().readTree(reply), new PrintWriter(err)))
                .isEqualTo(status);
        assertThat(err.toString().strip()).matches(message);
    }
}
