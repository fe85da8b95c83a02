package dev.tiller.cli.admin;

import static java.util.Objects.requireNonNullElse;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Booleans;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.EnvironmentFile;
import dev.tiller.cli.support.ExitCodes;
import dev.tiller.cli.support.Output;
import dev.tiller.cli.support.ServerPorts;
import dev.tiller.cli.support.Table;
import dev.tiller.client.Api;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.AddServerRequest;
import dev.tiller.client.model.ChangeOutcome;
import dev.tiller.client.model.ClusterStatus;
import dev.tiller.client.model.ServerRole;
import dev.tiller.client.model.ServerStatus;
import dev.tiller.core.model.Member;
import dev.tiller.server.admin.ClusterFiles;
import dev.tiller.server.admin.ClusterInitializer;
import dev.tiller.server.admin.ClusterRecovery;
import dev.tiller.server.config.ServerConfig;
import dev.tiller.server.config.ServerConfigFile;
import dev.tiller.server.jobspec.Fields;
import dev.tiller.server.log.storage.LocalDisk;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tiller cluster}. */
@Command(
    name = "cluster",
    description = "Create, inspect and repair the cluster of servers.",
    synopsisSubcommandLabel = "COMMAND",
    addMethodSubcommands = false)
public final class ClusterCommands {
  private static final String ADDRESS_DESCRIPTION =
      "HOST or HOST:PORT of a server. It uses 4 ports from PORT, by default 7400.";
  private static final Duration REACHABLE_TIMEOUT = Duration.ofSeconds(10);
  private static final String DIRECTORY_DESCRIPTION = "The empty or absent directory to write to.";

  /** The arguments that {@code init} and {@code restore} share. */
  static final class NewClusterOptions {
    @Parameters(
        paramLabel = "ADDRESS",
        arity = "1..*",
        split = ",",
        description = ADDRESS_DESCRIPTION)
    List<String> addresses = new ArrayList<>();

    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = DIRECTORY_DESCRIPTION)
    Path directory = Path.of("");

    @Option(
        names = "--sites",
        split = ",",
        paramLabel = "SITE",
        description = "The site of each server, in the order of the addresses, such as a,a,b,b,c.")
    List<String> sites = new ArrayList<>();

    @Option(
        names = "--non-voters",
        split = ",",
        paramLabel = "ADDRESS",
        description =
            "Further servers, which plan and serve but do not vote. They follow the voters.")
    List<String> nonVoterAddresses = new ArrayList<>();

    List<Member> parseMembers() {
      List<String> allAddresses =
          Stream.concat(addresses.stream(), nonVoterAddresses.stream()).toList();
      if (!sites.isEmpty() && sites.size() != allAddresses.size()) {
        throw new CommandException(
            "--sites has %d values for %d servers; give one for each"
                .formatted(sites.size(), allAddresses.size()));
      }
      sites.forEach(ClusterCommands::checkSite);
      return IntStream.range(0, allAddresses.size())
          .mapToObj(index ->
              ServerPorts.parseVoter(index + 1, allAddresses.get(index)).toBuilder()
                  .setVoter(index < addresses.size())
                  .build())
          .toList();
    }
  }

  /** The result of {@code init} and {@code restore}. */
  record NewCluster(String envFile, String joinTokenFile, List<NewServer> servers) {}

  /** A server directory that is ready to be moved to its host. */
  record NewServer(int id, String host, int workerPort, String directory) {}

  /** The result of {@code backup}. */
  record BackupFile(String file, long sizeBytes) {}

  /** The result of {@code recover}. */
  record Recovery(int serverId, @Nullable Set<Integer> survivorIds) {}

  @Command(
      name = "init",
      description = "Write the CA, tokens and server directories of a new cluster.")
  void initializeCluster(
      @Mixin NewClusterOptions options,
      @Option(
              names = "--max-lease",
              paramLabel = "DURATION",
              description = "The longest lease that a job may ask for, up to 7d. Default: 5m.")
          @Nullable String maxLease,
      @Mixin Output output)
      throws IOException {
    List<Member> members = options.parseMembers();
    finishNewCluster(
        ClusterInitializer.initializeCluster(
            options.directory, members, ServerConfigFile.parseMaxLease(maxLease)),
        members,
        options.sites,
        output);
  }

  @Command(
      name = "restore",
      description = "Like `init`, for a new cluster that starts from a backup.")
  void restoreCluster(
      @Mixin NewClusterOptions options,
      @Option(
              names = "--backup",
              required = true,
              paramLabel = "FILE",
              description = "A file that `cluster backup` wrote.")
          Path backupFile,
      @Option(
              names = "--secrets-key",
              paramLabel = "FILE",
              description = "The old cluster's secrets.key. Required if the backup holds secrets.")
          @Nullable Path keyFile,
      @Option(
              names = "--drop-secrets",
              description = "Restore without the secrets, if their key is lost.")
          boolean dropSecrets,
      @Mixin Output output)
      throws IOException {
    List<Member> members = options.parseMembers();
    finishNewCluster(
        ClusterInitializer.restoreCluster(
            options.directory, members, backupFile, keyFile, dropSecrets),
        members,
        options.sites,
        output);
  }

  @Command(
      name = "status",
      description = "Show the servers. Exits with 1 unless one confirms a quorum.")
  int printStatus(@Mixin ClientOptions client, @Mixin Output output) {
    ClusterStatus status = client.execute(Api.getCluster());
    output.printResult(status, () -> ClusterViews.renderStatus(status));
    return status.linearizable() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }

  @Command(name = "repairs", description = "List repaired, rejected and quarantined records.")
  void listRepairs(@Mixin ClientOptions client, @Mixin Output output) {
    output.printRows(client.listAll(Api.listRepairs()), ClusterViews.createRepairTable());
  }

  @Command(
      name = "backup",
      description = "Write a consistent copy of the cluster's state to a new file.")
  void writeBackup(
      @Parameters(paramLabel = "FILE") Path path,
      @Option(
              names = "--keep",
              paramLabel = "COUNT",
              description =
                  "FILE is a directory: add a dated backup to it, and keep only the newest COUNT.")
          @Nullable Integer keptCount,
      @Mixin ClientOptions client,
      @Mixin Output output)
      throws IOException {
    BackupDirectory directory = keptCount == null ? null : BackupDirectory.create(path, keptCount);
    Path file = directory == null ? path : directory.getFile(Instant.now());
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    long byteCount = BackupDownload.downloadBackup(client, file);
    if (directory != null) {
      directory.deleteOldFiles(file);
    }
    output.printMessage(
        new BackupFile(file.toString(), byteCount),
        "Wrote %d bytes to %s".formatted(byteCount, file));
  }

  @Command(
      name = "rotate-ca",
      description = "Replace the CA while the cluster runs: once to begin, and once with --finish.")
  int rotateCa(@Mixin CaRotation rotation, @Mixin ClientOptions client)
      throws IOException, InterruptedException {
    return rotation.rotateCa(client);
  }

  @Command(
      name = "rotate-secrets-key",
      description = "Replace the key of the secrets while the cluster runs.")
  void rotateSecretsKey(@Mixin SecretsKeyRotation rotation, @Mixin ClientOptions client)
      throws IOException {
    rotation.rotateKey(client);
  }

  @Command(
      name = "rotate-signing-key",
      description = "Create the first or a new key for the JWTs of tasks.")
  void rotateSigningKey(
      @Mixin SigningKeyOptions options, @Mixin ClientOptions client, @Mixin Output output) {
    output.printMessage(
        client.execute(Api.rotateSigningKey(options.createRequest())), "The new key is published");
  }

  @Command(
      name = "recover",
      description = "Restore the quorum of a cluster that waits. Run it on a stopped server.")
  void recoverServer(
      @Option(
              names = "--config",
              required = true,
              paramLabel = "PATH",
              description = "This server's directory or server.yaml.")
          Path configPath,
      @Option(
              names = "--survivors",
              split = ",",
              paramLabel = "ID",
              description =
                  "Shrink the cluster to these servers. Stop every server, and run this on each"
                      + " survivor with the same ids. Writes that only the others held are lost.")
          @Nullable Set<Integer> survivorIds,
      @Option(
              names = "--trust-disk",
              description =
                  "Declare that this rebooted server's disk is not an old copy, so that it votes"
                      + " at once. The membership stays.")
          boolean trustsDisk,
      @Option(
              names = "--keep-epoch",
              description =
                  "Declare that --survivors was run on another server by mistake, so that this"
                      + " server elects a leader again. The membership stays.")
          boolean keepsEpoch,
      @Mixin Output output)
      throws IOException {
    if (Booleans.countTrue(survivorIds != null, trustsDisk, keepsEpoch) != 1) {
      throw new CommandException("give exactly one of --survivors, --trust-disk and --keep-epoch");
    }
    ServerConfig config = ServerConfig.loadConfig(configPath);
    if (keepsEpoch) {
      ClusterRecovery.keepEpoch(config, LocalDisk.DEFAULT_MARK_DIRECTORY);
      output.printMessage(
          new Recovery(config.serverId(), null),
          "Server %d now keeps its epoch. Stop the servers of the mistaken recovery, and start it."
              .formatted(config.serverId()));
    } else if (survivorIds == null) {
      ClusterRecovery.trustDisk(config, LocalDisk.DEFAULT_MARK_DIRECTORY);
      output.printMessage(
          new Recovery(config.serverId(), null),
          "Server %d now trusts its disk. Start it before its machine reboots again."
              .formatted(config.serverId()));
    } else {
      List<Integer> unknownIds =
          ClusterRecovery.recoverServer(config, survivorIds, LocalDisk.DEFAULT_MARK_DIRECTORY);
      String unknownIdsNote =
          unknownIds.isEmpty()
              ? ""
              : " It knows no address of servers %s, and waits for them to contact it; if an id is wrong, run this again."
                  .formatted(unknownIds);
      output.printMessage(
          new Recovery(config.serverId(), survivorIds),
          "Server %d now has the members %s. Start it once every survivor is recovered.%s"
              .formatted(config.serverId(), survivorIds, unknownIdsNote));
    }
  }

  @Command(
      name = "init-server",
      description = "Write the directory of an additional or replacement server.")
  void initializeServer(
      @Parameters(paramLabel = "ADDRESS", description = ADDRESS_DESCRIPTION) String address,
      @Option(
              names = "--id",
              required = true,
              paramLabel = "ID",
              description = "An unused id, or that of the server to replace at the same address.")
          int serverId,
      @Option(
              names = "--cluster-dir",
              required = true,
              paramLabel = "DIR",
              description = "The directory that `cluster init` wrote.")
          Path clusterDirectory,
      @Option(
              names = "--dir",
              paramLabel = "DIR",
              description = "Default: server-ID in the cluster directory.")
          @Nullable Path directory,
      @Option(names = "--site", paramLabel = "SITE", description = "The server's site.")
          @Nullable String site,
      @Option(
              names = "--non-voter",
              description = "The server plans and serves, but does not vote.")
          boolean nonVoter,
      @Mixin ClientOptions client,
      @Mixin Output output)
      throws IOException {
    checkSite(site);
    Member server =
        ServerPorts.parseVoter(serverId, address).toBuilder().setVoter(!nonVoter).build();
    ClusterStatus cluster = client.execute(Api.getCluster());
    List<Member> members = cluster.servers().stream().map(ClusterCommands::toMember).toList();
    for (Member member : members) {
      if (member.getId() == serverId && !member.equals(server)) {
        throw new CommandException(
            "--id=%d belongs to the server at %s:%d; choose an unused id, or remove that server first"
                .formatted(serverId, member.getHost(), member.getHttpPort()));
      }
    }
    Path serverDirectory =
        requireNonNullElse(
            directory, new ClusterFiles(clusterDirectory).getServerDirectory(serverId));
    ClusterInitializer.initializeServer(
        serverDirectory,
        clusterDirectory,
        server,
        members,
        ServerConfigFile.parseMaxLease(cluster.maxLease()));
    if (site != null) {
      ServerConfigFile.writeSite(serverDirectory, site);
    }
    String nextStep =
        members.contains(server)
            ? "; it is already a member"
            : ", then run `tiller cluster add-server --id %d%s %s`"
                .formatted(serverId, nonVoter ? " --non-voter" : "", address);
    output.printMessage(
        describeServer(server, serverDirectory),
        "Wrote %s. Start it on %s%s.".formatted(serverDirectory, server.getHost(), nextStep));
  }

  @Command(name = "add-server", description = "Add a running server, which `init-server` prepared.")
  void addServer(
      @Parameters(paramLabel = "ADDRESS", description = ADDRESS_DESCRIPTION) String address,
      @Option(
              names = "--id",
              required = true,
              paramLabel = "ID",
              description = "The id given to `init-server`.")
          int serverId,
      @Option(
              names = "--non-voter",
              description = "The server plans and serves, but does not vote.")
          boolean nonVoter,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    Member server = ServerPorts.parseVoter(serverId, address);
    var request =
        new AddServerRequest(
            serverId,
            server.getHost(),
            server.getRaftPort(),
            server.getPeerPort(),
            server.getWorkerPort(),
            server.getHttpPort(),
            !nonVoter);
    // The leader itself waits only for a new voter. A repeat gets the first attempt's outcome.
    boolean needsCheck =
        nonVoter && !(client.idempotency.isExplicit() && mayBeMember(client, serverId));
    Acknowledgement result = client.execute(Api.addServer(request));
    if (needsCheck
        && result.outcome() != ChangeOutcome.UNCHANGED
        && !waitUntilReachable(client, serverId)) {
      client.execute(Api.removeServer(serverId));
      throw new CommandException(
          "serverId=%d did not answer, and was removed again; start it, with the same address, before adding it"
              .formatted(serverId));
    }
    output.printMessage(result, "Server %d is a member.".formatted(serverId));
  }

  @Command(name = "remove-server", description = "Remove a server from the cluster.")
  void removeServer(
      @Parameters(paramLabel = "ID") int serverId,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    Acknowledgement result = client.execute(Api.removeServer(serverId));
    output.printMessage(
        result,
        result.outcome() == ChangeOutcome.UNCHANGED
            ? "Server %d is not a member.".formatted(serverId)
            : "Server %d was removed.".formatted(serverId));
  }

  @Command(
      name = "release-hold",
      description = {
        "Let a restored or recovered cluster place tasks before its time has passed.",
        "Run it only once every worker of the old cluster has reconnected or is off. Otherwise a"
            + " slot can have two copies."
      })
  void releaseHold(@Mixin ClientOptions client, @Mixin Output output) {
    output.printMessage(client.execute(Api.releaseHold()), "The cluster places tasks.");
  }

  @Command(name = "transfer-leader", description = "Move leadership to another server.")
  void transferLeader(
      @Parameters(
              paramLabel = "ID",
              arity = "0..1",
              description = "Default: the most up-to-date voter.")
          @Nullable Integer serverId,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    client.execute(Api.transferLeader(serverId));
    ClusterStatus status = client.execute(Api.getCluster());
    if (status.leaderId() == null || (serverId != null && !serverId.equals(status.leaderId()))) {
      throw new CommandException(
          "after the transfer, the leader is " + requireNonNullElse(status.leaderId(), "unknown"));
    }
    output.printMessage(status, "Server %d is the leader.".formatted(status.leaderId()));
  }

  private static boolean mayBeMember(ClientOptions client, int serverId) {
    ClusterStatus status = client.execute(Api.getCluster());
    return !status.linearizable()
        || status.servers().stream().anyMatch(server -> server.id() == serverId);
  }

  private static boolean waitUntilReachable(ClientOptions client, int serverId) {
    long deadlineNanos = System.nanoTime() + REACHABLE_TIMEOUT.toNanos();
    while (client.execute(Api.getCluster()).servers().stream()
        .noneMatch(server -> server.id() == serverId && server.reachable())) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Uninterruptibles.sleepUninterruptibly(REACHABLE_TIMEOUT.dividedBy(50));
    }
    return true;
  }

  private static Member toMember(ServerStatus server) {
    return ServerPorts.createVoter(server.id(), server.host(), server.httpPort()).toBuilder()
        .setVoter(server.role() != ServerRole.NON_VOTER)
        .build();
  }

  private static NewServer describeServer(Member server, Path directory) {
    return new NewServer(
        server.getId(), server.getHost(), server.getWorkerPort(), directory.toString());
  }

  private static void checkSite(@Nullable String site) {
    if (site != null && !Fields.isName(site)) {
      throw new CommandException(
          "site=\"%s\" is not a name of letters, digits, '.', '_' and '-'".formatted(site));
    }
  }

  private static void finishNewCluster(
      ClusterFiles files, List<Member> members, List<String> sites, Output output)
      throws IOException {
    for (int index = 0; index < sites.size(); index++) {
      ServerConfigFile.writeSite(
          files.getServerDirectory(members.get(index).getId()), sites.get(index));
    }
    Path envFile = files.directory().resolve("env");
    EnvironmentFile.writeFile(envFile, files, members);
    var cluster =
        new NewCluster(
            envFile.toString(),
            files.getJoinTokenFile().toString(),
            members.stream()
                .map(member -> describeServer(member, files.getServerDirectory(member.getId())))
                .toList());
    output.printResult(
        cluster,
        () ->
            new Table<NewServer>()
                    .addColumn("Id", NewServer::id)
                    .addColumn("Host", NewServer::host)
                    .addColumn("Directory", NewServer::directory)
                    .renderRows(cluster.servers())
                + """

                1. Move each directory to its host, and run: tiller server --config DIRECTORY
                2. Copy %s to each worker, and run:
                   tiller worker --servers %s --join-token-file FILE --data-dir DIRECTORY
                3. Configure the CLI: source %s
                """
                    .formatted(
                        cluster.joinTokenFile(),
                        members.stream()
                            .map(member ->
                                HostAndPort.fromParts(member.getHost(), member.getWorkerPort())
                                    .toString())
                            .collect(Collectors.joining(",")),
                        EnvironmentFile.quoteWord(cluster.envFile())));
  }
}
