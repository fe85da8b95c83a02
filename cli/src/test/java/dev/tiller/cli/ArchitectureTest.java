package dev.tiller.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.methods;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import dev.tiller.core.controller.commands.TaskReports;
import dev.tiller.core.model.SlotDownload;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.TaskTextLengths;
import dev.tiller.server.http.views.TaskText;
import dev.tiller.server.http.views.Visibility;
import dev.tiller.server.jvm.PeriodicTasks;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The dependency rules of the modules that ship. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.tiller");

  private static final String[] DETERMINISTIC_PACKAGES = {
    "dev.tiller.core..",
    "dev.tiller.raft..",
    "dev.tiller.server.admission..",
    "dev.tiller.server.context..",
    "dev.tiller.server.node..",
    "dev.tiller.server.planning..",
    "dev.tiller.server.health..",
    "dev.tiller.server.leader..",
    "dev.tiller.server.replica..",
    "dev.tiller.server.gateway..",
    "dev.tiller.server.concurrent..",
    "dev.tiller.worker.agent.."
  };

  private static final Set<String> NONDETERMINISTIC_METHODS =
      Set.of(
          "java.lang.System.nanoTime",
          "java.lang.System.currentTimeMillis",
          "java.lang.Math.random",
          "java.lang.Thread.sleep",
          "java.lang.Thread.start",
          "java.time.Instant.now",
          "java.time.LocalDateTime.now",
          "java.time.ZonedDateTime.now",
          "java.time.Clock.systemUTC",
          "java.util.UUID.randomUUID",
          "java.util.concurrent.ThreadLocalRandom.current");

  @Test
  void modulesDependInOneDirection() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("core")
        .definedBy("dev.tiller.core..")
        .layer("raft")
        .definedBy("dev.tiller.raft..")
        .layer("protocol")
        .definedBy("dev.tiller.protocol..")
        .layer("client")
        .definedBy("dev.tiller.client..")
        .layer("server")
        .definedBy("dev.tiller.server..")
        .layer("worker")
        .definedBy("dev.tiller.worker..")
        .layer("cli")
        .definedBy("dev.tiller.cli..")
        .whereLayer("core")
        .mayNotAccessAnyLayer()
        .whereLayer("raft")
        .mayNotAccessAnyLayer()
        .whereLayer("client")
        .mayNotAccessAnyLayer()
        .whereLayer("protocol")
        .mayOnlyAccessLayers("core")
        .whereLayer("server")
        .mayOnlyAccessLayers("core", "raft", "protocol", "client")
        .whereLayer("worker")
        .mayOnlyAccessLayers("core", "protocol")
        .check(CLASSES);
  }

  /** The packages below each of these form one component, and may depend on each other. */
  private static final Pattern COMPONENT =
      Pattern.compile(
          "dev\\.tiller\\.(core\\.jobs(?!\\.versions)|core\\.placement|core\\.state|worker\\.supervisor)\\b");

  @Test
  void componentsHaveNoCycle() {
    slices()
        .assignedFrom(
            new SliceAssignment() {
              @Override
              public SliceIdentifier getIdentifierOf(JavaClass type) {
                String name = type.getPackageName();
                Matcher component = COMPONENT.matcher(name);
                return name.matches("dev\\.tiller\\.(core|server|worker)\\..*")
                    ? SliceIdentifier.of(component.lookingAt() ? component.group() : name)
                    : SliceIdentifier.ignore();
              }

              @Override
              public String getDescription() {
                return "components";
              }
            })
        .should()
        .beFreeOfCycles()
        .check(CLASSES);
  }

  /** Apply, snapshots and the scrubber write these fields, on a copy that is not yet published. */
  @Test
  void onlyTheStatePackagesAccessTheFieldsOfAState() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.tiller.core.state..")
        .should()
        .accessFieldWhere(
            DescribedPredicate.describe(
                "the target is an instance field of ClusterState",
                access ->
                    access.getTargetOwner().isEquivalentTo(ClusterState.class)
                        && !access.getName().equals("EMPTY")))
        .check(CLASSES);
  }

  @Test
  void applyDoesNotDependOnPolicy() {
    noClasses()
        .that()
        .resideInAnyPackage("dev.tiller.core.model..", "dev.tiller.core.state..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "dev.tiller.core.controller..",
            "dev.tiller.core.decision..",
            "dev.tiller.core.leases..",
            "dev.tiller.core.placement..",
            "dev.tiller.core.planner..",
            "dev.tiller.core.jobs..")
        .check(CLASSES);
  }

  @Test
  void simulatedComponentsPerformNoFileOrNetworkIo() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.nio.file..", "java.nio.channels..", "java.net..", "io.netty..", "io.vertx..")
        .check(CLASSES);
  }

  @Test
  void simulatedComponentsUseNoSystemClockThreadOrUnseededRandomness() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .or()
        .resideInAPackage("dev.tiller.server.log.driver")
        .should()
        .callMethodWhere(
            DescribedPredicate.describe(
                "the target is nondeterministic",
                call ->
                    NONDETERMINISTIC_METHODS.contains(
                        call.getTargetOwner().getName() + "." + call.getName())))
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Executors.class)
        .check(CLASSES);
  }

  @Test
  void onlyTheHttpPackageUsesTheWebFramework() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.tiller.server.http..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.vertx..")
        .check(CLASSES);
  }

  @Test
  void serversReadTextFromTasksOnlyThroughTaskText() {
    methods()
        .that()
        .areDeclaredIn(TaskTextLengths.class)
        .should()
        .haveRawReturnType(int.class)
        .check(CLASSES);
    Set<String> getters = Set.of("TaskEnd.getDetail", "Task.getActivity", "TaskReport.getDetail");
    noClasses()
        .that()
        .resideInAnyPackage("dev.tiller.core..", "dev.tiller.server..")
        .and()
        .doNotBelongToAnyOf(
            TaskText.class,
            TaskTextLengths.class,
            TaskReports.class,
            Task.class,
            TaskEnd.class,
            TaskReport.class)
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "the target returns text from a task",
                access ->
                    getters.contains(
                        access
                                .getTargetOwner()
                                .getName()
                                .replaceAll(".*\\.|OrBuilder$|\\$Builder$", "")
                            + "."
                            + access.getName().replaceFirst("Bytes$", ""))))
        .check(CLASSES);
  }

  @Test
  void viewsReadTheDetailOfADownloadOnlyThroughTaskText() {
    noClasses()
        .that()
        .resideInAPackage("dev.tiller.server.http..")
        .and()
        .doNotBelongToAnyOf(TaskText.class)
        .should()
        .callMethod(SlotDownload.class, "getDetail")
        .check(CLASSES);
  }

  @Test
  void endpointsTakeTheirVisibilityFromTheToken() {
    noClasses()
        .that()
        .resideInAPackage("dev.tiller.server.http..")
        .and()
        .doNotBelongToAnyOf(Visibility.class, TaskText.class)
        .should()
        .accessField(Visibility.class, "FULL")
        .check(CLASSES);
  }

  @Test
  void noPeriodicTaskCanEndUnseen() {
    noClasses()
        .that()
        .doNotBelongToAnyOf(PeriodicTasks.class)
        .should()
        .callMethodWhere(
            DescribedPredicate.describe(
                "the target hides a failure in a future",
                call -> call.getName().matches("schedule(WithFixedDelay|AtFixedRate)")))
        .check(CLASSES);
  }
}
