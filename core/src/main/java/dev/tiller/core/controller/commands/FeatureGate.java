package dev.tiller.core.controller.commands;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.tiller.core.decision.Results;
import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.Content;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a command that needs a higher feature level than the cluster has. The server that accepts
 * the command must check this, because an older leader ignores or stores the fields that it lacks.
 */
public final class FeatureGate {
  /** {@code name} is what the user wrote, such as a field of the job file. */
  private record Feature(String name, Predicate<Command> isUsedBy) {}

  /** What a server of 0.3.0 would mishandle, one feature in each line. */
  private static final List<Feature> LEVEL_4_FEATURES =
      List.of(
          new Feature(
              "registry_secret",
              command -> !command.getPutJob().getSpec().getTask().getRegistrySecret().isEmpty()),
          new Feature(
              "restart.at_most_once",
              command -> command.getPutJob().getSpec().getRestart().getAtMostOnce()),
          new Feature("gang", command -> command.getPutJob().getSpec().getGang()),
          new Feature("labels", command -> command.getPutJob().getSpec().getLabelsCount() > 0),
          new Feature("parallelism", command -> command.getPutJob().getSpec().getParallelism() > 0),
          new Feature("restart --failed", command -> command.getRestartJob().getOnlyFailed()),
          new Feature(
              "each of args, cpu_limit, memory_limit, cap_add, cap_drop, sub_path, a user's group,"
                  + " an absolute path, an env file, and a reference or dot in a variable",
              command ->
                  Capabilities.isRequired(
                      command.getPutJob().getSpec(), Capabilities.TASK_CONFIGURATION)),
          new Feature(
              "affinities", command -> command.getPutJob().getSpec().getAffinitiesCount() > 0),
          new Feature("export", command -> command.getPutJob().getSpec().hasExport()),
          new Feature("a template that lists exports", FeatureGate::listsExports),
          new Feature(
              "resources.cluster",
              command ->
                  command.getPutJob().getSpec().getTask().getResources().getClusterResourcesCount()
                      > 0),
          new Feature("a counted resource", Command::hasSetClusterResource),
          new Feature("a cordon", Command::hasCordonWorker),
          new Feature("permissions", command -> command.getPutToken().getPermissionsCount() > 0),
          new Feature(
              "single sign-on",
              command -> command.hasPutIdentityProvider() || command.hasDeleteIdentityProvider()),
          new Feature(
              "identity",
              command ->
                  command.hasRotateSigningKey()
                      || command.getPutJob().getSpec().getTask().getHasIdentity()),
          new Feature("rotating the secrets key", Command::hasReencryptSecrets),
          new Feature(
              "resources.devices",
              command ->
                  command.getPutJob().getSpec().getTask().getResources().getDevicesCount() > 0),
          new Feature(
              "a quota of devices",
              command -> command.getPutNamespace().getQuotaDevicesCount() > 0),
          new Feature("a release", Command::hasRelease),
          new Feature("changing single limits of a namespace", Command::hasRetainedLimits));

  private static final Pattern EXPORTS_SECTION =
      Pattern.compile("\\{\\{\\s*[#^]\\s*(exports|routes)\\b");

  private FeatureGate() {}

  /** The files of a packed spec are in its chunks. */
  private static boolean listsExports(Command command) {
    PutJob put = command.getPutJob();
    ByteString chunks =
        ByteString.copyFrom(Lists.transform(put.getContentsList(), Content::getData));
    return EXPORTS_SECTION.matcher(chunks.toStringUtf8()).find()
        || put.getSpec().getTask().getFilesList().stream()
            .anyMatch(
                file -> file.getTemplate() && EXPORTS_SECTION.matcher(file.getContent()).find());
  }

  public static @Nullable CommandResult findRefusal(ClusterState state, Command command) {
    if (FeatureLevels.hasLevel4(state)) {
      return null;
    }
    for (Feature feature : LEVEL_4_FEATURES) {
      if (feature.isUsedBy().test(command)) {
        return Results.createError(
            CommandResult.Code.CONFLICT,
            "%s requires version 0.4.0 on every server",
            feature.name());
      }
    }
    return null;
  }
}
