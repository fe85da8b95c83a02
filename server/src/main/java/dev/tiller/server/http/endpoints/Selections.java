package dev.tiller.server.http.endpoints;

import com.google.protobuf.ByteString;
import dev.tiller.client.Api;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.Selection;
import dev.tiller.core.model.BeginBatch;
import dev.tiller.core.model.Command;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.jobspec.Fields;
import java.util.concurrent.CompletableFuture;

/** Keeps the jobs that a selector has matched in the record of an idempotency key. */
final class Selections {
  /** Above the longest name of a child job, with its namespace. */
  private static final int MAX_NAME_BYTES = 320;

  private Selections() {}

  static CompletableFuture<Selection> recordSelection(Exchange exchange) {
    // A repeat has other names once the first attempt has changed a job.
    Selection request = exchange.parseBody(Selection.class, _ -> "");
    var selection =
        new Selection(
            Fields.parseList(
                "names",
                Fields.requirePresent("names", request.names()),
                Api.MAX_BATCH_SIZE,
                (path, name) -> Fields.parseText(path, name, MAX_NAME_BYTES)));
    ByteString reply = ByteString.copyFrom(ApiJson.MAPPER.writeValueAsBytes(selection));
    return exchange
        .submitCommand(Command.newBuilder().setBeginBatch(BeginBatch.newBuilder().setReply(reply)))
        .thenApply(result ->
            result.getReply().isEmpty()
                ? selection
                : ApiJson.MAPPER.readValue(result.getReply().toByteArray(), Selection.class));
  }
}
