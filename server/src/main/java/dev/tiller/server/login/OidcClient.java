package dev.tiller.server.login;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jwt.JWT;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.JWTParser;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.AuthorizationGrant;
import com.nimbusds.oauth2.sdk.ErrorObject;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.as.AuthorizationServerMetadata;
import com.nimbusds.oauth2.sdk.auth.ClientAuthentication;
import com.nimbusds.oauth2.sdk.auth.ClientAuthenticationMethod;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.ClientSecretPost;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationGrantError;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationRequest;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationResponse;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationSuccessResponse;
import com.nimbusds.oauth2.sdk.device.DeviceCode;
import com.nimbusds.oauth2.sdk.device.DeviceCodeGrant;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallenge;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponse;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.LoginChallenge;
import dev.tiller.client.model.LoginRequest;
import dev.tiller.core.model.IdentityProvider;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Talks to one provider. Every method may block, and throws {@link IOException} if the provider is
 * not available. Thread-safe.
 */
public final class OidcClient {
  private static final int TIMEOUT_MILLIS = 4000;
  private static final int MAX_KEY_SET_BYTES = 256 << 10;

  /** Limits the reads of the key set that JWTs with unknown keys cause. */
  private static final int KEY_SET_INTERVAL_MILLIS = 1000;

  /**
   * The provider's answer to a code.
   *
   * @param claims null while the person has not finished the device flow
   * @param slowsDown the provider asks for a longer interval between polls
   */
  public record Redemption(@Nullable JsonNode claims, boolean slowsDown) {}

  private final IdentityProvider provider;
  private final AuthorizationServerMetadata metadata;
  private final JWSVerificationKeySelector<SecurityContext> keySelector;

  /** Reads the provider's discovery document. */
  public OidcClient(IdentityProvider provider) throws IOException {
    this.provider = provider;
    try {
      // The provider of a CI system omits fields that OpenID Connect requires, and OAuth does not.
      var request =
          new HTTPRequest(
              HTTPRequest.Method.GET,
              OIDCProviderMetadata.resolveURL(new Issuer(provider.getIssuer())));
      HTTPResponse response = sendRequest(request);
      response.ensureStatusCode(HTTPResponse.SC_OK);
      metadata = AuthorizationServerMetadata.parse(response.getBodyAsJSONObject());
    } catch (GeneralException invalid) {
      throw new IOException("its discovery document is invalid: " + invalid.getMessage(), invalid);
    }
    if (!metadata.getIssuer().getValue().equals(provider.getIssuer())) {
      throw new IOException("its discovery document names another issuer, " + metadata.getIssuer());
    }
    JWKSource<SecurityContext> keys =
        JWKSourceBuilder.create(
                requireEndpoint("jwks_uri", metadata.getJWKSetURI()).toURL(),
                new DefaultResourceRetriever(TIMEOUT_MILLIS, TIMEOUT_MILLIS, MAX_KEY_SET_BYTES))
            .refreshAheadCache(false)
            .rateLimited(KEY_SET_INTERVAL_MILLIS)
            .build();
    keySelector = new JWSVerificationKeySelector<>(JWSAlgorithm.Family.SIGNATURE, keys);
  }

  private static URI requireEndpoint(String name, @Nullable URI url) throws IOException {
    if (url == null || !ProviderFields.isSecure(url)) {
      throw new IOException("its discovery document has no https URL in " + name);
    }
    return url;
  }

  private static HTTPResponse sendRequest(HTTPRequest request) throws IOException {
    request.setConnectTimeout(TIMEOUT_MILLIS);
    request.setReadTimeout(TIMEOUT_MILLIS);
    request.setFollowRedirects(false);
    HTTPResponse response = request.send();
    if (response.getStatusCode() >= HTTPResponse.SC_SERVER_ERROR) {
      throw new IOException("it answers with the status " + response.getStatusCode());
    }
    return response;
  }

  private ClientID getClientId() throws LoginException {
    if (provider.getClientId().isEmpty()) {
      throw new LoginException("the provider has no client_id, so it takes only a JWT");
    }
    return new ClientID(provider.getClientId());
  }

  private Scope createScope() {
    var scope = new Scope("openid");
    provider.getScopesList().forEach(scope::add);
    return scope;
  }

  /** Begins the authorization code flow. The caller keeps all of its state. */
  public LoginChallenge startCodeFlow(URI redirectUri) throws IOException, LoginException {
    var verifier = new CodeVerifier();
    AuthenticationRequest request =
        new AuthenticationRequest.Builder(
                ResponseType.CODE, createScope(), getClientId(), redirectUri)
            .endpointURI(
                requireEndpoint("authorization_endpoint", metadata.getAuthorizationEndpointURI()))
            .state(new State())
            .nonce(new Nonce())
            .codeChallenge(verifier, CodeChallengeMethod.S256)
            .build();
    return new LoginChallenge(
        request.toURI().toString(),
        request.getState().getValue(),
        null,
        null,
        new LoginRequest(
            provider.getName(),
            null,
            null,
            null,
            null,
            verifier.getValue(),
            request.getNonce().getValue(),
            redirectUri.toString()));
  }

  public LoginChallenge startDeviceFlow(@Nullable String clientSecret)
      throws IOException, LoginException {
    if (metadata.getDeviceAuthorizationEndpointURI() == null) {
      throw new LoginException("the provider does not offer the device flow");
    }
    CodeVerifier verifier =
        isListed(metadata.getCodeChallengeMethods(), CodeChallengeMethod.S256)
            ? new CodeVerifier()
            : null;
    try {
      // Dex reads only the body, and other providers take only the method that the client has.
      boolean usesBody = isSupported(ClientAuthenticationMethod.CLIENT_SECRET_POST);
      var response = requestDeviceCode(clientSecret, usesBody, verifier);
      if (!response.indicatesSuccess() && clientSecret != null && usesBody) {
        response = requestDeviceCode(clientSecret, /* usesBody= */ false, verifier);
      }
      if (!response.indicatesSuccess()) {
        throw createRefusal(response.toErrorResponse().getErrorObject());
      }
      DeviceAuthorizationSuccessResponse device = response.toSuccessResponse();
      return new LoginChallenge(
          device.getVerificationURI().toString(),
          null,
          device.getUserCode().getValue(),
          device.getInterval(),
          new LoginRequest(
              provider.getName(),
              null,
              null,
              device.getDeviceCode().getValue(),
              null,
              verifier == null ? null : verifier.getValue(),
              null,
              null));
    } catch (ParseException invalid) {
      throw new IOException("its response is invalid: " + invalid.getMessage(), invalid);
    }
  }

  private DeviceAuthorizationResponse requestDeviceCode(
      @Nullable String clientSecret, boolean usesBody, @Nullable CodeVerifier verifier)
      throws IOException, LoginException, ParseException {
    DeviceAuthorizationRequest.Builder request =
        (clientSecret == null
                ? new DeviceAuthorizationRequest.Builder(getClientId())
                : new DeviceAuthorizationRequest.Builder(
                    authenticateClient(clientSecret, usesBody)))
            .endpointURI(
                requireEndpoint(
                    "device_authorization_endpoint", metadata.getDeviceAuthorizationEndpointURI()))
            .scope(createScope());
    if (clientSecret != null && !isSupported(ClientAuthenticationMethod.CLIENT_SECRET_POST)) {
      request.customParameter("client_id", getClientId().getValue());
    }
    if (verifier != null) {
      request
          .customParameter(
              "code_challenge",
              CodeChallenge.compute(CodeChallengeMethod.S256, verifier).getValue())
          .customParameter("code_challenge_method", CodeChallengeMethod.S256.getValue());
    }
    HTTPResponse response = sendRequest(request.build().toHTTPRequest());
    if (response.getStatusCode() != HTTPResponse.SC_OK) {
      return DeviceAuthorizationResponse.parse(response);
    }
    var body = response.getBodyAsJSONObject();
    // Google has the name of an earlier draft.
    body.putIfAbsent("verification_uri", body.remove("verification_url"));
    return DeviceAuthorizationSuccessResponse.parse(body);
  }

  private boolean isSupported(ClientAuthenticationMethod method) {
    return isListed(metadata.getTokenEndpointAuthMethods(), method);
  }

  private static <T> boolean isListed(@Nullable List<T> values, T value) {
    return values != null && values.contains(value);
  }

  private ClientAuthentication authenticateClient(String clientSecret, boolean usesBody)
      throws LoginException {
    return usesBody
        ? new ClientSecretPost(getClientId(), new Secret(clientSecret))
        : new ClientSecretBasic(getClientId(), new Secret(clientSecret));
  }

  /** Returns the claims of the ID token that the provider gives for {@code code}. */
  public Redemption redeemCode(
      String code,
      URI redirectUri,
      String codeVerifier,
      String nonce,
      @Nullable String clientSecret)
      throws IOException, LoginException {
    var grant =
        new AuthorizationCodeGrant(
            new AuthorizationCode(code), redirectUri, new CodeVerifier(codeVerifier));
    return redeemGrant(grant, new Nonce(nonce), null, clientSecret);
  }

  /** The same for the device flow. */
  public Redemption redeemDeviceCode(
      String deviceCode, @Nullable String codeVerifier, @Nullable String clientSecret)
      throws IOException, LoginException {
    return redeemGrant(
        new DeviceCodeGrant(new DeviceCode(deviceCode)), null, codeVerifier, clientSecret);
  }

  private Redemption redeemGrant(
      AuthorizationGrant grant,
      @Nullable Nonce nonce,
      @Nullable String deviceCodeVerifier,
      @Nullable String clientSecret)
      throws IOException, LoginException {
    URI endpoint = requireEndpoint("token_endpoint", metadata.getTokenEndpointURI());
    boolean usesBody =
        isSupported(ClientAuthenticationMethod.CLIENT_SECRET_POST)
            && !isSupported(ClientAuthenticationMethod.CLIENT_SECRET_BASIC);
    TokenRequest.Builder request =
        clientSecret == null
            ? new TokenRequest.Builder(endpoint, getClientId(), grant)
            : new TokenRequest.Builder(endpoint, authenticateClient(clientSecret, usesBody), grant);
    if (deviceCodeVerifier != null) {
      request.customParameter("code_verifier", deviceCodeVerifier);
    }
    TokenResponse response;
    try {
      response = OIDCTokenResponseParser.parse(sendRequest(request.build().toHTTPRequest()));
    } catch (ParseException invalid) {
      throw new IOException("its response is invalid: " + invalid.getMessage(), invalid);
    }
    if (!response.indicatesSuccess()) {
      ErrorObject error = response.toErrorResponse().getErrorObject();
      boolean slowsDown = DeviceAuthorizationGrantError.SLOW_DOWN.equals(error);
      if (slowsDown || DeviceAuthorizationGrantError.AUTHORIZATION_PENDING.equals(error)) {
        return new Redemption(null, slowsDown);
      }
      throw createRefusal(error);
    }
    JWT idToken = ((OIDCTokenResponse) response).getOIDCTokens().getIDToken();
    if (idToken == null) {
      throw new LoginException("the provider has sent no ID token");
    }
    var validator = new IDTokenValidator(metadata.getIssuer(), getClientId(), keySelector, null);
    return new Redemption(
        runVerification(() -> validator.validate(idToken, nonce).toJWTClaimsSet()),
        /* slowsDown= */ false);
  }

  /** Returns the claims of a JWT that a program has got from the provider by itself. */
  public JsonNode verifyJwt(String jwt) throws IOException, LoginException {
    if (provider.getAudience().isEmpty()) {
      throw new LoginException("the provider has no audience, so it takes no JWT");
    }
    var processor = new DefaultJWTProcessor<SecurityContext>();
    processor.setJWSKeySelector(keySelector);
    // Access tokens have the type "at+jwt".
    processor.setJWSTypeVerifier((_, _) -> {});
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(
            provider.getAudience(),
            new JWTClaimsSet.Builder().issuer(provider.getIssuer()).build(),
            Set.of("sub", "exp")));
    return runVerification(() -> processor.process(JWTParser.parse(jwt), null));
  }

  private interface Verification {
    JWTClaimsSet run()
        throws BadJOSEException, JOSEException, ParseException, java.text.ParseException;
  }

  private static JsonNode runVerification(Verification verification)
      throws IOException, LoginException {
    try {
      return ApiJson.MAPPER.readTree(verification.run().toString());
    } catch (RateLimitReachedException tooSoon) {
      throw new IOException(
          "the JWT's key is not known yet, and its keys were just read; try again", tooSoon);
    } catch (KeySourceException unavailable) {
      throw new IOException(unavailable.getMessage(), unavailable);
    } catch (BadJOSEException | JOSEException | ParseException | java.text.ParseException invalid) {
      throw new LoginException("the JWT is refused", invalid);
    }
  }

  private static LoginException createRefusal(ErrorObject error) {
    return new LoginException(
        "the provider refuses the login: %s (%s)"
            .formatted(error.getDescription(), error.getCode()));
  }
}
