package dev.tiller.server.jobspec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.JobDefinitionBuilder;
import dev.tiller.core.model.JobSpec;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExportFieldsTest {
  private static final String RULE = "traefik.http.routers.web.rule=";

  private static JobDefinitionBuilder defineJob(String tag, String... routes) {
    return JobDefinition.builder("web")
        .command(List.of("run"))
        .resources(new JobDefinition.Resources(null, null, List.of("http", "admin")))
        .export(new JobDefinition.Export(List.of("ops"), "http", List.of(routes)))
        .tags(List.of("traefik.enable=true", tag));
  }

  private static JobSpec parseJob(JobDefinitionBuilder job) {
    return JobSpecParser.parseJob("web", job.build());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          Host(`A.com`); a.com/
          host("a.com") && PathPrefix(`/x`) && Method(`GET`); a.com/x
          (Host(`a.com`) || Host(`b.com`)) && Path(`/x`); a.com/x b.com/x
          Host(`a.com`) && Path(`/x`) || Host(`b.com`); a.com/x b.com/
          Host(`a.com`) && !PathPrefix(`/x`); a.com/
          Host(`a.com`) && PathPrefix(`/x%2Fy`); a.com/x
          Host(`a.com`) || PathPrefix(`/x`); */x a.com/
          !Host(`a.com`); */
          HostRegexp(`Host(a.com)`); */
          Host(`*.a.com`); */
          """)
  void ruleClaimsEveryRouteThatItCanMatch(String rule, String expectedRoutes) {
    assertThat(parseJob(defineJob(RULE + rule)).getExport().getClaimedRoutesList())
        .containsExactly(expectedRoutes.split(" "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          traefik.http.routers.web.rule=Host(`a.com`) /* */ || Host(`b.com`); expected && or ||
          traefik.http.routers.web.rule=Host("\\x62.com"); expected a string
          traefik.http.routers.web.rule=Host(`a.com`; expected )
          traefik.http.routers.web.rule=Host(`a.com`, `b.com`); Traefik 3 has no matcher
          traefik.http.routers.web.rule=Host(`a.com`) && Headers(`a`, `b`); Traefik 3 has no matcher
          traefik.http.middlewares.m.basicauth.realm=x; lacks basicauth.users
          traefik.http.routers.web.rul=Host(`a.com`); not a supported option
          traefik.http.routers.web.priority=high; expected an integer
          traefik.http.routers.web.service=api@internal; a service of this job
          traefik.http.routers.web.middlewares=maps:web:auth@http; neither defined
          traefik.http.routers.web.tls; OPTION=VALUE
          traefik.http.middlewares.m.addprefix.prefix=/║; printable ASCII
          traefik.http.middlewares.m.basicauth.usersfile=/etc/passwd; not a supported option
          traefik.http.middlewares.m.stripprefix.prefixes=; a comma-separated list
          traefik.http.services.s.loadbalancer.server.port=8080; one of the ports [admin, http]
          traefik.tcp.routers.web.rule=HostSNI(`*`); not a supported option
          """)
  void tagThatTraefikMustNotGetIsRefusedOnlyInAnExportedJob(String tag, String expectedMessage) {
    assertThatThrownBy(() -> parseJob(defineJob(tag)))
        .isInstanceOf(InvalidFieldException.class)
        .hasMessageContaining(expectedMessage);
    assertThat(parseJob(defineJob(tag).export(null)).getTagsList()).contains(tag);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "*", "/api", "-f", "a.com/x y", "a.com/x\n", "a.com }", "a.com/#"})
  void routeWithASpecialCharacterIsRefused(String route) {
    assertThatThrownBy(() -> parseJob(defineJob("tag", route)))
        .hasMessageContaining("expected HOST or HOST/PATH");
  }

  @ParameterizedTest
  @ValueSource(strings = {"routers.%s.priority=1", "routers.r.service=%s"})
  void nameThatIsTooLongForAKeyOfYamlIsRefused(String tag) {
    assertThatThrownBy(() -> parseJob(defineJob("traefik.http." + tag.formatted("a".repeat(980)))))
        .isInstanceOf(InvalidFieldException.class);
  }

  @Test
  void chainsThatMultiplyAreRefused() {
    List<String> tags =
        new ArrayList<>(List.of("traefik.enable=true", "traefik.http.routers.r.middlewares=m40"));
    tags.add("traefik.http.middlewares.m0.compress=true");
    for (int index = 0; index < 40; index++) {
      tags.add(
          "traefik.http.middlewares.m%d.chain.middlewares=m%d,m%d"
              .formatted(index + 1, index, index));
    }

    assertThatThrownBy(() -> parseJob(defineJob("tag").tags(tags)))
        .hasMessageContaining("more than 100 middlewares");
  }

  @Test
  void tagWithAControlCharacterIsRefused() {
    assertThatThrownBy(() -> parseJob(defineJob("a\nb")))
        .hasMessageContaining("control characters");
  }

  @Test
  void jobWithSeveralPortsMustSelectOne() {
    assertThatThrownBy(
            () -> parseJob(defineJob("tag").export(new JobDefinition.Export(null, null, null))))
        .hasMessage("export.port: is required to select one of [admin, http]");
  }

  @Test
  void formattedJobParsesToTheSameSpec() {
    JobSpec spec = parseJob(defineJob(RULE + "Host(`b.com`)", "A.com"));
    JobSpec undelayed = parseJob(defineJob("tag").shutdownDelay("0s"));

    assertThat(spec.getExport().getClaimedRoutesList()).containsExactly("a.com/", "b.com/");
    assertThat(spec.getShutdownDelayMs()).isEqualTo(10_000);
    for (JobSpec original : List.of(spec, undelayed)) {
      assertThat(JobSpecParser.parseJob("web", JobSpecFormatter.formatJob(original)))
          .isEqualTo(original);
    }
  }
}
