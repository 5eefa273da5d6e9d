package harborwatch.testing;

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
    }

    @Test
    void aFailedAssertionIsExpected() {
        assertThatThrownBy(() -> judge(() -> {
                    throw new AssertionError("two tracks");
                }))
                .isInstanceOf(TestAbortedException.class)
                .hasMessageContaining("two tracks");
    }

    @Test
    void anyOtherExceptionStillFails() {
        assertThatThrownBy(() -> judge(() -> {
                    throw new IllegalStateException();
                }))
                .isInstanceOf(IllegalStateException.class);
    }

    @Test
    void aPassFails() {
        assertThatThrownBy(() -> judge(PASSES))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("no longer shows");
    }

    private static void judge(Invocation<Void> test) throws Throwable {
        ExpectedFailure.judge(test, Marks.class.getMethod("steady").getAnnotation(KnownBug.class));
    }
}
