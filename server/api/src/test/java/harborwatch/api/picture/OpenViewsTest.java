package harborwatch.api.picture;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.model.Bbox;
import org.junit.jupiter.api.Test;

class OpenViewsTest {
    private static final Bbox PORT = Bbox.ofDegrees(23.1, 39.0, 23.3, 39.2);
    private static final Bbox SAME_COAST = Bbox.ofDegrees(25.1, 39.0, 25.3, 39.2);
    private static final Bbox OTHER_COAST = Bbox.ofDegrees(35.1, 39.0, 35.3, 39.2);

    private final OpenViews views = new OpenViews();

    @Test
    void aNodeDeclinesAnotherCoastOnlyIfAskedToAndWhileItHasViews() {
        views.add(PORT, true, true);
        views.add(SAME_COAST, true, true);
        assertThatThrownBy(() -> views.add(OTHER_COAST, true, true)).hasMessageContaining("if_near");

        views.remove(PORT);
        views.remove(SAME_COAST);
        views.add(OTHER_COAST, true, true);
        assertThatCode(() -> views.add(PORT, true, false)).doesNotThrowAnyException();
    }

    @Test
    void aFullNodeDeclinesOnlyIfAskedTo() {
        for (int view = 0; view < OpenViews.ROOM; view++) {
            views.add(PORT, true, true);
        }
        assertThatThrownBy(() -> views.add(PORT, true, true)).hasMessageContaining("if_room");
        assertThatCode(() -> views.add(PORT, false, false)).doesNotThrowAnyException();
    }
}
