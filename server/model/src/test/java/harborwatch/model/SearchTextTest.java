package harborwatch.model;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.SearchText.Match;
import harborwatch.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SearchTextTest {
    @ParameterizedTest
    @ValueSource(strings = {"MMSI 240000327", "240 000 327", "mmsi: 240\u00a0000  327", "MMSI240000327", " 240000327"})
    void anMmsiIsReadAsPeopleWriteIt(String typed) {
        assertThat(new SearchText(typed).asIdentities()).contains("mmsi:240000327");
    }

    @Test
    @KnownBug("search-heeds-punctuation")
    void aNameIsFoundWithoutItsPunctuation() {
        assertThat(new SearchText("st maria").match(new Name("mmsi:240000327", "ST. MARÍA-2", null)))
                .isNotEqualTo(Match.NONE);
    }

    @ParameterizedTest
    @CsvSource({
        "αγιος νικολαος, Άγιος Νικόλαος, WHOLE",
        "Άγιος, ΑΓΙΟΣ ΝΙΚΟΛΑΟΣ, PREFIX",
        "blue  star, BLUE STAR 2, PREFIX",
        "star 2, BLUE STAR  2, PART",
        "12 3, PILOT 12 3, PART",
        "\u0301, ARGO, NONE"
    })
    void namesMatchWhateverTheirAccentsAndSpaces(String typed, String name, Match match) {
        assertThat(new SearchText(typed).match(new Name("mmsi:240000327", name, null)))
                .isEqualTo(match);
    }
}
