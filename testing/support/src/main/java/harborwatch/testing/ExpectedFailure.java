package harborwatch.testing;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Judges a test that is marked as a {@link KnownBug}. */
final class ExpectedFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        judge(test, call.getExecutable().getAnnotation(KnownBug.class));
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(test, call, context);
    }

    static void judge(Invocation<Void> test, KnownBug bug) throws Throwable {
        try {
            test.proceed();
        } catch (AssertionError shown) {
            // Any other exception is a broken test, and not the bug.
            throw new TestAbortedException("known bug " + bug.value() + ": " + shown.getMessage(), shown);
        }
        throw new AssertionError("the known bug " + bug.value()
                + " no longer shows. If it is fixed, take the mark off, and update the journal and the README.");
    }
}
