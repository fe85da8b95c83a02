package dev.tiller.client.model;

import dev.tiller.client.model.JobDefinition.Artifact;
import dev.tiller.client.model.JobDefinition.Command;
import dev.tiller.client.model.JobDefinition.Constraint;
import dev.tiller.client.model.JobDefinition.HealthCheck;
import dev.tiller.client.model.JobDefinition.InlineFile;
import dev.tiller.client.model.JobDefinition.Parameters;
import dev.tiller.client.model.JobDefinition.Resources;
import dev.tiller.client.model.JobDefinition.Restart;
import dev.tiller.client.model.JobDefinition.Schedule;
import dev.tiller.client.model.JobDefinition.Update;
import dev.tiller.client.model.JobDefinition.Volume;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link JobDefinition}. A field that is not set, or is set to null, takes its default.
 */
public final class JobDefinitionBuilder {
  private final String name;
  private @Nullable String namespace;
  private @Nullable JobType type;
  private @Nullable Integer count;
  private @Nullable Integer parallelism;
  private @Nullable Boolean gang;
  private @Nullable List<String> command;
  private @Nullable Map<String, String> env;
  private @Nullable Resources resources;
  private @Nullable Integer priority;
  private @Nullable List<String> datacenters;
  private @Nullable List<Constraint> constraints;
  private @Nullable List<JobDefinition.Affinity> affinities;
  private @Nullable String spread;
  private @Nullable Update update;
  private @Nullable String lease;
  private @Nullable List<InlineFile> files;
  private @Nullable String stopSignal;
  private @Nullable String stopTimeout;
  private @Nullable HealthCheck healthCheck;
  private @Nullable String timeout;
  private @Nullable Restart restart;
  private @Nullable Integer maxUnavailable;
  private @Nullable Schedule schedule;
  private @Nullable Parameters parameters;
  private @Nullable List<String> dependsOn;
  private @Nullable Map<String, String> secrets;
  private @Nullable List<String> tags;
  private JobDefinition.@Nullable Export export;
  private @Nullable Map<String, String> labels;
  private @Nullable String surgeAfter;
  private @Nullable String shutdownDelay;
  private @Nullable String image;
  private @Nullable String registrySecret;
  private @Nullable String user;
  private @Nullable List<String> args;
  private @Nullable List<String> capAdd;
  private @Nullable List<String> capDrop;
  private @Nullable List<Artifact> artifacts;
  private @Nullable List<Volume> volumes;
  private @Nullable List<Command> init;
  private @Nullable List<Command> sidecars;

  JobDefinitionBuilder(String name) {
    this.name = name;
  }

  public JobDefinitionBuilder namespace(@Nullable String namespace) {
    this.namespace = namespace;
    return this;
  }

  public JobDefinitionBuilder type(@Nullable JobType type) {
    this.type = type;
    return this;
  }

  public JobDefinitionBuilder count(@Nullable Integer count) {
    this.count = count;
    return this;
  }

  public JobDefinitionBuilder gang(@Nullable Boolean gang) {
    this.gang = gang;
    return this;
  }

  public JobDefinitionBuilder parallelism(@Nullable Integer parallelism) {
    this.parallelism = parallelism;
    return this;
  }

  public JobDefinitionBuilder command(@Nullable List<String> command) {
    this.command = command;
    return this;
  }

  public JobDefinitionBuilder env(@Nullable Map<String, String> env) {
    this.env = env;
    return this;
  }

  public JobDefinitionBuilder resources(@Nullable Resources resources) {
    this.resources = resources;
    return this;
  }

  public JobDefinitionBuilder priority(@Nullable Integer priority) {
    this.priority = priority;
    return this;
  }

  public JobDefinitionBuilder datacenters(@Nullable List<String> datacenters) {
    this.datacenters = datacenters;
    return this;
  }

  public JobDefinitionBuilder constraints(@Nullable List<Constraint> constraints) {
    this.constraints = constraints;
    return this;
  }

  public JobDefinitionBuilder affinities(@Nullable List<JobDefinition.Affinity> affinities) {
    this.affinities = affinities;
    return this;
  }

  public JobDefinitionBuilder spread(@Nullable String spread) {
    this.spread = spread;
    return this;
  }

  public JobDefinitionBuilder update(@Nullable Update update) {
    this.update = update;
    return this;
  }

  public JobDefinitionBuilder lease(@Nullable String lease) {
    this.lease = lease;
    return this;
  }

  public JobDefinitionBuilder files(@Nullable List<InlineFile> files) {
    this.files = files;
    return this;
  }

  public JobDefinitionBuilder stopSignal(@Nullable String stopSignal) {
    this.stopSignal = stopSignal;
    return this;
  }

  public JobDefinitionBuilder stopTimeout(@Nullable String stopTimeout) {
    this.stopTimeout = stopTimeout;
    return this;
  }

  public JobDefinitionBuilder healthCheck(@Nullable HealthCheck healthCheck) {
    this.healthCheck = healthCheck;
    return this;
  }

  public JobDefinitionBuilder timeout(@Nullable String timeout) {
    this.timeout = timeout;
    return this;
  }

  public JobDefinitionBuilder restart(@Nullable Restart restart) {
    this.restart = restart;
    return this;
  }

  public JobDefinitionBuilder maxUnavailable(@Nullable Integer maxUnavailable) {
    this.maxUnavailable = maxUnavailable;
    return this;
  }

  public JobDefinitionBuilder schedule(@Nullable Schedule schedule) {
    this.schedule = schedule;
    return this;
  }

  public JobDefinitionBuilder parameters(@Nullable Parameters parameters) {
    this.parameters = parameters;
    return this;
  }

  public JobDefinitionBuilder dependsOn(@Nullable List<String> dependsOn) {
    this.dependsOn = dependsOn;
    return this;
  }

  /** Maps the names of variables to those of secrets. */
  public JobDefinitionBuilder secrets(@Nullable Map<String, String> secrets) {
    this.secrets = secrets;
    return this;
  }

  public JobDefinitionBuilder labels(@Nullable Map<String, String> labels) {
    this.labels = labels;
    return this;
  }

  public JobDefinitionBuilder export(JobDefinition.@Nullable Export export) {
    this.export = export;
    return this;
  }

  public JobDefinitionBuilder tags(@Nullable List<String> tags) {
    this.tags = tags;
    return this;
  }

  public JobDefinitionBuilder surgeAfter(@Nullable String surgeAfter) {
    this.surgeAfter = surgeAfter;
    return this;
  }

  public JobDefinitionBuilder shutdownDelay(@Nullable String shutdownDelay) {
    this.shutdownDelay = shutdownDelay;
    return this;
  }

  public JobDefinitionBuilder image(@Nullable String image) {
    this.image = image;
    return this;
  }

  public JobDefinitionBuilder registrySecret(@Nullable String registrySecret) {
    this.registrySecret = registrySecret;
    return this;
  }

  public JobDefinitionBuilder user(@Nullable String user) {
    this.user = user;
    return this;
  }

  public JobDefinitionBuilder args(@Nullable List<String> args) {
    this.args = args;
    return this;
  }

  public JobDefinitionBuilder capAdd(@Nullable List<String> capAdd) {
    this.capAdd = capAdd;
    return this;
  }

  public JobDefinitionBuilder capDrop(@Nullable List<String> capDrop) {
    this.capDrop = capDrop;
    return this;
  }

  public JobDefinitionBuilder artifacts(@Nullable List<Artifact> artifacts) {
    this.artifacts = artifacts;
    return this;
  }

  public JobDefinitionBuilder volumes(@Nullable List<Volume> volumes) {
    this.volumes = volumes;
    return this;
  }

  public JobDefinitionBuilder init(@Nullable List<Command> init) {
    this.init = init;
    return this;
  }

  public JobDefinitionBuilder sidecars(@Nullable List<Command> sidecars) {
    this.sidecars = sidecars;
    return this;
  }

  public JobDefinition build() {
    return new JobDefinition(
        name,
        type,
        count,
        parallelism,
        gang,
        command,
        env,
        resources,
        priority,
        datacenters,
        constraints,
        affinities,
        spread,
        update,
        lease,
        files,
        stopSignal,
        stopTimeout,
        healthCheck,
        timeout,
        restart,
        maxUnavailable,
        schedule,
        parameters,
        dependsOn,
        secrets,
        tags,
        export,
        surgeAfter,
        shutdownDelay,
        image,
        registrySecret,
        user,
        args,
        capAdd,
        capDrop,
        artifacts,
        volumes,
        init,
        sidecars,
        namespace,
        labels);
  }
}
