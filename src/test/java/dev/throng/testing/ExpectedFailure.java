package dev.throng.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/**
 * Marks a test of an entry of docs/known-issues.md. The test runs, and is reported as skipped if it fails for the stated
 * reason. It fails the build if it passes, or if it fails for another reason. Every module's tests can use it.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.Interceptor.class)
public @interface ExpectedFailure {
    /** Text that the failure's message must contain. */
    String value();

    final class Interceptor implements InvocationInterceptor {
        @Override
        public void interceptTestMethod(
                Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
                throws Throwable {
            String expectedText =
                    method.getExecutable().getAnnotation(ExpectedFailure.class).value();
            try {
                invocation.proceed();
            } catch (Throwable failure) {
                if (failure.toString().contains(expectedText)) {
                    throw new TestAbortedException("known issue: " + expectedText, failure);
                }
                throw failure;
            }
            throw new AssertionError("the test passed: remove @ExpectedFailure and its entry in docs/known-issues.md");
        }

        @Override
        public void interceptTestTemplateMethod(
                Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
                throws Throwable {
            interceptTestMethod(invocation, method, context);
        }
    }
}
