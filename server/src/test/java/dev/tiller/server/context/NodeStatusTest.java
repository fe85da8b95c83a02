package dev.tiller.server.context;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Member;
import dev.tiller.protocol.wire.PeerStatus;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeStatusTest {
  /** A letter is a server's site, and '-' none. A suffix '?' is silent, and '*' a non-voter. */
  @ParameterizedTest
  @CsvSource({
    "a a b b c, ''",
    "a a a b b, a",
    "a a b b, a b",
    "a a? b b c, b",
    "a a b b c?, a b",
    "a a b b c*, a b",
    "a a* a* b c, ''",
    "- - - a b, ''",
    "a a a - -, a"
  })
  void siteIsCriticalIfTheOtherResponsiveVotersAreNoMajority(String layout, String expected) {
    List<NodeStatus.Server> servers =
        List.of(layout.split(" ")).stream()
            .map(server ->
                new NodeStatus.Server(
                    Member.newBuilder().setVoter(!server.endsWith("*")).build(),
                    PeerStatus.newBuilder().setSite(server.replaceAll("\\W", "")).build(),
                    !server.endsWith("?"),
                    0))
            .toList();

    assertThat(
            String.join(" ", new NodeStatus(1, 1, 1, true, true, "", servers).listCriticalSites()))
        .isEqualTo(expected);
  }
}
