package dev.tiller.cli.job;

import picocli.CommandLine.Option;

/** The option that lets a job change without its images' registries. */
public final class DigestOption {
  @Option(
      names = "--keep-digests",
      description =
          "Each image tag that the job already has keeps its digest, and its registry is not asked.")
  public boolean keepsDigests;
}
