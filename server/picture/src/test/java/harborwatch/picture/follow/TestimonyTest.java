package harborwatch.picture.follow;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class TestimonyTest {
    @Test
    void aWorkerIsBelievedOnlyIfNoFollowerCommitsBeforeIt() {
        var ofTheReleaseBefore =
                new ByteWriter().putBytes(Page.of(List.of(), 0).encode()).putVarint(7);

        assertThat(Testimony.decode(0, ofTheReleaseBefore.view()).ledEpoch()).isZero();
        assertThat(Testimony.decode(0, new Testimony(List.of(), 7).encode()).ledEpoch())
                .isEqualTo(7);
    }
}
