package dev.tiller.server.secrets;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.json.ApiJson;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Reads the value of the secret that a job names as its {@code registry_secret}. */
public final class RegistrySecrets {
  /** Each task has its own copy. */
  private static final int MAX_LENGTH = 16 << 10;

  private RegistrySecrets() {}

  /**
   * Returns an auth file for skopeo with only the passwords and tokens of {@code value}. Any other
   * setting could run a credential helper, which has the rights of the machine.
   *
   * @throws IllegalArgumentException with a message that quotes nothing of {@code value}
   */
  public static String parseAuthFile(String secretName, String value) {
    Map<String, Map<String, String>> credentialsByRegistry = new TreeMap<>();
    for (Map.Entry<String, JsonNode> entry : parseJson(value).path("auths").properties()) {
      Map<String, String> credentials = parseCredentials(entry.getValue());
      if (!credentials.isEmpty()) {
        credentialsByRegistry.put(entry.getKey(), credentials);
      }
    }
    if (credentialsByRegistry.isEmpty()) {
      throw new IllegalArgumentException(
          "secret %s has no password in \"auths\"; expected the JSON file that `skopeo login --authfile FILE` writes"
              .formatted(secretName));
    }
    String authFile = ApiJson.MAPPER.writeValueAsString(Map.of("auths", credentialsByRegistry));
    if (authFile.length() > MAX_LENGTH) {
      throw new IllegalArgumentException(
          "the credentials in secret %s exceed %d bytes".formatted(secretName, MAX_LENGTH));
    }
    return authFile;
  }

  /** Returns the encoded passwords and the tokens in a result of {@link #parseAuthFile}. */
  public static List<String> listCredentials(String authFile) {
    return parseJson(authFile)
        .path("auths")
        .valueStream()
        .flatMap(JsonNode::valueStream)
        .map(JsonNode::asString)
        .toList();
  }

  private static JsonNode parseJson(String value) {
    try {
      return ApiJson.MAPPER.readTree(value);
    } catch (JacksonException _) {
      // Its message quotes the value.
      return ApiJson.MAPPER.missingNode();
    }
  }

  private static Map<String, String> parseCredentials(JsonNode entry) {
    Map<String, String> credentials = new TreeMap<>();
    if (entry.path("username").isString() && entry.path("password").isString()) {
      String pair = entry.path("username").asString() + ":" + entry.path("password").asString();
      credentials.put("auth", Base64.getEncoder().encodeToString(pair.getBytes(UTF_8)));
    }
    for (String field : List.of("auth", "identitytoken")) {
      if (entry.path(field).isString() && !entry.path(field).asString().isEmpty()) {
        credentials.put(field, entry.path(field).asString());
      }
    }
    return credentials;
  }
}
