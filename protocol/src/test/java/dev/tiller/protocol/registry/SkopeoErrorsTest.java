package dev.tiller.protocol.registry;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SkopeoErrorsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Requesting bearer token: invalid status code from registry 503 (Service Unavailable) | HTTP status 503
          reading manifest 1 in host/app: received unexpected HTTP status: 502 Bad Gateway | HTTP status 502
          reading manifest 1 in host/app: StatusCode: 429, slow | HTTP status 429
          reading manifest 1 in host/app: toomanyrequests: limit | HTTP status 429
          reading blob sha256:0: too many requests to registry | HTTP status 429
          Get "http://host/v2/app/manifests/1": EOF | a connection error
          writing blob: happened during read: unexpected EOF | a connection error
          dial tcp 127.0.0.1:1: connect: connection refused | connection refused
          (Mirrors also failed: [mirror/app:1: manifest unknown]): host/app:1: received unexpected HTTP status: 500 | HTTP status 500
          """)
  void outageIsTransient(String output, String expectedCause) {
    assertThat(SkopeoErrors.findTransientCause(output)).contains(expectedCause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "reading manifest 1 in host/app: StatusCode: 404, no",
        "reading manifest 1 in host/app: unknown: artifact library/app:1 not found",
        "reading manifest 1 in host/toomanyrequests: unauthorized: authentication required",
        "reading manifest eof in host/app: manifest unknown",
        "Error fetching blob: invalid status code from registry 403 (Forbidden)",
        "writing blob: happened during read: Digest did not match, expected sha256:0, got sha256:1"
      })
  void refusalIsPermanent(String output) {
    assertThat(SkopeoErrors.findTransientCause(output)).isEmpty();
  }

  @Test
  void messageLacksTheLogFormat() {
    assertThat(SkopeoErrors.extractMessage("time=\"0\" level=fatal msg=\"Get \\\"url\\\": EOF\"\n"))
        .isEqualTo("Get \"url\": EOF");
  }
}
