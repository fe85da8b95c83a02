package dev.tiller.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Registration;
import org.junit.jupiter.api.Test;

class RegistrationsTest {
  @Test
  void addressIsAtMostAsLongAsADnsName() {
    Registration.Builder registration =
        Registration.newBuilder().setProtocolLevel(1).setIncarnation(1);
    registration.getInfoBuilder().setName("a").setAddress("x".repeat(255));
    assertThat(Registrations.findProblem(registration.build(), "a")).isNull();

    registration.getInfoBuilder().setAddress("x".repeat(256));
    assertThat(Registrations.findProblem(registration.build(), "a"))
        .isEqualTo("the worker's address exceeds 255 bytes");
  }
}
