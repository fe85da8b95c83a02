package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static dev.tiller.core.controller.RolloutFixture.DEADLINE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tiller.core.ingress.TraefikTags;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Export;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.PackedSpec;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.RouteClaims;
import dev.tiller.core.state.StateBudget;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A job of the default namespace exports a.com/api to "ops", and the namespace "team" competes. */
class RouteClaimTest {
  private final RolloutFixture job = new RolloutFixture();
  private final ControllerFixture fixture = job.fixture;

  @BeforeEach
  void exportRoute() {
    job.fleet.portCountPerWorker = 10;
    job.fleet.addWorkers(2, 10_000, "dc1");
    for (String name : List.of("team", "other")) {
      fixture.decideCommand(
          Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName(name)));
    }
    job.spec.getTaskBuilder().getResourcesBuilder().addPortNames("http");
    job.spec.setExport(createExport("ops", "a.com/api"));
    job.runRelease("v1");
  }

  private static Export createExport(String importer, String route) {
    return Export.newBuilder()
        .addNamespaces(importer)
        .setPortName("http")
        .addClaimedRoutes(route)
        .build();
  }

  private static Command.Builder createClaim(String jobName, String importer, String route) {
    JobSpec.Builder spec = createSpec(jobName, 0, 100).setExport(createExport(importer, route));
    return Command.newBuilder().setPutJob(PutJob.newBuilder().setSpec(spec));
  }

  private Code claimRoute(String route) {
    return fixture.decideCommand(createClaim("team/web", "ops", route)).getCode();
  }

  @ParameterizedTest
  @CsvSource({
    "team/web, ops, a.com/api, CONFLICT",
    "team/web, ops, a.com/api/login, CONFLICT",
    "team/web, ops, a.com/, CONFLICT",
    "team/web, ops, a.com/shop, APPLIED",
    "team/web, ops, a.com.org/api, APPLIED",
    "team/web, ops, */api, APPLIED",
    "team/web, staging, a.com/api, APPLIED",
    "sibling, ops, a.com/api/login, APPLIED"
  })
  void onlyAnotherNamespacesOverlappingRouteIsRefused(
      String jobName, String importer, String route, Code expected) {
    assertThat(fixture.decideCommand(createClaim(jobName, importer, route)).getCode())
        .isEqualTo(expected);
  }

  private Code claimTlsRoute(String jobName, String path, String option) {
    Command.Builder command = createClaim(jobName, "ops", "tls.com" + path);
    command
        .getPutJobBuilder()
        .getSpecBuilder()
        .addTags("traefik.enable=true")
        .addTags("traefik.http.routers.r.rule=Host(`tls.com`) && PathPrefix(`%s`)".formatted(path))
        .addTags("traefik.http.routers.r." + option);
    return fixture.decideCommand(command).getCode();
  }

  /** X3: Traefik would drop the first job's options, and so its check of client certificates. */
  @ParameterizedTest
  @CsvSource({
    "other/web, tls.options=mutual@file, tls=true, CONFLICT",
    "other/web, tls.options=mutual@file, tls.certresolver=acme, CONFLICT",
    "other/web, tls.options=mutual@file, TLS.Options=modern@file, CONFLICT",
    "other/web, tls=true, tls.options=mutual@file, CONFLICT",
    "other/web, tls=true, tls.options=default, APPLIED",
    "other/web, tls.options=mutual@file, tls.options=mutual@file, APPLIED",
    "other/web, tls.options=mutual@file, tls=false, CONFLICT",
    "other/web, tls.options=mutual@file, entrypoints=websecure, CONFLICT",
    "other/web, tls=true, tls=false, APPLIED",
    "team/sibling, tls.options=mutual@file, tls=true, APPLIED"
  })
  void namespacesOnOneHostNameTheSameTlsOptions(
      String jobName, String firstOption, String secondOption, Code expected) {
    assertThat(claimTlsRoute("team/web", "/a", firstOption)).isEqualTo(Code.APPLIED);

    assertThat(claimTlsRoute(jobName, "/b", secondOption)).isEqualTo(expected);

    fixture.stopJob("team/web", true);
    assertThat(claimTlsRoute(jobName, "/b", secondOption)).isIn(Code.APPLIED, Code.UNCHANGED);
  }

  /** Each of {@code routerTags} follows "traefik.http.routers.". */
  private Code putRouters(String jobName, String... routerTags) {
    Command.Builder command = createClaim(jobName, "ops", "unused.com/" + jobName);
    JobSpec.Builder spec = command.getPutJobBuilder().getSpecBuilder();
    spec.addTags("traefik.enable=true");
    Stream.of(routerTags).forEach(tag -> spec.addTags("traefik.http.routers." + tag));
    return fixture.decideCommand(command).getCode();
  }

  /** N2015: a router without tls gets the options of its entry point. */
  @ParameterizedTest
  @CsvSource({"web, APPLIED", "websecure, CONFLICT"})
  void routersWithoutTlsBesideOtherOptionsHaveTheSameEntryPoints(String entryPoint, Code expected) {
    BiFunction<String, String, Code> putJob =
        (jobName, plainEntryPoint) ->
            putRouters(
                jobName,
                "secure.rule=Host(`tls.com`)",
                "secure.tls.options=mutual@file",
                "plain.rule=Host(`tls.com`)",
                "plain.entrypoints=" + plainEntryPoint);
    assertThat(putJob.apply("team/web", "web")).isEqualTo(Code.APPLIED);

    assertThat(putJob.apply("other/web", entryPoint)).isEqualTo(expected);
  }

  @Test
  @ExpectedToFail("N2017: the servers do not know the TLS options of Traefik's entry points")
  void routerWithTlsIsRefusedBesideOneThatHasTheOptionsOfItsEntryPoint() {
    assertThat(claimTlsRoute("team/web", "/a", "entrypoints=mutual")).isEqualTo(Code.APPLIED);

    assertThat(claimTlsRoute("other/web", "/b", "tls=true")).isEqualTo(Code.CONFLICT);
  }

  /** N2014: Traefik takes the options of the longer name, and a random one of two equally long. */
  @ParameterizedTest
  @CsvSource({
    "m.tls.com, *.tls.com, default, CONFLICT",
    "*.tls.com, m.tls.com, default, CONFLICT",
    "m.tls.com, *.tls.com, mutual@file, APPLIED",
    "my.tls.com, *.tls.com, default, APPLIED",
    "m.tls.com, n.tls.com, default, APPLIED"
  })
  void wildcardHasTheTlsOptionsOfAnEquallyLongHost(
      String firstHost, String secondHost, String secondOptions, Code expected) {
    String rule = "r.rule=Host(`%s`)";
    assertThat(putRouters("team/web", rule.formatted(firstHost), "r.tls.options=mutual@file"))
        .isEqualTo(Code.APPLIED);

    assertThat(
            putRouters("other/web", rule.formatted(secondHost), "r.tls.options=" + secondOptions))
        .isEqualTo(expected);
  }

  @Test
  void wildcardWithATrailingDotHasNoEffectOnTlsOptions() {
    List<String> tags = List.of("traefik.http.routers.r.rule=Host(`*.tls.com.`)");

    assertThat(new TraefikTags("web", tags, List.of()).getRule("r").formatWithClaimedHosts())
        .startsWith("HostRegexp(");
  }

  private static JobSpec createLargeExport(String jobName, String pathPrefix) {
    Export.Builder export = Export.newBuilder().setPortName("http");
    for (int index = 0; index < 32; index++) {
      export.addClaimedRoutes("big.com/%s/%d/".formatted(pathPrefix, index));
    }
    for (int index = 0; index < 8; index++) {
      export.addNamespaces("proxy" + index);
    }
    return createSpec(jobName, 0, 100).setExport(export).build();
  }

  /** N1746: the check rebuilt every other job's claims for each new claim, which took seconds. */
  @Test
  void checkOfNewRoutesAllocatesNothingForOtherJobsOnTheHost() {
    for (int index = 0; index < 200; index++) {
      JobSpec spec = createLargeExport("team/web" + index, "team" + index);
      fixture.decideCommand(Command.newBuilder().setPutJob(PutJob.newBuilder().setSpec(spec)));
    }
    assertThat(fixture.getState().getExportedJobs("proxy0")).hasSize(200);
    JobSpec spec = createLargeExport("other/web", "other");
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(RouteClaims.findConflict(fixture.getState(), spec)).isNull();

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(4 << 20);
  }

  @Test
  void concurrentClaimsInOnePartitionedRoundHaveOneWinner() {
    fixture.isPartitioned = true;
    List<Supplier<CommandResult>> results = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      for (String namespace : List.of("team", "other")) {
        results.add(
            fixture.submitCommand(
                createClaim(namespace + "/web" + index, "ops", "host%d/".formatted(index))));
      }
    }
    fixture.runUntilSettled();

    assertThat(results).filteredOn(result -> result.get().getCode() == Code.APPLIED).hasSize(20);
    assertThat(fixture.getState().getExportedJobs("ops")).hasSize(21);
  }

  /** N2020. */
  @Test
  void routesOfTheStableVersionAreChargedForTheImportersOfTheCurrentOne() {
    Export large = createLargeExport("unused", "a").getExport();
    job.spec.getUpdateBuilder().setAutoRevert(false);
    job.spec.setExport(large);
    job.runRelease("v2");
    long exportedBytes = StateBudget.getChargeBytes(fixture.getState());
    fixture.stopJob(RolloutFixture.NAME, true);
    job.fleet.reportUntilSettled();
    job.spec.setExport(large.toBuilder().clearNamespaces().addNamespaces("ops"));
    job.runRelease("v3");

    job.spec.setExport(large.toBuilder().clearClaimedRoutes());
    job.submitRelease("v4");

    assertThat(fixture.decideCommand(createClaim("team/web", "proxy7", "big.com/a/0/")).getCode())
        .isEqualTo(Code.CONFLICT);
    assertThat(StateBudget.getChargeBytes(fixture.getState())).isGreaterThan(exportedBytes);
  }

  @Test
  void stoppedJobKeepsItsRouteUntilItIsPurged() {
    fixture.stopJob(RolloutFixture.NAME, false);
    assertThat(claimRoute("a.com/")).isEqualTo(Code.CONFLICT);

    fixture.stopJob(RolloutFixture.NAME, true);
    assertThat(claimRoute("a.com/")).isEqualTo(Code.APPLIED);
    assertThat(fixture.getState().getExportedJobs("ops"))
        .map(JobState::name)
        .containsExactly("team/web");
  }

  @Test
  void routeIsReservedWhileAnAutomaticRevertCanRestoreIt() {
    job.spec.setExport(createExport("ops", "b.com/"));
    job.submitRelease("v2");
    assertThat(claimRoute("a.com/")).isEqualTo(Code.CONFLICT);

    fixture.advanceBy(DEADLINE_MILLIS);
    assertThat(job.getJob().getSpec().getExport()).isEqualTo(createExport("ops", "a.com/api"));
  }

  @Test
  void revertToARouteThatAnotherNamespaceHasTakenIsRefused() {
    job.spec.setExport(createExport("ops", "b.com/"));
    job.runRelease("v2");

    assertThat(claimRoute("a.com/")).isEqualTo(Code.APPLIED);
    assertThat(job.revertJob(1)).isEqualTo(Code.CONFLICT);
  }

  @Test
  void automaticRevertDoesNotRestoreAWithdrawnExport() {
    job.spec.clearExport();
    job.submitRelease("v2");
    assertThat(claimRoute("a.com/")).isEqualTo(Code.APPLIED);

    fixture.advanceBy(DEADLINE_MILLIS);
    assertThat(job.getJob().getSpec().getTask().getCommand(0)).isEqualTo("v1");
    assertThat(job.getJob().getSpec().hasExport()).isFalse();
  }

  @Test
  void exportsAndTheirTemplatesAreRefusedBelowFeatureLevel4() {
    fixture.proposed.commitTransaction(
        Transaction.newBuilder()
            .setClusterInfo(fixture.getState().getClusterInfo().toBuilder().setFeatureLevel(3))
            .build());
    JobSpec.Builder proxy = createSpec("proxy", 0, 100);
    proxy
        .getTaskBuilder()
        .addFiles(
            InlineFile.newBuilder()
                .setTemplate(true)
                .setContent("x".repeat(50_000) + "{{#routes}}{{/routes}}"));
    PackedSpec packed = PackedSpec.pack(proxy.build());
    PutJob.Builder put =
        PutJob.newBuilder().setSpec(packed.spec()).addAllContents(packed.contents());

    assertThat(fixture.decideCommand(createClaim("web2", "ops", "b.com/")).getMessage())
        .startsWith("export requires version 0.4.0");
    assertThat(fixture.decideCommand(Command.newBuilder().setPutJob(put)).getMessage())
        .startsWith("a template that lists exports requires version 0.4.0");
  }
}
