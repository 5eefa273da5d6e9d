package harborwatch.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TypedIdentityTest {
    @ParameterizedTest
    @CsvSource({
        "MMSI:972000123,mmsi:972000123",
        "' mmsi: 240 000 123 ',mmsi:240000123",
        "240000123,mmsi:240000123",
        "icao:4CA7B3,icao:4ca7b3",
        "ICAO:~4CA7B3,icao:~4ca7b3",
        "UAS:Sn1,uas:Sn1",
        "'uas: Sn1 ',uas:Sn1",
        "cot:MMSI:1,cot:MMSI:1",
        "mmsi:123,mmsi:123",
        "Boat 7,Boat 7",
        "Blue Boat,Blue Boat",
        "' ',' '"
    })
    void aReportHasItsIdentityInOneForm(String sent, String form) {
        byte[] line = "{\"sensor\":\"a\",\"seq\":1,\"time\":1,\"lat\":0,\"lon\":0,\"identity\":\"%s\"}"
                .formatted(sent)
                .getBytes(UTF_8);
        var rows = new Observations();
        new ObservationReader().read(line, 0, line.length, rows);

        assertThat(rows.identity[0]).isEqualTo(Identity.keyOf(form));
        assertThat(Identity.text(rows.identity[0], rows.identityText[0])).isEqualTo(form);
        assertThat(TypedIdentity.spellings(sent)).startsWith(form).contains(sent);
    }
}
