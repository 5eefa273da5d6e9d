package harborwatch.cli.access;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

final class TokenCommandTest {
    @Test
    void anEmptiedTokenFileIsNamed(@TempDir Path folder) throws IOException {
        Path file = Files.createFile(folder.resolve("admin.token"));
        var err = new StringWriter();

        int status = Main.commandLine()
                .setErr(new PrintWriter(err))
                .execute("token", "list", "--url", "http://127.0.0.1:8401", "--token-file", file.toString());

        assertThat(status).isEqualTo(1);
        assertThat(err.toString()).contains(file + " is empty");
    }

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
