package harborwatch.storage.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

final class RatisFieldTest {
    @Test
    void thisRatisHasEveryFieldThatTheLogReachesInto() {
        assertThat(RatisField.values()).isNotEmpty();
    }

    @Test
    void aMissingFieldIsNamed() {
        assertThatThrownBy(() -> RatisField.find("impl.RaftServerImpl", "renamed"))
                .hasMessageContaining("no field impl.RaftServerImpl.renamed");
    }
}
