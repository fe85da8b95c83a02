package dev.tiller.bench.replay;

import dev.tiller.bench.trace.Trace;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.client.Api;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.JobDetail;
import dev.tiller.core.model.Namespaces;

/** Loads and compiles the replayer's own code, so that no measured request waits for that. */
final class ClientWarmUp {
  private static final int READ_COUNT = 50;
  private static final int REPETITION_COUNT = 100;

  private ClientWarmUp() {}

  /** Sends only a few reads, so that it adds nothing to the servers' own warm-up. */
  static void warmUp(TillerClient client, Trace trace) {
    for (TraceEvent.Submit submit :
        trace.selectEvents(TraceEvent.Submit.class).limit(READ_COUNT).toList()) {
      byte[] response =
          readJob(
              client,
              trace.getConfiguration().resolveNamespace(submit.job().condition()),
              submit.jobId());
      for (int i = 0; i < REPETITION_COUNT; i++) {
        Api.putJob(JobDefinitions.defineJob(submit.job()));
        Api.scaleJob(submit.jobId(), i);
        Api.stopJob(submit.jobId(), i % 2 == 0);
        if (response.length > 0) {
          JobDefinitions.observeJob(ApiJson.MAPPER.readValue(response, JobDetail.class));
        }
      }
    }
    readJob(client, Namespaces.DEFAULT, "absent-job");
    System.gc();
  }

  private static byte[] readJob(TillerClient client, String namespace, String name) {
    try {
      return ApiJson.MAPPER.writeValueAsBytes(
          client.execute(Api.getJob(name).withNamespace(namespace)));
    } catch (TillerException _) {
      return new byte[0];
    }
  }
}
