package dev.tiller.raft;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * One state of {@link RecoveryModel}.
 *
 * <p>A campaign is one candidacy. If it wins, it appends a no-op, and then perhaps the next stages
 * of the membership: even stages are sets of voters, and odd stages are joint. So a log is named by
 * the campaign and the stage of its last entry. Log 0 is the founding snapshot.
 */
@SuppressWarnings("EnumOrdinal") // Fields are packed into one array.
final class ModelState {
  static final int MAX_CAMPAIGNS = 3;
  static final int STAGE_COUNT = 5;
  static final int NONE = -1;

  /** The fields of a server. */
  enum Server {
    TERM,
    /** A campaign, 0, or NONE if the vote is spent. */
    VOTE,
    LOG,
    STATUS,
    /** NONE while the server neither votes nor acknowledges. */
    FLOOR,
    /** The term bound that came with its floor. */
    TERM_BOUND,
    /** Its log after a rollback. */
    IMAGE_LOG,
    /** The campaign that this server runs, or 0. */
    CAMPAIGN,
    /** The campaign that it has won and ended, until it restarts or its log changes. */
    FORMER_CAMPAIGN,
    /** The memberships that its recovery found, as in {@link Round}. */
    COMMITTED_MEMBERSHIP,
    LATER_MEMBERSHIPS,
    /** Whether and how it has answered the current round. */
    ANSWERED,
    /** What each campaign has counted of this server: its vote, or its acknowledged stage + 1. */
    COUNTED_1,
    COUNTED_2,
    COUNTED_3
  }

  /** The fields of a campaign. */
  enum Campaign {
    TERM,
    PHASE,
    /** The candidate's log. */
    BASE,
    /** Its last committed stage + 1, or 0. */
    COMMITTED
  }

  /** The counters, and the answers that one recovering server has collected. */
  enum Round {
    CAMPAIGNS,
    WIPES,
    ROLLBACKS,
    REBOOTS,
    /**
     * 1 while the round finds the term bound, 2 while it finds the floor, 3 if it asks all
     * survivors for both.
     */
    STEP,
    TERM_BOUND,
    NEWEST_LOG,
    LEADER_TERM,
    LEADER_FLOOR,
    /** The entry of the newest committed membership. */
    COMMITTED_MEMBERSHIP,
    /** A bit for the entry of each later membership. */
    LATER_MEMBERSHIPS
  }

  private static final Server[] SERVER_FIELDS = Server.values();
  private static final int CAMPAIGN_SIZE = Campaign.values().length;
  private static final int CAMPAIGNS_OFFSET = Round.values().length;
  private static final int SERVERS_OFFSET = CAMPAIGNS_OFFSET + MAX_CAMPAIGNS * CAMPAIGN_SIZE;

  final ModelState previous;
  final String step;
  final int stepServer;
  final int stepPeer;
  private final int[] fields;

  ModelState(int serverCount) {
    this(new int[SERVERS_OFFSET + serverCount * SERVER_FIELDS.length], null, "", 0, 0);
  }

  private ModelState(int[] fields, ModelState previous, String step, int stepServer, int stepPeer) {
    this.fields = fields;
    this.previous = previous;
    this.step = step;
    this.stepServer = stepServer;
    this.stepPeer = stepPeer;
  }

  ModelState createSuccessor(String step, int server, int peer) {
    return new ModelState(fields.clone(), this, step, server, peer);
  }

  static int createLog(int campaign, int stage) {
    return campaign * STAGE_COUNT + stage;
  }

  static int getStage(int log) {
    return log % STAGE_COUNT;
  }

  static Server getCountedField(int campaign) {
    return SERVER_FIELDS[Server.COUNTED_1.ordinal() + campaign - 1];
  }

  int get(Round field) {
    return fields[field.ordinal()];
  }

  int get(int campaign, Campaign field) {
    return fields[CAMPAIGNS_OFFSET + (campaign - 1) * CAMPAIGN_SIZE + field.ordinal()];
  }

  int get(int server, Server field) {
    return fields[SERVERS_OFFSET + server * SERVER_FIELDS.length + field.ordinal()];
  }

  void set(Round field, int value) {
    fields[field.ordinal()] = value;
  }

  void set(int campaign, Campaign field, int value) {
    fields[CAMPAIGNS_OFFSET + (campaign - 1) * CAMPAIGN_SIZE + field.ordinal()] = value;
  }

  void set(int server, Server field, int value) {
    fields[SERVERS_OFFSET + server * SERVER_FIELDS.length + field.ordinal()] = value;
  }

  int getServerCount() {
    return (fields.length - SERVERS_OFFSET) / SERVER_FIELDS.length;
  }

  /** Returns a bit for each server whose {@code field} is at least {@code minValue}. */
  int selectServers(Server field, int minValue) {
    int servers = 0;
    for (int server = 0; server < getServerCount(); server++) {
      servers |= get(server, field) >= minValue ? 1 << server : 0;
    }
    return servers;
  }

  void clearField(Server field) {
    for (int server = 0; server < getServerCount(); server++) {
      set(server, field, 0);
    }
  }

  boolean isOlder(int log, int other) {
    int termOrder = getLastTerm(log) - getLastTerm(other);
    return termOrder < 0 || (termOrder == 0 && getStage(log) < getStage(other));
  }

  int selectNewer(int log, int other) {
    return isOlder(log, other) ? other : log;
  }

  boolean containsEntry(int log, int entry) {
    int campaign = log / STAGE_COUNT;
    if (campaign == entry / STAGE_COUNT) {
      return log >= entry;
    }
    return campaign > 0 && containsEntry(get(campaign, Campaign.BASE), entry);
  }

  /** Returns the entry that holds the last membership of {@code log}. */
  int findMembership(int log) {
    int base = log == 0 ? 0 : get(log / STAGE_COUNT, Campaign.BASE);
    return log != 0 && getStage(base) == getStage(log) ? findMembership(base) : log;
  }

  boolean isCommitted(int entry) {
    for (int campaign = 1; campaign <= get(Round.CAMPAIGNS); campaign++) {
      int committed = get(campaign, Campaign.COMMITTED);
      if (committed > 0 && containsEntry(createLog(campaign, committed - 1), entry)) {
        return true;
      }
    }
    return entry == 0;
  }

  /** Servers of one class are symmetric and no field names a server, so their hashes are summed. */
  long computeFingerprint(int[] serverClasses) {
    long fingerprint = hashFields(-1, 0, SERVERS_OFFSET);
    for (int server = 0; server < serverClasses.length; server++) {
      int offset = SERVERS_OFFSET + server * SERVER_FIELDS.length;
      fingerprint += hashFields(serverClasses[server] + 1, offset, SERVER_FIELDS.length);
    }
    return fingerprint;
  }

  String describeSteps() {
    if (previous == null) {
      return "";
    }
    String peer = stepPeer == stepServer ? "" : " server " + stepPeer;
    return "%sserver %d (term %d): %s%s\n"
        .formatted(previous.describeSteps(), stepServer, get(stepServer, Server.TERM), step, peer);
  }

  private int getLastTerm(int log) {
    return log == 0 ? 0 : get(log / STAGE_COUNT, Campaign.TERM);
  }

  private long hashFields(long seed, int offset, int count) {
    long hash = HashCommon.murmurHash3(seed);
    for (int index = offset; index < offset + count; index++) {
      hash = (hash + fields[index]) * 0x9E3779B97F4A7C15L;
      hash ^= hash >>> 29;
    }
    return HashCommon.murmurHash3(hash);
  }
}
