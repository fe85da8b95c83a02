package dev.tiller.client;

import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.LoginChallenge;
import dev.tiller.client.model.LoginOptions;
import dev.tiller.client.model.LoginRequest;
import dev.tiller.client.model.LoginResult;
import dev.tiller.client.model.LoginStart;
import dev.tiller.client.model.Page;
import dev.tiller.client.model.ProviderDefinition;
import java.time.Duration;

/** The requests of single sign-on. Those of a login ignore the client's token. */
public final class LoginApi {
  /** The token to configure in a client that only logs in. */
  public static final String NO_TOKEN = "none";

  /** A code is valid once, so no second server gets it while the first waits for the provider. */
  private static final Duration PROVIDER_TIME = Duration.ofSeconds(20);

  private LoginApi() {}

  public static ApiRequest<LoginOptions> getLoginOptions() {
    return Api.createRead("/v1/login", Api.createDecoder(LoginOptions.class));
  }

  public static ApiRequest<LoginChallenge> startLogin(LoginStart start) {
    return createPost("/v1/login/start", start, LoginChallenge.class);
  }

  public static ApiRequest<LoginResult> finishLogin(LoginRequest request) {
    return createPost("/v1/login", request, LoginResult.class);
  }

  /** Revokes the client's token, which must be that of a login. */
  public static ApiRequest<Acknowledgement> logOut() {
    return Api.createWrite("DELETE", "/v1/token", null, Acknowledgement.class);
  }

  public static ApiRequest<Page<ProviderDefinition>> listProviders() {
    return Api.createList("/v1/providers", ProviderDefinition.class);
  }

  public static ApiRequest<Acknowledgement> putProvider(String name, ProviderDefinition provider) {
    return Api.createWrite("PUT", getProviderPath(name), provider, Acknowledgement.class);
  }

  /** Also revokes the provider's tokens. */
  public static ApiRequest<Acknowledgement> deleteProvider(String name) {
    return Api.createWrite("DELETE", getProviderPath(name), null, Acknowledgement.class);
  }

  private static String getProviderPath(String name) {
    return "/v1/providers/" + ApiRequest.encodeComponent(name);
  }

  private static <T> ApiRequest<T> createPost(String path, Object body, Class<T> resultType) {
    return new ApiRequest<>(
            "POST",
            path,
            ApiJson.MAPPER.writeValueAsBytes(body),
            Api.createDecoder(resultType),
            false)
        .withServerTime(PROVIDER_TIME);
  }
}
