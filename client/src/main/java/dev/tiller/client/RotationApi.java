package dev.tiller.client;

import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.CaRotationStep;
import dev.tiller.client.model.CurrentWorkers;
import dev.tiller.client.model.Reencryption;
import dev.tiller.client.model.SecretsKeyStep;

/**
 * The steps of a key's rotation. All but {@link #reencryptSecrets} concern the one server that
 * answers.
 */
public final class RotationApi {
  private RotationApi() {}

  public static ApiRequest<Acknowledgement> advanceCa(CaRotationStep step) {
    return Api.createWrite("PUT", "/v1/cluster/ca", step, Acknowledgement.class);
  }

  public static ApiRequest<CurrentWorkers> listCurrentWorkers() {
    return Api.createRead("/v1/cluster/ca/workers", Api.createDecoder(CurrentWorkers.class));
  }

  public static ApiRequest<Acknowledgement> putSecretsKey(SecretsKeyStep step) {
    return Api.createWrite("PUT", "/v1/cluster/secrets-key", step, Acknowledgement.class);
  }

  /**
   * Makes the key with {@code keyId} the cluster's, and encrypts some of the stored values with it.
   */
  public static ApiRequest<Reencryption> reencryptSecrets(long keyId) {
    return Api.createWrite("POST", "/v1/cluster/secrets-key/reencrypt", null, Reencryption.class)
        .withParameter("key_id", keyId);
  }
}
