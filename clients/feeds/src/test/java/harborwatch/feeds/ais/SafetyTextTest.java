package harborwatch.feeds.ais;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import harborwatch.model.Emergency;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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
    void soDoesTroubleThatIsToldInOtherWords() {
        assertThat(List.of(
                        "RUDDER GONE IN SURF",
                        "KEEL OFF",
                        "SKIPPER NOT WAKING UP",
                        "WIJ ZINKEN",
                        "112 PLEASE COME",
                        "5530N 00412E",
                        "BOUND FOR HELP"))
                .allMatch(text -> SafetyText.read(text).needsJudging());
    }

    @Test
    void aPleaWithNoWordsIsNotRoutine() {
        assertThat(List.of("112", "911 PLEASE", "PLEASE PLEASE", "39 06 23 12", "999 AT BUOY 4"))
                .allMatch(text -> SafetyText.read(text).needsJudging());
        assertThat(SafetyText.read("... --- ...").signal()).isEqualTo(Emergency.DISTRESS);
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
