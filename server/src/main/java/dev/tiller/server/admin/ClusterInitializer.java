package dev.tiller.server.admin;

import dev.tiller.client.TokenSecrets;
import dev.tiller.core.leases.Restore;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.apply.TransactionApplier;
import dev.tiller.core.state.snapshot.Snapshot;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.JoinToken;
import dev.tiller.protocol.tls.PrivateFiles;
import dev.tiller.protocol.tls.Secrets;
import dev.tiller.raft.StoredState;
import dev.tiller.raft.model.Membership;
import dev.tiller.server.config.Authorities;
import dev.tiller.server.config.ServerConfig;
import dev.tiller.server.config.ServerConfigFile;
import dev.tiller.server.config.ServerCredentials;
import dev.tiller.server.log.driver.Peers;
import dev.tiller.server.log.driver.RaftAdmin;
import dev.tiller.server.log.storage.LocalDisk;
import dev.tiller.server.secrets.SecretsKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the files from which servers start. It contacts no server and overwrites nothing. */
public final class ClusterInitializer {
  /** The lifetime of the first join token. */
  public static final Duration JOIN_TOKEN_LIFETIME = Duration.ofDays(7);

  private ClusterInitializer() {}

  /** Writes a new, empty cluster into {@code directory}, which must be empty or absent. */
  public static ClusterFiles initializeCluster(Path directory, List<Member> members)
      throws IOException {
    return initializeCluster(directory, members, Leases.DEFAULT_MAX_LEASE_MILLIS);
  }

  /** Like {@link #initializeCluster(Path, List)}, with the servers' {@code max_lease}. */
  public static ClusterFiles initializeCluster(
      Path directory, List<Member> members, int maxLeaseMillis) throws IOException {
    return writeCluster(
        directory,
        members,
        maxLeaseMillis,
        SecretsKey.generateKey(),
        tokens -> createEmptyState(members, tokens));
  }

  /**
   * Like {@link #initializeCluster}, but the cluster starts with the jobs and workers of {@code
   * backupFile}. It has new tokens and a new CA, so no server or worker of the old cluster can
   * connect to it. Its {@code max_lease} admits every job of the backup.
   *
   * @param keyFile the old cluster's secrets key, which the new one keeps; may be null if the
   *     backup has no secret
   * @param dropSecrets leaves out the backup's secrets, for when their key is lost
   */
  public static ClusterFiles restoreCluster(
      Path directory,
      List<Member> members,
      Path backupFile,
      @Nullable Path keyFile,
      boolean dropSecrets)
      throws IOException {
    try (var reader = new BackupReader(backupFile)) {
      return restoreSnapshot(directory, members, reader.readSnapshot(), keyFile, dropSecrets);
    }
  }

  /** Restores a backup that holds no secret. */
  public static ClusterFiles restoreCluster(Path directory, List<Member> members, Path backupFile)
      throws IOException {
    return restoreCluster(directory, members, backupFile, null, false);
  }

  private static ClusterFiles restoreSnapshot(
      Path directory,
      List<Member> members,
      Snapshot stored,
      @Nullable Path keyFile,
      boolean dropSecrets)
      throws IOException {
    SecretsKey key = keyFile == null ? SecretsKey.generateKey() : SecretsKey.readFrom(keyFile);
    Snapshot backup =
        dropSecrets
            ? Restore.dropSecrets(stored)
            : Restore.replaceSecrets(
                stored, BackupSecrets.reencryptSecrets(stored.state(), key, keyFile));
    int maxLeaseMillis =
        Math.max(Leases.DEFAULT_MAX_LEASE_MILLIS, Restore.findLongestLeaseMillis(backup.state()));
    return writeCluster(
        directory,
        members,
        maxLeaseMillis,
        key,
        tokens ->
            Restore.prepareSnapshot(
                    backup, members, tokens, maxLeaseMillis, System.currentTimeMillis())
                .state());
  }

  /**
   * Writes the directory of a server that joins a running cluster or replaces a lost machine.
   *
   * @param caDirectory the result of {@link #initializeCluster}, or any server's TLS directory
   * @param currentMembers may include an entry with the id of {@code server}, which is replaced
   * @return the configuration file
   */
  public static Path initializeServer(
      Path serverDirectory, Path caDirectory, Member server, List<Member> currentMembers)
      throws IOException {
    return initializeServer(
        serverDirectory, caDirectory, server, currentMembers, Leases.DEFAULT_MAX_LEASE_MILLIS);
  }

  /**
   * Like {@link #initializeServer(Path, Path, Member, List)}, with the server's {@code max_lease}.
   */
  public static Path initializeServer(
      Path serverDirectory,
      Path caDirectory,
      Member server,
      List<Member> currentMembers,
      int maxLeaseMillis)
      throws IOException {
    List<Member> members =
        Stream.concat(
                currentMembers.stream().filter(member -> member.getId() != server.getId()),
                Stream.of(server))
            .toList();
    ServerConfig.validateMembers(members);
    if (Authorities.isRotating(caDirectory)
        || Files.exists(new ClusterFiles(caDirectory).getNextSecretsKeyFile())) {
      throw new IOException(
          "a key of %s is being rotated; finish that first".formatted(caDirectory));
    }
    requireEmptyDirectory(serverDirectory);
    ServerConfig config =
        writeServer(
            serverDirectory,
            CertificateAuthority.readFrom(caDirectory),
            server,
            members,
            maxLeaseMillis);
    // A cluster that 0.1.0 created has no key until its operator creates one.
    Path keyFile = caDirectory.resolve(SecretsKey.FILE_NAME);
    if (Files.exists(keyFile)) {
      SecretsKey.readFrom(keyFile).writeTo(config.getSecretsKeyFile());
    }
    return serverDirectory.resolve(ServerConfig.FILE_NAME);
  }

  private static ClusterFiles writeCluster(
      Path directory,
      List<Member> members,
      int maxLeaseMillis,
      SecretsKey secretsKey,
      Function<List<Token>, ClusterState> createState)
      throws IOException {
    ServerConfig.validateMembers(members);
    requireEmptyDirectory(directory);
    var files = new ClusterFiles(directory);
    CertificateAuthority authority = CertificateAuthority.generateAuthority();
    authority.writeTo(directory);
    secretsKey.writeTo(directory.resolve(SecretsKey.FILE_NAME));
    String adminSecret = TokenSecrets.generateSecret();
    JoinToken joinToken =
        JoinToken.create(authority.getCertificate(), TokenSecrets.generateSecret());
    var snapshot =
        new Snapshot(
            createState.apply(createTokens(adminSecret, joinToken.secret())),
            StoredState.FOUNDING_INDEX);
    var configs = new ArrayList<ServerConfig>();
    var incarnationsById = new HashMap<Integer, Long>();
    for (Member member : members) {
      configs.add(
          writeServer(
              files.getServerDirectory(member.getId()),
              authority,
              member,
              members,
              maxLeaseMillis));
      secretsKey.writeTo(configs.getLast().getSecretsKeyFile());
      incarnationsById.put(
          member.getId(), IncarnationFile.readIdentity(configs.getLast()).getIncarnation());
    }
    Membership founders = Peers.toMembership(members, id -> incarnationsById.getOrDefault(id, 0L));
    for (ServerConfig config : configs) {
      ClusterRecovery.runOnStoppedServer(
          config,
          LocalDisk.DEFAULT_MARK_DIRECTORY,
          options -> RaftAdmin.seedSnapshot(options, founders, snapshot::writeTo));
      PrivateFiles.writeString(
          LocalDisk.getTokenFile(config.getRaftDirectory()), TokenSecrets.generateSecret() + "\n");
    }
    PrivateFiles.writeString(files.getJoinTokenFile(), joinToken.formatToken() + "\n");
    PrivateFiles.writeString(files.getAdminTokenFile(), adminSecret + "\n");
    return files;
  }

  private static ClusterState createEmptyState(List<Member> members, List<Token> tokens) {
    ClusterInfo info =
        ClusterInfo.newBuilder()
            .addAllMembers(members)
            .setFeatureLevel(FeatureLevels.SUPPORTED)
            .build();
    return TransactionApplier.applyTransaction(
        ClusterState.EMPTY,
        Transaction.newBuilder().setClusterInfo(info).addAllPutTokens(tokens).build(),
        0);
  }

  private static List<Token> createTokens(String adminSecret, String joinSecret) {
    long nowMillis = System.currentTimeMillis();
    return List.of(
        Token.newBuilder()
            .setName("initial-admin")
            .setRole(Token.Role.ADMIN)
            .setHash(Secrets.hashSecret(adminSecret))
            .setCreatedAtMs(nowMillis)
            .build(),
        Token.newBuilder()
            .setName("initial-join")
            .setRole(Token.Role.JOIN)
            .setHash(Secrets.hashSecret(joinSecret))
            .setCreatedAtMs(nowMillis)
            .setExpiresAtMs(nowMillis + JOIN_TOKEN_LIFETIME.toMillis())
            .build());
  }

  private static ServerConfig writeServer(
      Path directory,
      CertificateAuthority authority,
      Member server,
      List<Member> members,
      int maxLeaseMillis)
      throws IOException {
    Path configFile = directory.resolve(ServerConfig.FILE_NAME);
    ServerConfigFile.writeConfig(configFile, server.getId(), members, maxLeaseMillis);
    ServerConfig config = ServerConfig.loadConfig(configFile);
    authority.writeTo(config.tlsDirectory());
    authority
        .issueCredentials(new Identity.Server(server.getId()), ServerCredentials.listHosts(server))
        .writeTo(config.tlsDirectory());
    IncarnationFile.createFile(config);
    return config;
  }

  private static void requireEmptyDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      try (Stream<Path> entries = Files.list(directory)) {
        if (entries.findAny().isPresent()) {
          throw new IOException("the directory %s is not empty".formatted(directory));
        }
      }
    }
  }
}
