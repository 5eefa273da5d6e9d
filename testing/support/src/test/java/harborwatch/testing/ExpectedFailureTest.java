package harborwatch.testing;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.InvocationInterceptor.Invocation;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
    @SuppressWarnings("NullAway") // Void has no other value.
    private static final Invocation<Void> PASSES = () -> null;

    interface Marks {
        @KnownBug("steady")
        void steady();

        @KnownBug(value = "rare", intermittent = true)
        void rare();
    }

    @Test
    void aFailedAssertionIsExpected() {
        assertThatThrownBy(() -> judge("steady", () -> {
                    throw new AssertionError("two tracks");
                }))
                .isInstanceOf(TestAbortedException.class)
                .hasMessageContaining("two tracks");
    }

    @Test
    void anyOtherExceptionStillFails() {
        assertThatThrownBy(() -> judge("steady", () -> {
                    throw new IllegalStateException();
                }))
                .isInstanceOf(IllegalStateException.class);
    }

    @Test
    void aPassFailsUnlessTheBugIsIntermittent() {
        assertThatThrownBy(() -> judge("steady", PASSES))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("no longer shows");
        assertThatCode(() -> judge("rare", PASSES)).doesNotThrowAnyException();
    }

    private static void judge(String mark, Invocation<Void> test) throws Throwable {
        ExpectedFailure.judge(test, Marks.class.getMethod(mark).getAnnotation(KnownBug.class));
    }
}
