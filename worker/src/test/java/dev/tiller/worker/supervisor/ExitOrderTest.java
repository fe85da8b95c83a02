package dev.tiller.worker.supervisor;

import static dev.tiller.worker.TestGateway.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ExitOrderTest {
  private final ExitOrder<String> order = new ExitOrder<>();
  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void stopProcesses() {
    order.close();
    processes.forEach(Process::destroyForcibly);
  }

  @Test
  void execByASecondThreadIsNoExit() throws Exception {
    Process survivor = exitAfterAnExecByASecondThread();

    waitUntil("the removal of the event", () -> order.hasExitedBefore("exiting", "survivor"));
    survivor.destroyForcibly().waitFor();
    assertThat(order.hasExitedBefore("survivor", "exiting")).isFalse();
  }

  @Test
  @ExpectedToFail("N429: an exec counts as an exit until the next poll of its event")
  void execByASecondThreadIsNoExitBeforeTheNextPoll() throws Exception {
    try (ExitEvent event = ExitEvent.openEvent(startProcess("cat").pid())) {
      assumeTrue(event != null, "the kernel refuses performance events");
    }
    // The polls need this monitor.
    synchronized (order) {
      exitAfterAnExecByASecondThread();

      assertThat(order.hasExitedBefore("exiting", "survivor")).isTrue();
    }
  }

  /** Returns the process "survivor", after whose exec the process "exiting" has exited. */
  private Process exitAfterAnExecByASecondThread() throws Exception {
    assumeTrue(startProcess("perl", "-Mthreads", "-e1").waitFor() == 0);
    String script = "<STDIN>; threads->create(sub { exec 'echo started; exec cat' })->join";
    Process survivor = startProcess("perl", "-Mthreads", "-e", script);
    Process exiting = startProcess("cat");
    order.addProcess("survivor", survivor.pid());
    order.addProcess("exiting", exiting.pid());
    survivor.getOutputStream().write('\n');
    survivor.getOutputStream().flush();
    assertThat(survivor.inputReader(UTF_8).readLine()).isEqualTo("started");

    exiting.destroyForcibly().waitFor();
    return survivor;
  }

  @Test
  void programReplacesItsRuntimeUnlessItHasExited() throws Exception {
    Process runtime = startProcess("cat");
    Process program = startProcess("cat");
    order.addProcess("container", runtime.pid());
    order.addProcess("container", program.pid());
    order.addProcess("container", 0);

    runtime.destroyForcibly().waitFor();
    assertThat(order.hasExitedBefore("container", "other")).isFalse();

    program.destroyForcibly().waitFor();
    assertThat(order.hasExitedBefore("container", "other")).isTrue();
  }

  private Process startProcess(String... command) throws IOException {
    processes.add(new ProcessBuilder(command).start());
    return processes.getLast();
  }
}
