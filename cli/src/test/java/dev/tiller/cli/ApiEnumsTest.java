package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.ClassPath;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.JobStatus;
import dev.tiller.client.model.Problem;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.exc.InvalidFormatException;

class ApiEnumsTest {
  /** A problem with an unknown outcome is not decoded; the client relies on its HTTP status. */
  static Stream<Class<?>> listModelEnums() throws IOException {
    return ClassPath.from(JobStatus.class.getClassLoader()).getAllClasses().stream()
        .filter(type -> type.getPackageName().equals(JobStatus.class.getPackageName()))
        .<Class<?>>map(ClassPath.ClassInfo::load)
        .filter(type -> type.isEnum() && type != Problem.Outcome.class);
  }

  @ParameterizedTest
  @MethodSource("listModelEnums")
  void valueOfANewerServerIsUnrecognized(Class<?> type) {
    Object constant = ApiJson.MAPPER.readValue("\"hibernating\"", type);

    assertThat(constant).hasToString("UNRECOGNIZED");
  }

  @ParameterizedTest
  @MethodSource("listModelEnums")
  void inputAcceptsOnlyKnownValues(Class<?> type) {
    for (String json : new String[] {"\"hibernating\"", "\"unrecognized\""}) {
      assertThatThrownBy(() -> ApiJson.createStrictReader(type).readValue(json))
          .isInstanceOf(InvalidFormatException.class);
    }
  }
}
