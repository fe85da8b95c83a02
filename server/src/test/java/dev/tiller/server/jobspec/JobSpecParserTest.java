package dev.tiller.server.jobspec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.jobfile.JobFileEntry;
import dev.tiller.client.jobfile.JobFileException;
import dev.tiller.client.jobfile.JobFileReader;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.FieldChange;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobSpecParserTest {
  private static final String COMPLETE_JOB =
      """
      name: nightly
      type: batch
      count: 3
      command: [./run, "${TILLER_PORT_HTTP}"]
      env: {B: "2", A: "1"}
      resources: {cpu: 1.5, memory: 1.5GiB, ports: [metrics, {name: http, to: 80}], processes: 100, disk: 1GiB}
      image: registry.example.com:5000/routing/planner:1.4
      registry_secret: login
      user: planner
      artifacts: [{url: "https://example.com/a.tgz", path: bin/, sha256: aBaBaBaBaBaBaBaBaBaBaBaBaBaBaBaBaBaBaBaBaBaBaBaBaBaBaBaBaBaBaBaB}]
      volumes: [{host_volume: maps, path: /usr/maps/, read_only: true}, {host_volume: maps, path: ./maps}]
      init: [{name: migrate, command: [./migrate], env: {A: "3"}}]
      sidecars: [{name: proxy, image: proxy}]
      priority: 70
      datacenters: [dc2, dc1]
      constraints:
        - {attribute: meta.class, value: large}
        - {attribute: name, operator: regexp, value: "^(w-[a-z]){1,3}[0-9]{2}$"}
        - {attribute: os, operator: in, values: [linux, bsd]}
        - {operator: distinct_hosts}
      spread: meta.rack
      parallelism: 2
      affinities: [{attribute: meta.disk, operator: in, values: [ssd]}, {job: cache, weight: -10}]
      update: {max_parallel: 0, canary: 1, auto_promote: true, progress_deadline: 1h30m}
      lease: 7.5s
      files: [{path: ./b/run, content: text, executable: true}, {path: a, content: ""}]
      stop_signal: int
      stop_timeout: 0
      health_check: {type: http, port: http, path: /health?full=1, interval: 500ms}
      timeout: 2h
      restart: {attempts: 5, delay: 2m}
      max_unavailable: 2
      schedule: {cron: "30 1 * * *", time_zone: America/New_York, overlap: wait}
      parameters: {optional: [REGION]}
      depends_on: [import]
      """;

  @Test
  void omittedFieldsTakeSafeDefaults() {
    JobSpec spec = parseFields("");

    assertThat(spec.getCount()).isEqualTo(1);
    assertThat(spec.getTask().getLeaseMs()).isEqualTo(20_000);
    assertThat(spec.getUpdate().getMaxParallel()).isEqualTo(1);
    assertThat(spec.getUpdate().getAutoRevert()).isTrue();
    assertThat(spec.getUpdate().getProgressDeadlineMs()).isEqualTo(600_000);
    assertThat(spec.getMaxUnavailable()).isEqualTo(1);
    assertThat(spec.getRestart().getMaxAttempts()).isZero();
    assertThat(parseFields("type: batch").getRestart().getMaxAttempts()).isEqualTo(3);
  }

  /** N717. */
  @Test
  void batchJobMustSpellOutUnlimitedAttempts() {
    JobSpec spec = parseFields("type: batch, restart: {attempts: unlimited}");

    assertThat(spec.getRestart().getMaxAttempts()).isZero();
    assertThat(JobSpecParser.parseJob("job", JobSpecFormatter.formatJob(spec))).isEqualTo(spec);
    assertThat(parseFields("restart: {attempts: 0}")).isEqualTo(parseFields(""));
    assertThatThrownBy(() -> parseFields("type: batch, restart: {attempts: 0}"))
        .hasMessageContainingAll("restart.attempts", "write 1", "unlimited");
    assertThatThrownBy(() -> parseFields("restart: {attempts: many}"))
        .hasMessageContaining("restart.attempts: expected an integer, found \"many\"");
  }

  /** N716. */
  @Test
  void atMostOnceGivesABatchJobOneAttempt() {
    JobSpec spec = parseFields("type: batch, restart: {at_most_once: true}");

    assertThat(spec.getRestart().getAtMostOnce()).isTrue();
    assertThat(spec.getRestart().getMaxAttempts()).isEqualTo(1);
    assertThat(JobSpecParser.parseJob("job", JobSpecFormatter.formatJob(spec))).isEqualTo(spec);
    assertThatThrownBy(() -> parseFields("restart: {at_most_once: true}"))
        .hasMessage("restart.at_most_once: requires type: batch");
    assertThatThrownBy(() -> parseFields("type: batch, restart: {at_most_once: true, attempts: 2}"))
        .hasMessageStartingWith("restart.attempts: must be 1");
  }

  @Test
  void quantitiesAreConverted() {
    JobSpec spec = parseFile(COMPLETE_JOB);

    assertThat(spec.getTask().getResources().getCpuMillis()).isEqualTo(1500);
    assertThat(spec.getTask().getResources().getMemoryMib()).isEqualTo(1536);
    assertThat(spec.getTask().getLeaseMs()).isEqualTo(7500);
    assertThat(spec.getUpdate().getProgressDeadlineMs()).isEqualTo(5_400_000);
    assertThat(parseFields("resources: {memory: 1 GB}").getTask().getResources().getMemoryMib())
        .isEqualTo(954);
  }

  @Test
  void availabilityFieldsSurviveFormattingAndReplaceNoTask() {
    JobSpec spec = parseFields("update: {max_surge: 2}, surge_after: 20s, shutdown_delay: 5s");

    assertThat(spec.getUpdate().getMaxSurge()).isEqualTo(2);
    assertThat(spec.getSurgeAfterMs()).isEqualTo(20_000);
    assertThat(spec.getShutdownDelayMs()).isEqualTo(5_000);
    assertThat(JobSpecParser.parseJob("job", JobSpecFormatter.formatJob(spec))).isEqualTo(spec);
    assertThat(JobSpecs.computeRevision(spec, 1))
        .isEqualTo(JobSpecs.computeRevision(parseFields(""), 1));
  }

  @Test
  void staticPortsAndSlotVolumesSurviveFormatting() {
    JobSpec spec =
        parseFields(
            "resources: {ports: [{name: b, static: 80}, a]}, volumes: [{name: v, path: p}]");

    assertThat(spec.getTask().getResources().getStaticPortsList()).containsExactly(0, 80);
    assertThat(spec.getTask().getVolumes(0).getName()).isEqualTo("v");
    assertThat(JobSpecParser.parseJob("job", JobSpecFormatter.formatJob(spec))).isEqualTo(spec);
  }

  @Test
  void thousandDatacentersAreAccepted() {
    String names = IntStream.range(0, 1000).mapToObj(index -> "dc" + index).toList().toString();

    assertThat(parseFields("datacenters: " + names).getPlacement().getDatacentersCount())
        .isEqualTo(1000);
  }

  @Test
  void equivalentSpellingsGiveEqualSpecs() {
    assertThat(
            parseFields(
                "env: {A: a, B: b}, datacenters: [x, y], resources: {cpu: 500m, memory: 1Gi}, lease: 60s, spread: meta.r"))
        .isEqualTo(
            parseFields(
                "env: {B: b, A: a}, datacenters: [y, x, y], resources: {cpu: .5, memory: 1024MiB}, lease: 1m, spread: '${meta.r}'"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          count: -1 | count
          image: Upper/Case | image
          image: --option | image
          user: "a b" | user
          resources: {ports: [{name: http, to: 80}]} | resources.ports[0].to
          image: a, resources: {ports: [{name: a, to: 80}, {name: b, to: 80}]} | resources.ports[1].to
          image: a, resources: {ports: [a, {name: a, to: 80}]} | resources.ports[1]
          artifacts: [{url: "file:///etc/passwd"}] | artifacts[0].url
          artifacts: [{url: "http://a/b"}] | artifacts[0].sha256
          artifacts: [{url: "http://a/"}] | artifacts[0].path
          artifacts: [{url: "http://a/b", path: ../b}] | artifacts[0].path
          volumes: [{host_volume: a, path: /usr/bin}] | volumes[0].path
          volumes: [{host_volume: a, path: /srv/../usr}] | volumes[0].path
          volumes: [{host_volume: a, path: /}] | volumes[0].path
          volumes: [{host_volume: a, path: a}, {host_volume: b, path: a/b}] | volumes[1].path
          volumes: [{path: a}] | volumes[0]
          volumes: [{name: a, host_volume: a, path: a}] | volumes[0]
          volumes: [{name: ../a, path: a}] | volumes[0].name
          volumes: [{name: a, path: a}], update: {max_surge: 1} | update.max_surge
          volumes: [{name: a, path: a}], type: batch, parameters: {} | parameters
          resources: {ports: [{name: a, static: 0}]} | resources.ports[0].static
          resources: {ports: [{name: a, static: 1}, {name: b, static: 1}]} | resources.ports[1].static
          sidecars: [{name: a}] | sidecars[0].command
          init: [{name: a, image: a}, {name: a, image: a}] | init[1].name
          resources: {processes: 0} | resources.processes
          count: 100001 | count
          type: system, count: 3 | count
          lease: 4999ms | lease
          lease: 169h | lease
          lease: 20 | lease
          lease: 999999999999999d | lease
          resources: {cpu: 0} | resources.cpu
          resources: {cpu: '1,5'} | resources.cpu
          resources: {memory: 256} | resources.memory
          resources: {memory: 256m} | resources.memory
          resources: {ports: [8080]} | resources.ports[0]
          env: {A+B: x} | env.A+B
          env: {A: } | env.A
          env: {A: "\\0"} | env.A
          env: {TILLER_FENCING_TOKEN: 1} | env.TILLER_FENCING_TOKEN
          datacenters: [dc1, null] | datacenters[1]
          datacenters: [eu-*, '*', e*u] | datacenters[2]
          spread: rack | spread
          parallelism: 2 | parallelism
          affinities: [{job: b, weight: 0}] | affinities[0].weight
          affinities: [{job: b, value: x}] | affinities[0].value
          affinities: [{operator: distinct_hosts}] | affinities[0].operator
          constraints: [{attribute: name, operator: like, value: a}] | constraints[0].operator
          constraints: [{attribute: name, operator: in, value: 'a,b'}] | constraints[0].value
          constraints: [{attribute: name, operator: regexp, value: '(a'}] | constraints[0].value
          constraints: [{attribute: name, operator: regexp, value: '(((a{999}){999}){999}){999}'}] | constraints[0].value
          constraints: [{attribute: name, operator: regexp, value: 'a{999}(?i){999}(?i){999}(?i){999}'}] | constraints[0].value
          constraints: [{attribute: name, operator: regexp, value: '(?i)\\x{1c80}'}] | constraints[0].value
          constraints: [{attribute: name, operator: regexp, value: '[a-z]{900}'}] | constraints[0].value
          files: [{path: ../a, content: x}] | files[0].path
          files: [{path: a/../../b, content: x}] | files[0].path
          files: [{path: /etc/a, content: x}] | files[0].path
          files: [{path: a, content: x}, {path: a/b, content: x}] | files[1].path
          health_check: {type: tcp, port: http} | health_check.port
          resources: {ports: [http]}, health_check: {type: http, path: "/a\\r\\nHost: b"} | health_check.path
          update: {min_healthy: 11m} | update.progress_deadline
          restart: {delay: 5s, max_delay: 1s} | restart.max_delay
          stop_signal: SIGSTOP | stop_signal
          update: {max_surge: -1} | update.max_surge
          type: system, update: {max_surge: 1} | update.max_surge
          type: batch, surge_after: 20s | surge_after
          surge_after: 4s | surge_after
          shutdown_delay: 61m | shutdown_delay
          schedule: {cron: '* * * * *'} | schedule
          type: batch, schedule: {cron: '61 * * * *'} | schedule.cron
          type: batch, schedule: {cron: '* * * * *', time_zone: Mars} | schedule.time_zone
          type: batch, depends_on: [job] | depends_on
          """)
  @Timeout(value = 10, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void invalidValueNamesItsField(String fields, String expectedField) {
    assertThatExceptionOfType(InvalidFieldException.class)
        .isThrownBy(() -> parseFields(fields))
        .satisfies(invalid -> assertThat(invalid.getField()).isEqualTo(expectedField));
  }

  @Test
  void totalSizeIsLimited() {
    String file = "{path: %s, content: " + "x".repeat(200_000) + "}";

    assertThatExceptionOfType(InvalidFieldException.class)
        .isThrownBy(
            () -> parseFields("files: [" + file.formatted("a") + ", " + file.formatted("b") + "]"))
        .withMessageContaining("the limit is 262144");
  }

  @Test
  void changesListOnlyTheFieldsThatDiffer() {
    assertThat(
            JobSpecFormatter.listChanges(
                parseFields("env: {A: a}, count: 2"),
                parseFields("env: {B: b}, count: 3"),
                spec -> spec))
        .containsExactlyInAnyOrder(
            new FieldChange("count", "2", "3"),
            new FieldChange("env.A", "a", null),
            new FieldChange("env.B", null, "b"));
  }

  @Test
  void mutatedJobIsRefusedOrSurvivesFormattingUnchanged() {
    List<String> fragments =
        List.of(
            "", "0", "-1", "99999999999", ".", "/", "*", "(", "{9}", "é", " ", "m", "null", "\\");
    var random = new Random(1);
    int acceptedCount = 0;
    int refusedCount = 0;
    for (int round = 0; round < 10_000; round++) {
      int start = random.nextInt(COMPLETE_JOB.length());
      String text =
          new StringBuilder(COMPLETE_JOB)
              .replace(
                  start, start + random.nextInt(3), fragments.get(random.nextInt(fragments.size())))
              .toString();
      JobSpec spec;
      try {
        spec = parseFile(text);
      } catch (JobFileException | InvalidFieldException _) {
        refusedCount++;
        continue;
      }
      assertThat(JobSpecParser.parseJob(spec.getName(), JobSpecFormatter.formatJob(spec)))
          .isEqualTo(spec);
      acceptedCount++;
    }
    assertThat(acceptedCount).isGreaterThan(500);
    assertThat(refusedCount).isGreaterThan(500);
  }

  @ParameterizedTest
  @CsvSource({
    "'', true, false",
    "stop_signal: SIGTERM, false, true",
    "command: [run], false, false"
  })
  void onlyAnImagesOwnCommandGetsItsStopSignalByDefault(
      String field, boolean usesImageSignal, boolean overridesImageSignal) {
    JobSpec spec = parseFile("{name: job, image: web, " + field + "}");

    assertThat(spec.getUsesImageStopSignal()).isEqualTo(usesImageSignal);
    assertThat(spec.getOverridesImageStopSignal()).isEqualTo(overridesImageSignal);
    assertThat(spec.getTask().getStopSignal()).isEqualTo("SIGTERM");
    assertThat(JobSpecParser.parseJob("job", JobSpecFormatter.formatJob(spec))).isEqualTo(spec);
  }

  private static JobSpec parseFields(String fields) {
    return parseFile("{name: job, command: [run], " + fields + "}");
  }

  private static JobSpec parseFile(String text) {
    JobFileEntry entry = JobFileReader.parseJobs(text.getBytes(UTF_8), "job").getFirst();
    return JobSpecParser.parseJob(entry.name(), entry.definition());
  }
}
