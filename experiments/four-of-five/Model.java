import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Visits every state of a small ledger, whose disks may go back in time. */
public final class Model {
  static final int NODES = Integer.getInteger("nodes", 5);
  static final int MAJORITY = NODES / 2 + 1;

  // The fields of a node. A log is a string of four-bit entries, the first in the lowest bits.
  // An entry has the number of the election whose winner made it, and the bit DATA unless it is the
  // entry with which Ratis begins a term.
  static final int TERM = 0;
  static final int VOTE = 1; // The election in which it voted in this term, or 0.
  static final int LOG = 2;
  static final int WON = 3; // The election that it has won and not given up, or 0.
  static final int VERIFIED = 4;
  static final int FIRST_HEARD = 5; // A leader's term and log's end, plus one. 0 if it heard none.
  static final int ACKS = 6; // By election, the length that its winner believes this node to have.
  static final int COPY = 7; // Negative once it has been rolled back.
  static final int UNCOUNTED = 8; // By election, a bit: its winner does not count this start yet.
  static final int APPLIED = 9; // The acknowledged entries that it knows to be committed.
  static final int FIELDS = 10;
  static final int DATA = 8;

  // The fields of the whole.
  static final int ELECTIONS = NODES * FIELDS;
  static final int TERMS = ELECTIONS + 1; // By election.
  static final int PROPOSALS = ELECTIONS + 2;
  static final int COMMITTED = ELECTIONS + 3; // What must never be lost.
  static final int MARK = ELECTIONS + 4; // What the sites have been told of.
  static final int TOLD = ELECTIONS + 5; // The election of the leader that told them, and its length.

  static Set<String> options;
  static int mostElections;
  static int mostProposals;
  static int rollbacks;

  static final Deque<String> trace = new ArrayDeque<>();
  static long[] seen = new long[1 << 20];
  static long states;

  static final class Loss extends RuntimeException {
    Loss(String what) {
      super(what + "\n  " + String.join("\n  ", trace));
    }
  }

  public static void main(String[] words) {
    mostElections = Integer.parseInt(words[0]);
    mostProposals = Integer.parseInt(words[1]);
    rollbacks = Integer.parseInt(words[2]);
    options = Set.copyOf(List.of(words).subList(3, words.length));
    long[] start = new long[TOLD + 1];
    for (int node = 0; node < NODES; node++) {
      start[node * FIELDS + FIRST_HEARD] = 1;
    }
    try {
      visit(start);
      System.out.println("No loss in " + states + " states.");
    } catch (Loss loss) {
      System.out.println("Loss: " + loss.getMessage());
    }
  }

  static void visit(long[] s) {
    for (int n = 0; n < NODES; n++) {
      if (get(s, n, VERIFIED) == 1) {
        commit(s, n);
      }
    }
    if (!isNew(fingerprint(s))) {
      return;
    }
    for (int n = 0; n < NODES; n++) {
      if (get(s, n, VERIFIED) == 1) {
        propose(s, n);
        tellSite(s, n);
        for (int follower = 0; follower < NODES; follower++) {
          replicate(s, n, follower);
        }
      } else if (get(s, n, WON) != 0) {
        verify(s, n);
      }
      if (get(s, n, WON) != 0) {
        for (int follower = 0; follower < NODES; follower++) {
          countNewStart(s, n, follower);
        }
        long[] next = s.clone();
        stepDown(next, n);
        step(next, n + " steps down");
      }
      if (n < rollbacks) {
        copyOrRollBack(s, n);
      }
    }
    for (int n = 0; n < NODES && s[ELECTIONS] < mostElections; n++) {
      for (long term = get(s, n, TERM) + 1; term <= mostElections; term++) {
        for (int voters = 0; voters < 1 << NODES; voters++) {
          if (Integer.bitCount(voters) == MAJORITY && has(voters, n) && isAboveEnough(s, term, voters)) {
            elect(s, n, term, voters);
          }
        }
      }
    }
  }

  /** A candidate stands only in a term above those of the nodes that let it campaign. */
  static boolean isAboveEnough(long[] s, long term, int voters) {
    int below = 0;
    int unbroken = 0;
    for (int n = 0; n < NODES; n++) {
      if (get(s, n, TERM) < term) {
        below++;
        unbroken += get(s, n, FIRST_HEARD) > 0 ? 1 : 0;
      }
    }
    return options.contains("any-term")
        || (options.contains("sites") && areBelow(s, voters, term))
        || below >= (options.contains("four") ? 4 : NODES)
        || (options.contains("unbroken") && unbroken >= MAJORITY);
  }

  static boolean areBelow(long[] s, int nodes, long term) {
    return IntStream.range(0, NODES).allMatch(n -> !has(nodes, n) || get(s, n, TERM) < term);
  }

  /** Lost elections only raise terms, so a candidate may take any higher term. */
  static void elect(long[] s, int candidate, long term, int voters) {
    long[] next = s.clone();
    long election = ++next[ELECTIONS];
    next[TERMS] |= term << 4 * election;
    for (int n = 0; n < NODES; n++) {
      if (has(voters, n)) {
        if (!isFreeIn(s, n, term) || last(s, get(s, n, LOG)) > last(s, get(s, candidate, LOG))) {
          return;
        }
        enter(next, n, term);
        set(next, n, VOTE, election);
      }
    }
    set(next, candidate, WON, election);
    append(next, candidate, election);
    step(next, candidate + " wins term " + term + " with " + names(voters));
  }

  /** The rules by which a winner may lead. Only the last hears any site. */
  static void verify(long[] s, int winner) {
    long end = end(s, get(s, winner, LOG));
    int covered = 0;
    int unbroken = 0;
    int backers = 0;
    for (int n = 0; n < NODES; n++) {
      backers |= follows(s, n, winner) ? 1 << n : 0;
      boolean hasMore = !holds(get(s, winner, LOG), get(s, n, APPLIED));
      if (end(s, get(s, n, LOG)) <= end && follows(s, n, winner) && !hasMore) {
        covered |= 1 << n;
        long heard = get(s, n, FIRST_HEARD) - 1;
        boolean inTime = heard >> 8 < get(s, winner, TERM) || options.contains("logs-only");
        unbroken |= heard >= 0 && (heard & 255) <= end && inTime ? 1 << n : 0;
      }
    }
    leadWithAny(s, winner, "unbroken", MAJORITY, unbroken);
    leadWithAny(s, winner, "all", NODES, covered);
    leadWithAny(s, winner, "four", 4, covered);
    if (options.contains("sites") && holds(get(s, winner, LOG), s[MARK])) {
      leadWithAny(s, winner, "sites", options.contains("unbacked") ? 1 : MAJORITY, backers);
    }
  }

  /** The answer may have been long on its way, so its leader may be deposed by now. */
  static void tellSite(long[] s, int leader) {
    long log = get(s, leader, LOG);
    long told = prefix(log, heldBy(s, leader, MAJORITY));
    if (options.contains("witness") && isOwn(s, leader, told) && holds(told, s[MARK])) {
      long[] next = s.clone();
      next[MARK] = told;
      next[TOLD] = get(s, leader, WON) << 4 | (options.contains("no-last-call") ? 0 : length(log));
      step(next, leader + " tells a site");
    }
  }

  static void leadWithAny(long[] s, int winner, String rule, int needed, int among) {
    for (int nodes = 0; nodes < 1 << NODES && options.contains(rule); nodes++) {
      if (Integer.bitCount(nodes) == needed && (nodes & among) == nodes) {
        lead(s, winner, options.contains("logs-only") ? 0 : nodes, rule + " " + names(nodes));
      }
    }
  }

  /** A node in a lower term enters the winner's at its first heartbeat. */
  static boolean follows(long[] s, int n, int winner) {
    long term = get(s, winner, TERM);
    return options.contains("logs-only")
        || (options.contains("terms-only") && get(s, n, TERM) <= term)
        || isFreeIn(s, n, term)
        || get(s, n, VOTE) == get(s, winner, WON);
  }

  static void lead(long[] s, int winner, int followers, String why) {
    long[] next = s.clone();
    for (int n = 0; n < NODES; n++) {
      if (has(followers, n) && n != winner) {
        enter(next, n, get(s, winner, TERM));
      } else if (options.contains("sites") && get(s, n, TERM) < get(s, winner, TERM)) {
        // It has not followed the winner by now. The other rules are safe even if it counts.
        set(next, n, UNCOUNTED, get(s, n, UNCOUNTED) | 1L << get(s, winner, WON));
      }
    }
    set(next, winner, VERIFIED, 1);
    hear(next, winner, winner);
    step(next, winner + " leads by the rule " + why);
  }

  /**
   * A start counts if it follows the winner before that leads, or if most of those that count still
   * follow it. The product demands that of every start, and the model only after a rollback.
   */
  static void countNewStart(long[] s, int winner, int n) {
    long term = get(s, winner, TERM);
    int following = 0;
    for (int other = 0; other < NODES; other++) {
      following += counts(s, winner, other) && accepts(s, other, winner) ? 1 : 0;
    }
    boolean confirmed = get(s, winner, VERIFIED) == 0 || following >= MAJORITY;
    if (!counts(s, winner, n) && accepts(s, n, winner)) {
      long[] next = s.clone();
      enter(next, n, term);
      if (confirmed) {
        set(next, n, UNCOUNTED, get(next, n, UNCOUNTED) & ~(1L << get(s, winner, WON)));
      }
      if (options.contains("hears-any") && get(s, winner, VERIFIED) == 1) {
        hear(next, n, winner);
      }
      step(next, winner + (confirmed ? " counts " : " sends a heartbeat to ") + n);
    }
  }

  static boolean counts(long[] s, int winner, int n) {
    return (get(s, n, UNCOUNTED) >> get(s, winner, WON) & 1) == 0;
  }

  static boolean accepts(long[] s, int n, int winner) {
    long behind = get(s, winner, TERM) - get(s, n, TERM);
    return n == winner || behind > 0 || (behind == 0 && get(s, n, WON) == 0);
  }

  static void propose(long[] s, int leader) {
    if (s[PROPOSALS] < mostProposals) {
      long[] next = s.clone();
      next[PROPOSALS]++;
      append(next, leader, get(s, leader, WON) | DATA);
      step(next, leader + " proposes");
    }
  }

  static void replicate(long[] s, int leader, int n) {
    long term = get(s, leader, TERM);
    if (n == leader || !accepts(s, n, leader) || !counts(s, leader, n)) {
      return;
    }
    long log = get(s, leader, LOG);
    long own = get(s, n, LOG);
    for (int i = 0; i < Math.min(length(log), length(own)); i++) {
      // Raft takes entries of one term and place for the same, with all that comes before them.
      // If only acts count, the comparison of hashes is taken to replace such a follower's log.
      if (!onlyActsCount()
          && termOf(s, nibble(log, i)) == termOf(s, nibble(own, i))
          && !Arrays.equals(dataIn(log, i + 1), dataIn(own, i + 1))) {
        throw new Loss(n + " takes its own entries for those of " + leader);
      }
    }
    long[] next = s.clone();
    enter(next, n, term);
    set(next, n, LOG, log);
    int shift = 4 * (int) get(s, leader, WON);
    set(next, n, ACKS, get(s, n, ACKS) & ~(15L << shift) | (long) length(log) << shift);
    hear(next, n, leader);
    // What it committed earlier may have been given up, unless that was acknowledged.
    if (onlyActsCount() && heldBy(next, leader, MAJORITY) > heldBy(s, leader, MAJORITY)) {
      requireKept(s, leader, log);
    }
    step(next, leader + " sends its log to " + n);
  }

  /** Each acknowledgment covers an entry of the leader's own term. */
  static void commit(long[] s, int leader) {
    long log = get(s, leader, LOG);
    long committed = prefix(log, heldBy(s, leader, MAJORITY));
    if (!onlyActsCount()) {
      requireKept(s, leader, committed);
      acknowledge(s, leader, committed);
    }
    if (options.contains("spare")) {
      acknowledge(s, leader, prefix(log, heldBy(s, leader, MAJORITY + 1)));
    }
    if (s[TOLD] >> 4 == get(s, leader, WON) && length(committed) > (s[TOLD] & 15)) {
      acknowledge(s, leader, s[MARK]);
      // The later entry has told its holders of the commit.
      for (int n = 0; n < NODES && !options.contains("by-terms") && isOwn(s, leader, s[MARK]); n++) {
        boolean wasTold = n == leader || nibble(get(s, n, ACKS), (int) get(s, leader, WON)) > (s[TOLD] & 15);
        if (wasTold && holds(get(s, n, LOG), s[MARK])) {
          set(s, n, APPLIED, s[MARK]);
        }
      }
    }
  }

  static void requireKept(long[] s, int leader, long entries) {
    if (!holds(entries, s[COMMITTED]) && !holds(s[COMMITTED], entries)) {
      throw new Loss(leader + " commits over an acknowledged entry");
    }
  }

  static boolean onlyActsCount() {
    return options.contains("spare") || options.contains("witness");
  }

  static void acknowledge(long[] s, int leader, long entries) {
    if (isOwn(s, leader, entries) && !holds(s[COMMITTED], entries)) {
      requireKept(s, leader, entries);
      s[COMMITTED] = entries;
    }
  }

  /** A client hears of an entry only once its leader has committed a proposal of its own. */
  static boolean isOwn(long[] s, int leader, long entries) {
    int[] data = dataIn(entries, length(entries));
    return data.length > 0 && data[data.length - 1] % DATA == get(s, leader, WON);
  }

  /** How much of its log the leader believes so many nodes to have. */
  static int heldBy(long[] s, int leader, int nodes) {
    int[] lengths = new int[NODES];
    for (int n = 0; n < NODES; n++) {
      lengths[n] =
          n == leader
              ? length(get(s, n, LOG))
              : nibble(get(s, n, ACKS), (int) get(s, leader, WON));
    }
    Arrays.sort(lengths);
    return lengths[NODES - nodes];
  }

  static long prefix(long log, int length) {
    return log & (1L << 4 * length) - 1;
  }

  /** Whether the log begins with all proposals of the other. */
  static boolean holds(long log, long other) {
    int[] data = dataIn(log, length(log));
    int[] wanted = dataIn(other, length(other));
    return wanted.length <= data.length
        && Arrays.equals(data, 0, wanted.length, wanted, 0, wanted.length);
  }

  /** A disk can go back to any earlier state, once. */
  static void copyOrRollBack(long[] s, int n) {
    long copy = get(s, n, COPY);
    if (copy < 0) {
      return;
    }
    long[] next = s.clone();
    set(next, n, COPY, get(s, n, LOG) << 8 | get(s, n, VOTE) << 4 | get(s, n, TERM));
    step(next, n + " is copied");

    next = s.clone();
    for (int other = 0; other < NODES; other++) {
      if (other == n || (!options.contains("pauses") && isDeposed(s, other))) {
        stepDown(next, other);
      } else if (get(s, other, WON) != 0 && !options.contains("any-start")) {
        set(next, n, UNCOUNTED, get(next, n, UNCOUNTED) | 1L << get(s, other, WON));
      }
    }
    set(next, n, TERM, copy & 15);
    set(next, n, VOTE, copy >> 4 & 15);
    set(next, n, LOG, copy >> 8);
    set(next, n, FIRST_HEARD, 0);
    set(next, n, APPLIED, 0);
    set(next, n, COPY, -1);
    step(next, n + " is rolled back");
  }

  /** Unless it is paused, such a winner steps down before a node can be stopped and started. */
  static boolean isDeposed(long[] s, int winner) {
    int later = 0;
    for (int n = 0; n < NODES; n++) {
      later += get(s, n, TERM) > get(s, winner, TERM) ? 1 : 0;
    }
    return later >= MAJORITY;
  }

  static boolean isFreeIn(long[] s, int n, long term) {
    return get(s, n, TERM) < term || (get(s, n, TERM) == term && get(s, n, VOTE) == 0);
  }

  static void enter(long[] s, int n, long term) {
    if (term > get(s, n, TERM)) {
      set(s, n, TERM, term);
      set(s, n, VOTE, 0);
    }
    stepDown(s, n);
  }

  static void stepDown(long[] s, int n) {
    long election = get(s, n, WON);
    for (int other = 0; other < NODES; other++) {
      set(s, other, ACKS, get(s, other, ACKS) & ~(15L << 4 * election));
      set(s, other, UNCOUNTED, get(s, other, UNCOUNTED) & ~(1L << election));
    }
    set(s, n, WON, 0);
    set(s, n, VERIFIED, 0);
  }

  static void hear(long[] s, int n, int leader) {
    if (get(s, n, FIRST_HEARD) == 0) {
      set(s, n, FIRST_HEARD, (get(s, leader, TERM) << 8 | end(s, get(s, leader, LOG))) + 1);
    }
  }

  static void append(long[] s, int n, long entry) {
    set(s, n, LOG, get(s, n, LOG) | entry << 4 * length(get(s, n, LOG)));
  }

  /** The term and place of the last entry, which votes compare. */
  static long last(long[] s, long log) {
    return log == 0 ? 0 : termOf(s, nibble(log, length(log) - 1)) << 4 | length(log);
  }

  /** Those of the last proposal, which surveys compare. */
  static long end(long[] s, long log) {
    while (log != 0 && nibble(log, length(log) - 1) < DATA) {
      log &= (1L << 4 * (length(log) - 1)) - 1;
    }
    return last(s, log);
  }

  static int[] dataIn(long log, int length) {
    return IntStream.range(0, length)
        .filter(i -> nibble(log, i) >= DATA)
        .map(i -> i << 4 | nibble(log, i))
        .toArray();
  }

  static long termOf(long[] s, int entry) {
    return nibble(s[TERMS], entry % DATA);
  }

  static int length(long log) {
    return (67 - Long.numberOfLeadingZeros(log)) / 4;
  }

  static int nibble(long bits, int index) {
    return (int) (bits >> 4 * index & 15);
  }

  static long get(long[] s, int n, int field) {
    return s[n * FIELDS + field];
  }

  static void set(long[] s, int n, int field, long value) {
    s[n * FIELDS + field] = value;
  }

  static boolean has(int nodes, int n) {
    return (nodes >> n & 1) == 1;
  }

  static String names(int nodes) {
    return BitSet.valueOf(new long[] {nodes}).toString();
  }

  static void step(long[] next, String what) {
    trace.addLast(what);
    visit(next);
    trace.removeLast();
  }

  /** No field names a node, so the order of those that are never rolled back does not matter. */
  static long fingerprint(long[] s) {
    long whole = 0;
    for (int n = 0; n <= NODES; n++) {
      long hash = n < rollbacks || n == NODES ? n + 1 : 99;
      for (int i = n * FIELDS; i < Math.min(s.length, (n + 1) * FIELDS); i++) {
        hash = mix(hash * 0x9E3779B97F4A7C15L + s[i]);
      }
      whole += hash;
    }
    return whole == 0 ? 1 : whole;
  }

  static long mix(long x) {
    x = (x ^ x >>> 30) * 0xBF58476D1CE4E5B9L;
    x = (x ^ x >>> 27) * 0x94D049BB133111EBL;
    return x ^ x >>> 31;
  }

  static boolean isNew(long fingerprint) {
    if (states > seen.length * 0.7) {
      long[] old = seen;
      seen = new long[old.length * 2];
      Arrays.stream(old).filter(each -> each != 0).forEach(Model::add);
    }
    boolean added = add(fingerprint);
    states += added ? 1 : 0;
    return added;
  }

  static boolean add(long fingerprint) {
    int slot = (int) fingerprint & seen.length - 1;
    while (seen[slot] != 0 && seen[slot] != fingerprint) {
      slot = slot + 1 & seen.length - 1;
    }
    boolean added = seen[slot] == 0;
    seen[slot] = fingerprint;
    return added;
  }
}
