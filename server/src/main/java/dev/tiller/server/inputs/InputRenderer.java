package dev.tiller.server.inputs;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.tiller.client.model.ExportedService;
import dev.tiller.client.model.TaskAddress;
import dev.tiller.core.model.EnvFile;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.SecretVariable;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.Variable;
import dev.tiller.core.state.ClusterState;
import dev.tiller.protocol.inputs.FileVariances;
import dev.tiller.protocol.wire.FileVariance;
import dev.tiller.protocol.wire.TaskInputs;
import dev.tiller.server.secrets.RegistrySecrets;
import dev.tiller.server.templates.ExportValues;
import dev.tiller.server.templates.FileTemplate;
import dev.tiller.server.templates.RenderBudget;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Computes the inputs that all tasks of one revision of a job share, at a bounded cost. */
final class InputRenderer {
  /** The most bytes of small inputs, which never wait for larger ones. */
  static final int SMALL_BYTES = 16 << 10;

  private static final int SMALL_STEP_COUNT = 5_000;
  private static final int MAX_BYTES = 1 << 20;
  private static final int MAX_STEP_COUNT = 1_000_000;

  /** A file that is too large with this much of each namespace's exports fails to render. */
  private static final int MIN_EXPORT_SHARE_BYTES = 60_000;

  /**
   * @param digest equal for equal inputs
   * @param restartDigest the same, without the JWTs and the files that restart no task
   * @param restartsForJobs a file that restarts its task lists a job
   * @param awaitsKey a secret could not be decrypted, which a key file can mend at any time
   * @param secretsUpdatedAtMs the latest change of a secret that the inputs name
   */
  record Rendering(
      TaskInputs inputs,
      HashCode digest,
      HashCode restartDigest,
      boolean restartsForJobs,
      Sources sources,
      boolean awaitsKey,
      long secretsUpdatedAtMs) {}

  private final SecretCache secrets;
  private final ServiceCache services;
  private final ExportCache exports;

  /** Makes equal files one object for as long as a cache or a queued message has it. */
  private final Cache<HashCode, ByteString> contentsByHash =
      CacheBuilder.newBuilder().concurrencyLevel(1).weakValues().build();

  InputRenderer(SecretCache secrets, ServiceCache services, ExportCache exports) {
    this.secrets = secrets;
    this.services = services;
    this.exports = exports;
  }

  /** Returns null only if {@code small}, and the inputs take more bytes or work than small ones. */
  @Nullable Rendering renderInputs(
      ClusterState state,
      String namespace,
      TaskTemplate task,
      TaskIdentity identity,
      boolean small,
      long nowNanos) {
    List<InlineFile> files = task.getFilesList().stream().filter(InlineFile::getTemplate).toList();
    if (small && files.stream().mapToInt(InlineFile::getSerializedSize).sum() > SMALL_BYTES) {
      return null;
    }
    long shareBytes = Long.MAX_VALUE;
    while (true) {
      var run = new Run(state, namespace, small, nowNanos, shareBytes);
      addParts(run, task, files, identity);
      if (small && run.isExceeded()) {
        return null;
      }
      shareBytes = Math.min(MAX_BYTES, shareBytes) * 2 / 3;
      if (!run.isExceeded() || !run.listsExports || shareBytes < MIN_EXPORT_SHARE_BYTES) {
        return run.buildRendering();
      }
    }
  }

  private static void addParts(
      Run run, TaskTemplate task, List<InlineFile> files, TaskIdentity identity) {
    for (InlineFile file : files) {
      if (file.hasIdentity()) {
        run.addPart("identity " + file.getPath(), () -> run.addIdentity(file, identity));
      } else {
        run.addBudgetedPart("template " + file.getPath(), () -> run.addFile(file));
      }
    }
    for (SecretVariable variable : task.getSecretsList()) {
      run.addBudgetedPart("variable " + variable.getName(), () -> run.addVariable(variable));
    }
    if (!task.getRegistrySecret().isEmpty()) {
      run.addBudgetedPart("registry_secret", () -> run.addRegistryAuth(task.getRegistrySecret()));
    }
  }

  private static Map<String, Object> toValues(TaskAddress address, boolean marksTaskId) {
    return Map.of(
        "address", address.address(),
        "ports", address.ports(),
        "task_id", marksTaskId ? FileVariances.markTaskId(address.taskId()) : address.taskId(),
        "slot", address.slot(),
        "worker", address.worker(),
        "datacenter", address.datacenter());
  }

  private static HashCode hashContent(ByteString content) {
    return Hashing.sha256().hashBytes(content.asReadOnlyByteBuffer());
  }

  private final class Run {
    private final ClusterState state;
    private final String namespace;
    private final long nowNanos;
    private final RenderBudget outputBudget;
    // Limits the secrets that templates read, which need not appear in the output.
    private final RenderBudget secretBudget;
    private final Sources sources;
    private final Map<String, ByteString> templateSecrets = new LinkedHashMap<>();
    private final TaskInputs.Builder inputs = TaskInputs.newBuilder();
    private final Hasher digest = Hashing.sha256().newHasher();
    private final long exportShareBytes;
    private final boolean small;
    private final Hasher restartDigest = Hashing.sha256().newHasher();
    private boolean hasExceededBudget;
    private boolean restartsForJobs;
    private boolean listsExports;
    private boolean awaitsKey;
    private long secretsUpdatedAtMs;

    Run(ClusterState state, String namespace, boolean small, long nowNanos, long exportShareBytes) {
      this.exportShareBytes = exportShareBytes;
      this.small = small;
      this.state = state;
      this.namespace = namespace;
      this.nowNanos = nowNanos;
      int maxBytes = small ? SMALL_BYTES : MAX_BYTES;
      this.outputBudget = new RenderBudget(maxBytes, small ? SMALL_STEP_COUNT : MAX_STEP_COUNT);
      this.secretBudget = new RenderBudget(maxBytes, 0);
      this.sources = new Sources(namespace);
    }

    boolean isExceeded() {
      return hasExceededBudget;
    }

    void addBudgetedPart(String description, Runnable adder) {
      hasExceededBudget |= outputBudget.isExceeded();
      if (!(small && hasExceededBudget)
          && !outputBudget.isExceeded()
          && !secretBudget.isExceeded()) {
        addPart(description, adder);
      }
    }

    /** A part that fails leaves the others, so that a running task still gets their updates. */
    void addPart(String description, Runnable adder) {
      long outputBytes = outputBudget.getByteCount();
      try {
        adder.run();
      } catch (IllegalArgumentException failure) {
        inputs.setError(description + ": " + failure.getMessage());
        hasExceededBudget |= outputBudget.isExceeded() || secretBudget.isExceeded();
        outputBudget.discardOutput(outputBytes);
      }
    }

    void addFile(InlineFile file) {
      var template = new FileTemplate(file.getContent());
      Map<String, Object> values = new HashMap<>();
      for (String name : template.getSecretNames()) {
        if (!templateSecrets.containsKey(name)) {
          templateSecrets.put(name, readSecret(name, secretBudget));
        }
        values.put(
            FileTemplate.SECRET_PREFIX + name,
            file.getEnv()
                ? EnvFile.createPlaceholder(name)
                : templateSecrets.get(name).toStringUtf8());
      }
      for (String name : template.getVariableNames()) {
        values.put(
            FileTemplate.VARIABLE_PREFIX + name,
            EnvFile.createPlaceholder(EnvFile.VARIABLE_KEY_PREFIX + name));
      }
      if (!template.getExportSections().isEmpty()) {
        sources.addExports();
        listsExports = true;
        List<ExportedService> exported = exports.getServices(state, namespace, nowNanos);
        values.putAll(
            ExportValues.createValues(
                template,
                exportShareBytes == Long.MAX_VALUE
                    ? exported
                    : ExportShares.limitNamespaces(exported, exportShareBytes)));
      }
      boolean restarts = file.getOnChange().equals(FileTemplate.RESTART_ACTION);
      FileVariance.Builder variance = FileVariance.newBuilder();
      boolean hasMarks = false;
      for (String name : template.getServiceNames()) {
        String jobName = Namespaces.qualifyName(namespace, name);
        sources.addJob(jobName);
        List<TaskAddress> addresses = services.getAddresses(state, jobName, restarts, nowNanos);
        boolean marksTaskIds =
            restarts && template.usesTaskId() && services.mayHaveEarlierTaskIds(jobName);
        hasMarks |= marksTaskIds;
        if (restarts && services.lacksAddress(jobName)) {
          variance.setLacksAddress(true);
        } else if (restarts && template.getServiceNames().size() > 1) {
          String key = FileVariances.getListKeyPrefix(file.getPath()) + name;
          addSourceDigest(key, ListDigests.hashAddresses(addresses, template.getFieldNames()));
          if (template.usesTaskId() && !marksTaskIds) {
            addSourceDigest(key + "\0task_id", ListDigests.hashTaskIds(addresses));
          }
        }
        values.put(
            FileTemplate.SERVICE_PREFIX + name,
            Lists.transform(addresses, address -> toValues(address, marksTaskIds)));
      }
      String text = template.render(values, outputBudget);
      if (file.getEnv()) {
        text =
            EnvFile.replacePlaceholders(
                text,
                key ->
                    key.startsWith(EnvFile.VARIABLE_KEY_PREFIX)
                        ? EnvFile.createPlaceholder(key)
                        : chargeSecret(key));
      }
      ByteString content =
          ByteString.copyFromUtf8(hasMarks ? FileVariances.removeMarks(text, variance) : text);
      if (hasMarks || variance.getLacksAddress()) {
        inputs.putVariances(file.getPath(), variance.build());
        digest.putBytes(variance.build().toByteArray());
      }
      if (restarts
          && !template.getServiceNames().isEmpty()
          && !template.getSecretNames().isEmpty()) {
        addSourceDigest(file.getPath(), ByteString.copyFrom(hashSecrets(template)));
      }
      HashCode hash = hashContent(content);
      digest.putUnencodedChars(file.getPath()).putBytes(hash.asBytes());
      if (restarts) {
        restartDigest.putUnencodedChars(file.getPath()).putBytes(hash.asBytes());
        restartsForJobs |= !template.getServiceNames().isEmpty();
      }
      inputs.addFiles(
          file.toBuilder()
              .setContentBytes(contentsByHash.asMap().computeIfAbsent(hash, _ -> content)));
    }

    /** Returns the value of a secret that a template has read, and counts it as output. */
    private String chargeSecret(String name) {
      ByteString value = templateSecrets.getOrDefault(name, ByteString.EMPTY);
      outputBudget.addBytes(value.size());
      return value.toStringUtf8();
    }

    void addIdentity(InlineFile file, TaskIdentity identity) {
      if (identity.isOnWorkerOnly()) {
        return;
      }
      String token = identity.tokensByPath().get(file.getPath());
      if (token == null) {
        throw new IllegalArgumentException(identity.error());
      }
      digest.putUnencodedChars(token);
      inputs.addFiles(file.toBuilder().setContent(token)).setIdentityStamp(identity.toStamp());
    }

    private void addSourceDigest(String key, ByteString sourceDigest) {
      inputs.putSourceDigests(key, sourceDigest);
      digest.putBytes(sourceDigest.asReadOnlyByteBuffer());
    }

    private byte[] hashSecrets(FileTemplate template) {
      Hasher hasher = Hashing.sha256().newHasher();
      for (String name : new TreeSet<>(template.getSecretNames())) {
        ByteString value = Objects.requireNonNull(templateSecrets.get(name));
        hasher.putInt(value.size()).putBytes(value.asReadOnlyByteBuffer());
      }
      return hasher.hash().asBytes();
    }

    void addVariable(SecretVariable variable) {
      ByteString value = readSecret(variable.getSecretName(), outputBudget);
      byte[] hash = hashContent(value).asBytes();
      digest.putUnencodedChars(variable.getName()).putBytes(hash);
      restartDigest.putBytes(hash);
      inputs.addEnv(Variable.newBuilder().setName(variable.getName()).setValueBytes(value));
    }

    void addRegistryAuth(String secretName) {
      String value = readSecret(secretName, outputBudget).toStringUtf8();
      String authFile = RegistrySecrets.parseAuthFile(secretName, value);
      digest.putUnencodedChars(authFile);
      inputs
          .setRegistryAuth(authFile)
          .addAllSecretValues(RegistrySecrets.listCredentials(authFile));
    }

    Rendering buildRendering() {
      if (isExceeded()) {
        // Only a task that starts needs these, and none can.
        inputs.clearEnv();
      }
      templateSecrets.values().forEach(inputs::addSecretValuesBytes);
      digest.putUnencodedChars(inputs.getError());
      return new Rendering(
          inputs.build(),
          digest.hash(),
          restartDigest.hash(),
          restartsForJobs,
          sources,
          awaitsKey,
          secretsUpdatedAtMs);
    }

    private ByteString readSecret(String name, RenderBudget budget) {
      String qualifiedName = Namespaces.qualifyName(namespace, name);
      sources.addSecret(qualifiedName);
      Secret secret = state.getSecrets().findSecret(qualifiedName);
      if (secret == null) {
        throw new IllegalArgumentException("secret %s does not exist".formatted(name));
      }
      secretsUpdatedAtMs = Math.max(secretsUpdatedAtMs, secret.getUpdatedAtMs());
      try {
        ByteString value = secrets.getValue(secret);
        budget.addBytes(value.size());
        return value;
      } catch (IOException failure) {
        awaitsKey = true;
        throw new IllegalArgumentException(failure.getMessage(), failure);
      }
    }
  }
}
