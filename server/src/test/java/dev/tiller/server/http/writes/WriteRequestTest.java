package dev.tiller.server.http.writes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import dev.tiller.client.ApiHeaders;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.Token;
import dev.tiller.server.http.messages.Caller;
import io.vertx.core.MultiMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WriteRequestTest {
  /** A repeat must match the record that an earlier release has stored. */
  @Test
  void requestHashIsTheHmacOfTheCanonicalJsonUnderEachCallersSecret() {
    for (String secret : List.of("first secret", "second secret")) {
      var request =
          new WriteRequest(
              new Caller(Token.getDefaultInstance(), secret),
              MultiMap.caseInsensitiveMultiMap().add(ApiHeaders.IDEMPOTENCY_KEY, "key"),
              false);
      request.addToHash(Map.of("b", 2, "a", "é"));

      assertThat(request.completeCommand(Command.newBuilder(), 0).getRequestHash())
          .isEqualTo(
              Hashing.hmacSha256(secret.getBytes(UTF_8))
                  .hashString("[\"\",{\"a\":\"é\",\"b\":2}]", UTF_8)
                  .asLong());
    }
  }
}
