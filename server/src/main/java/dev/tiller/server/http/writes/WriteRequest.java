package dev.tiller.server.http.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import dev.tiller.client.ApiHeaders;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.core.controller.commands.Commands;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.IdempotencyRecord;
import dev.tiller.core.model.Precondition;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.http.messages.Caller;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.jobspec.Fields;
import io.vertx.core.MultiMap;
import io.vertx.core.http.HttpHeaders;
import java.nio.ByteBuffer;
import java.security.InvalidKeyException;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationFeature;

/** What a write's headers ask of its commands: at most once, in order, and on a condition. */
public final class WriteRequest {
  /** The item that only waits for the predecessor. */
  public static final int PREDECESSOR_ITEM_NUMBER = -2;

  private static final int MAX_KEY_LENGTH = 255;

  /** A repeat may differ in white space and in the order of its fields. */
  private static final ObjectWriter CANONICAL_WRITER =
      ApiJson.MAPPER.writer().with(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS);

  private static final String MAC_ALGORITHM = "HmacSHA256";

  /** Finding the provider takes longer than hashing a request. */
  private static final ThreadLocal<Mac> MACS = ThreadLocal.withInitial(WriteRequest::createMac);

  private final Caller caller;
  private final @Nullable String idempotencyKey;
  private final @Nullable String predecessorKey;
  private final @Nullable Precondition precondition;
  private final long keyAgeMillis;
  private final List<Object> hashedParts = new ArrayList<>();
  private @Nullable Long requestHash;
  private boolean isPredecessorUnknown;

  public WriteRequest(Caller caller, MultiMap headers, boolean takesPrecondition) {
    this.caller = caller;
    this.idempotencyKey = parseKey(headers, ApiHeaders.IDEMPOTENCY_KEY, "Idempotency-Key");
    this.predecessorKey = parseKey(headers, ApiHeaders.PREDECESSOR, "Tiller-After");
    if (predecessorKey != null && predecessorKey.equals(idempotencyKey)) {
      throw new InvalidFieldException("Tiller-After", "must differ from Idempotency-Key");
    }
    String keyAge = Objects.requireNonNullElse(headers.get(ApiHeaders.KEY_AGE), "0");
    this.keyAgeMillis =
        Fields.requireRange(
            "Tiller-Key-Age-Ms",
            Ints.saturatedCast(Parameter.parseLong("Tiller-Key-Age-Ms", keyAge)),
            0,
            Integer.MAX_VALUE);
    this.precondition = parsePrecondition(headers, takesPrecondition);
    hashedParts.add(precondition == null ? "" : precondition.toByteArray());
  }

  public boolean hasKeyOrPredecessor() {
    return idempotencyKey != null || predecessorKey != null;
  }

  /** Returns a name that only a repeat of this request has too. */
  public String createRequestId() {
    IdempotencyKey key =
        hashKey(idempotencyKey == null ? UUID.randomUUID().toString() : idempotencyKey, -1);
    return HexFormat.of().toHexDigits(key.getHigh()) + HexFormat.of().toHexDigits(key.getLow());
  }

  /** Returns how long before this request its client first sent the key. */
  public long getKeyAgeMillis() {
    return keyAgeMillis;
  }

  public boolean hasRecordOfOtherHash(ClusterState state, int itemNumber) {
    return findRecord(state, itemNumber) != null && findResult(state, itemNumber) == null;
  }

  public boolean isKeyMissing(ClusterState state, int itemNumber) {
    return idempotencyKey != null && findRecord(state, itemNumber) == null;
  }

  /**
   * Returns whether the cluster has refused the key, so that no attempt with it can take effect.
   */
  public boolean isKeyRefused(ClusterState state) {
    IdempotencyRecord record = findRecord(state, 0);
    return record != null && !ProblemException.isSuccess(record.getResult());
  }

  public boolean isKeyApplied(ClusterState state) {
    IdempotencyRecord record = findRecord(state, 0);
    return record != null && ProblemException.isSuccess(record.getResult());
  }

  private @Nullable IdempotencyRecord findRecord(ClusterState state, int itemNumber) {
    return idempotencyKey == null
        ? null
        : state.findIdempotencyRecord(hashKey(idempotencyKey, itemNumber));
  }

  public boolean hasPredecessor() {
    return predecessorKey != null;
  }

  /** Makes the request's command follow the refused item, so that the leader refuses it too. */
  public void markPredecessorUnknown() {
    isPredecessorUnknown = true;
  }

  /** Makes {@code part} one of the values that a repeat of the request must have too. */
  public void addToHash(Object part) {
    hashedParts.add(part);
  }

  /** Returns null also if the key was used for another request, which the leader refuses. */
  public @Nullable CommandResult findResult(ClusterState state, int itemNumber) {
    long hash = getRequestHash();
    IdempotencyRecord earlier = findRecord(state, itemNumber);
    return earlier != null && earlier.getCommandHash() == hash ? earlier.getResult() : null;
  }

  /** {@code itemNumber} is 0 for the request's own command, and counts a batch's items from 1. */
  public Command.Builder completeCommand(Command.Builder command, int itemNumber) {
    String key = idempotencyKey == null ? UUID.randomUUID().toString() : idempotencyKey;
    command
        .setTokenHash(caller.token().getHash())
        .setIdempotencyKey(hashKey(key, itemNumber))
        .setRequestHash(getRequestHash());
    if (isPredecessorUnknown) {
      command.setPredecessorKey(hashKey(key, PREDECESSOR_ITEM_NUMBER));
    } else if (predecessorKey != null
        && (itemNumber == 0 || itemNumber == PREDECESSOR_ITEM_NUMBER)) {
      command.setPredecessorKey(hashKey(predecessorKey, 0));
    }
    return precondition == null || itemNumber == PREDECESSOR_ITEM_NUMBER
        ? command
        : command.setPrecondition(
            precondition.toBuilder().setJobName(Commands.getJobName(command.build())));
  }

  /**
   * The key of the hash is the token's secret, which the cluster does not store, so that a backup
   * does not help to guess a value in a request.
   */
  private long getRequestHash() {
    if (requestHash == null && idempotencyKey != null) {
      requestHash = computeHmac(CANONICAL_WRITER.writeValueAsBytes(hashedParts));
    }
    hashedParts.clear();
    return requestHash == null ? 0 : requestHash;
  }

  private long computeHmac(byte[] bytes) {
    Mac mac = MACS.get();
    try {
      mac.init(new SecretKeySpec(caller.secret().getBytes(UTF_8), MAC_ALGORITHM));
    } catch (InvalidKeyException e) {
      throw new IllegalStateException(MAC_ALGORITHM + " refused the token as a key", e);
    }
    return HashCode.fromBytes(mac.doFinal(bytes)).asLong();
  }

  private static Mac createMac() {
    try {
      return Mac.getInstance(MAC_ALGORITHM);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks " + MAC_ALGORITHM, e);
    }
  }

  /** Includes the token, so that one caller can neither replay nor block another's request. */
  private IdempotencyKey hashKey(String key, int itemNumber) {
    String text = caller.token().getHash() + itemNumber + ':' + key;
    ByteBuffer hash = ByteBuffer.wrap(Hashing.sha256().hashString(text, UTF_8).asBytes());
    return IdempotencyKey.newBuilder().setHigh(hash.getLong()).setLow(hash.getLong()).build();
  }

  private static @Nullable String parseKey(MultiMap headers, String header, String field) {
    List<String> values = headers.getAll(header);
    if (values.size() > 1) {
      throw new InvalidFieldException(field, "is given more than once");
    }
    String key = values.isEmpty() ? null : values.getFirst();
    if (key != null && (key.isEmpty() || key.length() > MAX_KEY_LENGTH)) {
      throw new InvalidFieldException(
          field, "must have 1 to %d characters".formatted(MAX_KEY_LENGTH));
    }
    return key;
  }

  private static @Nullable Precondition parsePrecondition(
      MultiMap headers, boolean takesPrecondition) {
    List<String> ifMatch = headers.getAll(HttpHeaders.IF_MATCH);
    List<String> ifNoneMatch = headers.getAll(HttpHeaders.IF_NONE_MATCH);
    if (ifMatch.isEmpty() && ifNoneMatch.isEmpty()) {
      return null;
    } else if (!takesPrecondition) {
      throw new ProblemException(
          412, "If-Match and If-None-Match apply only to a change of one job or drain");
    }
    Precondition.Builder precondition = Precondition.newBuilder();
    if (!ifMatch.isEmpty()) {
      precondition.setIfMatch(EntityTags.parseTags(String.join(",", ifMatch)));
    }
    if (!ifNoneMatch.isEmpty()) {
      // RFC 9110 compares these weakly, and those of If-Match strongly.
      precondition.setIfNoneMatch(
          EntityTags.parseTags(String.join(",", ifNoneMatch).replace("W/", "")));
    }
    return precondition.build();
  }
}
