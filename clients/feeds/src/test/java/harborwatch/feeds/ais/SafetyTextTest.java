package harborwatch.feeds.ais;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import harborwatch.model.Emergency;
import harborwatch.testing.KnownBug;
import java.io.IOException;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

final class SafetyTextTest {
    @Test
    void onlyTheFormOfACallIsOneAndAllOtherTalkOfTroubleGoesToAPerson() throws IOException {
        var misread = new ArrayList<String>();
        String section = "";
        for (String line : Resources.readLines(Resources.getResource(getClass(), "safety-texts.txt"), UTF_8)) {
            if (line.startsWith("[")) {
                section = line;
            } else if (!section.isEmpty() && !sectionOf(SafetyText.read(line)).equals(section)) {
                misread.add(section + " " + line + " gave " + sectionOf(SafetyText.read(line)) + "\n");
            }
        }

        assertThat(section).isEqualTo("[nothing]");
        assertThat(misread).isEmpty();
    }

    @Test
    @KnownBug("call-in-unforeseen-words-unseen")
    void soDoesTroubleThatIsToldInOtherWords() {
        assertThat(SafetyText.read("RUDDER GONE IN SURF").needsJudging()).isTrue();
    }

    private static String sectionOf(SafetyText text) {
        if (text.signal() == null) {
            return text.needsJudging() ? "[judge]" : "[nothing]";
        }
        if (text.signal() == Emergency.NONE) {
            return text.needsJudging() ? "[cancel and judge]" : "[cancel]";
        }
        return "[call]";
    }
}
