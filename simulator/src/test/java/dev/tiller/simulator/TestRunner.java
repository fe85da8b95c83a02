package dev.tiller.simulator;

import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.discovery.ClassNameFilter;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.EngineFilter;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/** The program behind bin/check-safeguards: runs test classes, and prints each test that fails. */
final class TestRunner implements TestExecutionListener {
  private int testCount;

  private TestRunner() {}

  /** Takes simple class names, separated by commas. Exits with 1 if they hold no test. */
  public static void main(String[] arguments) {
    var runner = new TestRunner();
    String pattern = ".*\\.(%s)".formatted(arguments[0].replace(',', '|'));
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(DiscoverySelectors.selectPackage("dev.tiller"))
                .filters(
                    ClassNameFilter.includeClassNamePatterns(pattern),
                    EngineFilter.includeEngines("junit-jupiter"))
                .build(),
            runner);
    System.exit(runner.testCount == 0 ? 1 : 0);
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    if (test.isTest() && test.getSource().orElse(null) instanceof MethodSource method) {
      testCount++;
      if (result.getStatus() == TestExecutionResult.Status.FAILED) {
        System.out.printf(
            "FAILED %s.%s%n", method.getJavaClass().getSimpleName(), method.getMethodName());
      }
    }
  }
}
