package dev.tiller.server.inputs;

import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.SecretVariable;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.Variable;
import dev.tiller.core.state.ClusterState;
import dev.tiller.protocol.wire.TaskInputs;
import dev.tiller.server.secrets.SecretsKeyFile;
import dev.tiller.server.templates.FileTemplate;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The inputs that all tasks of one revision of a job share, computed once for each change. */
final class RevisionInputs {
  private static final int MAX_INPUT_BYTES = 1 << 20;
  private static final long RETRY_NANOS = 1_000_000_000;

  private final String jobName;
  private final SecretsKeyFile keyFile;
  private final List<SecretVariable> secretVariables;
  private final Map<InlineFile, FileTemplate> templatesByFile = new LinkedHashMap<>();
  private final SortedSet<String> secretNames = new TreeSet<>();
  private final SortedSet<String> serviceNames = new TreeSet<>();
  // The secrets and lists of tasks from which the inputs were computed.
  private @Nullable List<@Nullable Object> sources;
  private long computedNanos;
  private TaskInputs inputs = TaskInputs.getDefaultInstance();

  RevisionInputs(String jobName, TaskTemplate template, SecretsKeyFile keyFile) {
    this.jobName = jobName;
    this.keyFile = keyFile;
    this.secretVariables = template.getSecretsList();
    secretVariables.forEach(variable -> secretNames.add(variable.getSecretName()));
    for (InlineFile file : template.getFilesList()) {
      if (file.getTemplate()) {
        var parsed = new FileTemplate(file.getContent());
        templatesByFile.put(file, parsed);
        secretNames.addAll(parsed.getSecretNames());
        serviceNames.addAll(parsed.getServiceNames());
      }
    }
  }

  TaskInputs getInputs() {
    return inputs;
  }

  /** Returns whether the inputs have changed. */
  boolean refreshInputs(ClusterState state, ServiceCache services, long nowNanos) {
    List<@Nullable Object> current = new ArrayList<>();
    secretNames.forEach(name -> current.add(findSecret(state, name)));
    serviceNames.forEach(
        name -> current.add(services.getTasks(state, resolveName(name), nowNanos)));
    // A missing key file can appear without any change of the state.
    boolean retry = !inputs.getError().isEmpty() && nowNanos - computedNanos > RETRY_NANOS;
    if (current.equals(sources) && !retry) {
      return false;
    }
    sources = current;
    computedNanos = nowNanos;
    TaskInputs previous = inputs;
    inputs = computeInputs(state, services, nowNanos);
    return !inputs.equals(previous);
  }

  private TaskInputs computeInputs(ClusterState state, ServiceCache services, long nowNanos) {
    TaskInputs.Builder result = TaskInputs.newBuilder();
    templatesByFile.forEach((file, template) -> {
      try {
        Map<String, Object> values = new HashMap<>();
        for (String name : template.getSecretNames()) {
          values.put(FileTemplate.SECRET_PREFIX + name, readSecret(state, name));
        }
        for (String name : template.getServiceNames()) {
          values.put(
              FileTemplate.SERVICE_PREFIX + name,
              services.getTasks(state, resolveName(name), nowNanos));
        }
        result.addFiles(file.toBuilder().setContent(template.render(values)));
      } catch (IOException | IllegalArgumentException failure) {
        result.setError("template %s: %s".formatted(file.getPath(), failure.getMessage()));
      }
    });
    for (SecretVariable variable : secretVariables) {
      try {
        result.addEnv(
            Variable.newBuilder()
                .setName(variable.getName())
                .setValue(readSecret(state, variable.getSecretName())));
      } catch (IOException failure) {
        result.setError("variable %s: %s".formatted(variable.getName(), failure.getMessage()));
      }
    }
    TaskInputs built = result.build();
    return built.getSerializedSize() <= MAX_INPUT_BYTES
        ? built
        : TaskInputs.newBuilder()
            .setError(
                "the secrets and rendered templates total %d bytes; the limit is %d"
                    .formatted(built.getSerializedSize(), MAX_INPUT_BYTES))
            .build();
  }

  private String readSecret(ClusterState state, String name) throws IOException {
    Secret secret = findSecret(state, name);
    if (secret == null) {
      throw new IOException("secret %s does not exist".formatted(name));
    }
    return keyFile.readKey().decryptSecret(secret);
  }

  private @Nullable Secret findSecret(ClusterState state, String name) {
    return state.getSecrets().findSecret(resolveName(name));
  }

  private String resolveName(String name) {
    return Namespaces.qualifyName(Namespaces.getNamespace(jobName), name);
  }
}
