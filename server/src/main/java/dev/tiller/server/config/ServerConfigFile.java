package dev.tiller.server.config;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tiller.client.jobfile.TextFiles;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Members;
import dev.tiller.protocol.tls.PrivateFiles;
import dev.tiller.protocol.transport.ServerAddresses;
import dev.tiller.server.jobspec.Fields;
import dev.tiller.server.jobspec.Units;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/** The YAML form of {@link ServerConfig}. Relative paths start at the file's directory. */
public final class ServerConfigFile {
  private static final int FORMAT_VERSION = 1;
  private static final String DEFAULT_DATA_DIRECTORY = "data";
  private static final String DEFAULT_TLS_DIRECTORY = "tls";

  private static final YAMLMapper MAPPER =
      YAMLMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(YAMLWriteFeature.WRITE_DOC_START_MARKER)
          .build();

  @JsonIgnoreProperties(ignoreUnknown = true)
  record Header(@Nullable Integer version) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Document(
      @Nullable Integer version,
      @Nullable Integer serverId,
      @Nullable String site,
      @Nullable String bindAddress,
      @Nullable String dataDirectory,
      @Nullable String tlsDirectory,
      @Nullable String maxLease,
      @Nullable List<@Nullable Server> servers) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Server(
      @Nullable Integer id,
      @Nullable String host,
      @Nullable Integer raftPort,
      @Nullable Integer peerPort,
      @Nullable Integer workerPort,
      @Nullable Integer httpPort,
      @Nullable Boolean voter) {}

  private ServerConfigFile() {}

  static ServerConfig readConfig(Path path) throws IOException {
    Path file = Files.isDirectory(path) ? path.resolve(ServerConfig.FILE_NAME) : path;
    if (!Files.exists(file)) {
      throw new IOException("the configuration file %s does not exist".formatted(file));
    }
    String content = TextFiles.readText(file);
    try {
      Header header = requireField(MAPPER.readValue(content, Header.class), "version");
      int version = requireField(header.version(), "version");
      if (version != FORMAT_VERSION) {
        throw new IllegalArgumentException(
            "version=%d is not supported; this build reads version %d"
                .formatted(version, FORMAT_VERSION));
      }
      return toConfig(MAPPER.readValue(content, Document.class), file.toAbsolutePath());
    } catch (UnrecognizedPropertyException e) {
      throw new IOException(
          "%s: unknown field \"%s\"; expected one of %s"
              .formatted(file, e.getPropertyName(), e.getKnownPropertyIds()),
          e);
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : ":" + e.getLocation().getLineNr();
      throw new IOException("%s%s: %s".formatted(file, line, e.getOriginalMessage()), e);
    } catch (IllegalArgumentException | InvalidFieldException e) {
      throw new IOException("%s: %s".formatted(file, e.getMessage()), e);
    }
  }

  public static void writeConfig(Path file, int serverId, List<Member> members, int maxLeaseMillis)
      throws IOException {
    var document =
        new Document(
            FORMAT_VERSION,
            serverId,
            null,
            null,
            DEFAULT_DATA_DIRECTORY,
            DEFAULT_TLS_DIRECTORY,
            Units.formatDuration(maxLeaseMillis),
            members.stream().map(ServerConfigFile::toServer).toList());
    PrivateFiles.writeString(file, MAPPER.writeValueAsString(document));
  }

  private static ServerConfig toConfig(Document document, Path file) {
    int serverId = requireField(document.serverId(), "server_id");
    List<Member> members =
        requireField(document.servers(), "servers").stream()
            .map(server -> toMember(requireField(server, "servers[]")))
            .toList();
    String host = ServerConfig.findMember(members, serverId).getHost();
    // The wildcard also works behind NAT, and where the host's own name resolves to loopback.
    String defaultBindAddress = ServerAddresses.isLoopback(host) ? host : "0.0.0.0";
    return new ServerConfig(
        serverId,
        Objects.requireNonNullElse(document.bindAddress(), defaultBindAddress),
        file.resolveSibling(
            Objects.requireNonNullElse(document.dataDirectory(), DEFAULT_DATA_DIRECTORY)),
        file.resolveSibling(
            Objects.requireNonNullElse(document.tlsDirectory(), DEFAULT_TLS_DIRECTORY)),
        members,
        parseMaxLease(document.maxLease()),
        document.site() == null ? "" : Fields.parseName("site", document.site()));
  }

  /** Sets {@code site} in the file that {@link #writeConfig} wrote into {@code serverDirectory}. */
  public static void writeSite(Path serverDirectory, String site) throws IOException {
    Path file = serverDirectory.resolve(ServerConfig.FILE_NAME);
    var document = (ObjectNode) MAPPER.readTree(TextFiles.readText(file));
    PrivateFiles.writeString(file, MAPPER.writeValueAsString(document.put("site", site)));
  }

  /** Returns the default if {@code text} is null. */
  public static int parseMaxLease(@Nullable String text) {
    return (int)
        Units.parseDuration(
            "max_lease",
            text,
            Leases.DEFAULT_MAX_LEASE_MILLIS,
            Leases.DEFAULT_LEASE_MILLIS,
            Leases.MAX_LEASE_MILLIS);
  }

  private static Member toMember(Server server) {
    int httpPort = requireField(server.httpPort(), "servers[].http_port");
    return Member.newBuilder()
        .setId(requireField(server.id(), "servers[].id"))
        .setHost(requireField(server.host(), "servers[].host"))
        .setRaftPort(
            Objects.requireNonNullElse(server.raftPort(), Members.getDefaultRaftPort(httpPort)))
        .setPeerPort(requireField(server.peerPort(), "servers[].peer_port"))
        .setWorkerPort(requireField(server.workerPort(), "servers[].worker_port"))
        .setHttpPort(httpPort)
        .setVoter(Objects.requireNonNullElse(server.voter(), true))
        .build();
  }

  private static Server toServer(Member member) {
    return new Server(
        member.getId(),
        member.getHost(),
        member.getRaftPort() == Members.getDefaultRaftPort(member.getHttpPort())
            ? null
            : member.getRaftPort(),
        member.getPeerPort(),
        member.getWorkerPort(),
        member.getHttpPort(),
        member.getVoter());
  }

  private static <T> T requireField(@Nullable T value, String field) {
    if (value == null) {
      throw new IllegalArgumentException(field + " is required");
    }
    return value;
  }
}
