package dev.tiller.worker;

import static dev.tiller.worker.TestGateway.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.Variable;
import dev.tiller.worker.exec.ExecDriver;
import dev.tiller.worker.supervisor.WorkerDirectory;
import dev.tiller.worker.supervisor.process.Linux;
import dev.tiller.worker.supervisor.process.TaskCgroup;
import dev.tiller.worker.wire.CgroupSettings;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;

/** A worker in its own process, with its own {@link TestGateway}. */
final class TestWorker implements AutoCloseable {
  enum User {
    ROOT,
    ORDINARY
  }

  private static final String NOBODY_ID = "65534";

  TestGateway gateway;
  Path dataDirectory;
  final Path tokenFile;
  final Map<String, String> agentEnvironment = new HashMap<>();
  final List<String> agentWrapper = new ArrayList<>();
  String agentJava = getJava();
  private final Path agentLog;
  private final List<String> commandPrefix;
  private String classPath;
  private final List<ProcessHandle> supervisorRoots = new ArrayList<>();
  private final CgroupSettings cgroups;
  private Process agent;

  /** Skips the test if this machine does not let {@code user} create the namespaces. */
  TestWorker(User user, Path directory, boolean stopTasksOnExit) throws Exception {
    this(user, directory, stopTasksOnExit, Map.of());
  }

  TestWorker(User user, Path directory, boolean stopTasksOnExit, Map<String, String> environment)
      throws Exception {
    this(user, directory, stopTasksOnExit, environment, directory.resolve("agent.log"));
  }

  TestWorker(User user, Path directory, Path agentLog) throws Exception {
    this(user, directory, false, Map.of(), agentLog);
  }

  private TestWorker(
      User user,
      Path directory,
      boolean stopTasksOnExit,
      Map<String, String> environment,
      Path agentLog)
      throws Exception {
    this.agentLog = agentLog;
    agentEnvironment.putAll(environment);
    assumeTrue(user == User.ORDINARY || Linux.isRoot(), "the tests do not run as root");
    boolean dropsRoot = user == User.ORDINARY && Linux.isRoot();
    commandPrefix =
        dropsRoot
            ? List.of("setpriv", "--reuid=" + NOBODY_ID, "--regid=" + NOBODY_ID, "--clear-groups")
            : List.of();
    List<String> probe = new ArrayList<>(commandPrefix);
    probe.add("unshare");
    if (user == User.ORDINARY) {
      probe.add("--map-root-user");
    }
    Collections.addAll(probe, "--pid", "--fork", "--mount-proc", getJava(), "--version");
    assumeTrue(runCommand(probe) == 0, user + " may not run Java in a new PID namespace");

    gateway = new TestGateway();
    // The path exceeds the limit of a socket address, and needs quoting in a shell.
    dataDirectory = directory.resolve("it's a " + "long".repeat(25));
    gateway.issueCredentials("w1").writeTo(dataDirectory.resolve("tls"));
    tokenFile = Files.writeString(directory.resolve("token"), "secret");
    for (String name : List.of("exposed", "exposed/private", "read only")) {
      Files.setAttribute(Files.createDirectory(directory.resolve(name)), "unix:mode", 0777);
    }
    classPath = dropsRoot ? copyClassPath(directory) : System.getProperty("java.class.path");
    if (dropsRoot) {
      assertThat(runCommand(List.of("chown", "-R", NOBODY_ID + ":" + NOBODY_ID, "" + directory)))
          .isZero();
    }
    startAgent(stopTasksOnExit);
    recordSupervisor();
    cgroups = ExecDriver.detectCgroups(new WorkerDirectory(dataDirectory.toRealPath()));
  }

  void startAgent(boolean stopTasksOnExit) throws IOException {
    long previousRenewalNanos = gateway.getLastRenewalNanos();
    agent = launchAgent(stopTasksOnExit);
    waitUntil(
        "a renewal",
        () -> gateway.getLastRenewalNanos() != previousRenewalNanos || !agent.isAlive());
    assertThat(agent.isAlive()).as(readAgentLog()).isTrue();
  }

  /** Restarts the worker from jars, so that, as in a release, loading a class opens no file. */
  void restartFromJars() throws Exception {
    agent.destroyForcibly().waitFor();
    killSupervisor();
    List<String> jars = new ArrayList<>();
    for (String entry : Splitter.on(File.pathSeparator).omitEmptyStrings().split(classPath)) {
      String jar = entry;
      if (Files.isDirectory(Path.of(entry))) {
        jar = tokenFile.resolveSibling(jars.size() + ".jar").toString();
        assertThat(
                ToolProvider.findFirst("jar")
                    .orElseThrow()
                    .run(System.out, System.err, "c0f", jar, "-C", entry, "."))
            .isZero();
      }
      jars.add(jar);
    }
    classPath = String.join(File.pathSeparator, jars);
    startAgent(false);
    recordSupervisor();
  }

  Process launchAgent(boolean stopTasksOnExit) throws IOException {
    List<String> command = new ArrayList<>(commandPrefix);
    command.addAll(agentWrapper);
    command.add("env");
    agentEnvironment.forEach((name, value) -> command.add(name + "=" + value));
    Collections.addAll(command, agentJava, "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");
    Collections.addAll(
        command, "--enable-native-access=ALL-UNNAMED", "-XX:-UsePerfData", "-Xmx512m");
    Collections.addAll(command, "-cp", classPath, WorkerMain.class.getName(), "" + dataDirectory);
    Collections.addAll(command, "" + tokenFile, "" + gateway.getPort(), "" + stopTasksOnExit);
    var builder =
        new ProcessBuilder(command)
            .directory(tokenFile.getParent().toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(agentLog.toFile()));
    builder.environment().put("TILLER_JOIN_TOKEN", "secret");
    builder.environment().put("PATH", "/usr/bin:/bin");

    return builder.start();
  }

  String readAgentLog() throws IOException {
    return Files.readString(agentLog);
  }

  Process getAgent() {
    return agent;
  }

  /** Remembers the supervisor that the current agent started. */
  void recordSupervisor() {
    supervisorRoots.add(agent.children().findAny().orElseThrow());
  }

  /** Returns PID 1 of the supervisor's namespace. */
  ProcessHandle getSupervisorInit() {
    return supervisorRoots.getLast().children().findAny().orElseThrow();
  }

  ProcessHandle getSupervisor() {
    return getSupervisorInit()
        .children()
        .filter(p -> isRunningProgram(p, "java"))
        .findAny()
        .orElseThrow();
  }

  /** Returns once its lock and its socket are closed. */
  void killSupervisor() {
    ProcessHandle init = getSupervisorInit();
    getSupervisor().destroyForcibly();
    waitUntil("the supervisor's exit", () -> !isRunning(init));
  }

  List<ProcessHandle> listSleepProcesses() {
    return supervisorRoots
        .getLast()
        .descendants()
        .filter(p -> readCommandName(p).equals("sleep"))
        .toList();
  }

  List<String> listCapabilities() {
    return gateway.getRegistration().getInfo().getAttributesList().stream()
        .map(Variable::getName)
        .filter(name -> name.startsWith(Capabilities.ATTRIBUTE_PREFIX))
        .map(name -> name.substring(Capabilities.ATTRIBUTE_PREFIX.length()))
        .toList();
  }

  String getAttribute(String name) {
    return gateway.getRegistration().getInfo().getAttributesList().stream()
        .filter(attribute -> attribute.getName().equals(name))
        .map(Variable::getValue)
        .findAny()
        .orElseThrow();
  }

  static void sendSignal(String signal, ProcessHandle process) throws Exception {
    assertThat(runCommand(List.of("sh", "-c", "kill -s " + signal + " " + process.pid()))).isZero();
  }

  @Override
  public void close() throws IOException, InterruptedException {
    List<ProcessHandle> roots = new ArrayList<>(supervisorRoots);
    roots.addAll(agent.children().toList());
    agent.destroyForcibly().waitFor();
    List<ProcessHandle> processes = roots.stream().flatMap(ProcessHandle::descendants).toList();
    roots.forEach(ProcessHandle::destroyForcibly);
    waitUntil(
        "the end of all processes", () -> processes.stream().noneMatch(TestWorker::isRunning));
    gateway.close();
    TaskCgroup.deleteAll(cgroups);
  }

  /** A zombie is alive for ProcessHandle, but has no command. */
  static boolean isRunning(ProcessHandle process) {
    return process.isAlive() && process.info().commandLine().filter(s -> !s.isEmpty()).isPresent();
  }

  private static boolean isRunningProgram(ProcessHandle process, String programName) {
    return process.info().command().orElse("").endsWith("/" + programName);
  }

  /** In a container, the executable is busybox. */
  private static String readCommandName(ProcessHandle process) {
    try {
      return isRunning(process)
          ? Files.readString(Path.of("/proc/" + process.pid() + "/comm")).strip()
          : "";
    } catch (IOException _) {
      return "";
    }
  }

  private static String getJava() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  /** The ordinary user cannot read root's home directory. */
  private static String copyClassPath(Path directory) throws Exception {
    List<String> command = new ArrayList<>(List.of("cp", "-r", "--parents"));
    List<String> entries =
        Splitter.on(File.pathSeparator)
            .omitEmptyStrings()
            .splitToList(System.getProperty("java.class.path"));
    command.addAll(entries);
    Path copy = Files.createDirectory(directory.resolve("lib"));
    command.add(copy.toString());
    assertThat(runCommand(command)).isZero();
    return String.join(File.pathSeparator, entries.stream().map(entry -> copy + entry).toList());
  }

  static int runCommand(List<String> command) throws Exception {
    return new ProcessBuilder(command)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start()
        .waitFor();
  }
}
