package org.halvern.replication.state;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.node.Deadline;
import org.halvern.node.Problem;
import org.halvern.replication.peers.MemberIds;
import org.halvern.replication.peers.Peers;
import org.halvern.replication.peers.Waits;
import org.halvern.replication.wire.LogEnd;
import org.halvern.replication.wire.PeerReply;
import org.halvern.replication.wire.PeerRequest;
import org.halvern.replication.wire.Standing;

/**
 * What the replicas of a group say of themselves, and what follows when none of them leads.
 *
 * @param answers from the nodes that answered, this one too
 * @param unheard why each of the others did not
 */
public record GroupSurvey(List<Standing> answers, Map<String, Problem> unheard) {
  private static final Problem DATA_LOST =
      new Problem(
          Problem.Cause.DATA_LOST,
          "no replica has all of the group's data. Look first for a volume that is not mounted, or a"
              + " changed dataDir. If the folders are really gone, restore a backup with \"halvern"
              + " restore\", and if it is old, run \"halvern accept-loss\"");

  static final Duration TIMEOUT = Duration.ofMillis(1500);
  private static final Duration POLL = Duration.ofMillis(20);
  private static final Comparator<LogEnd> BY_END =
      Comparator.comparingLong(LogEnd::getTerm).thenComparingLong(LogEnd::getIndex);
  private static final Comparator<Standing> BY_LOG =
      Comparator.comparingLong(Standing::getLastTerm)
          .thenComparingLong(Standing::getLastIndex)
          .thenComparing(standing -> standing.getKind() == Standing.Kind.MEMBER)
          .thenComparing(Standing::getNode);

  /** Stops waiting for silent nodes once the survey is {@code moot}. */
  public static GroupSurvey take(Peers peers, Standing own, BooleanSupplier moot) {
    return gather(askAll(peers), own, Deadline.after(TIMEOUT), moot);
  }

  /** A brief one, of all but a leader that is gone. */
  public static GroupSurvey takeWithout(String leader, Peers peers, Standing own, Duration most) {
    return gather(
        peers.others().stream()
            .filter(node -> !node.equals(leader))
            .collect(Collectors.toMap(node -> node, node -> ask(peers, node))),
        own,
        Deadline.after(most),
        () -> false);
  }

  private static GroupSurvey gather(
      Map<String, CompletableFuture<PeerReply>> replies,
      Standing own,
      Deadline deadline,
      BooleanSupplier moot) {
    List<Standing> answers = new ArrayList<>(List.of(own));
    Map<String, Problem> unheard = new TreeMap<>();
    replies.forEach(
        (node, reply) -> {
          while (!Waits.done(reply, POLL) && !deadline.passed() && !moot.getAsBoolean()) {}
          Problem silent = new Problem(Problem.Cause.UNREACHABLE, node + ": no answer");
          switch (reply.state()) {
            case SUCCESS -> answers.add(reply.join().getStanding());
            case FAILED -> unheard.put(node, Problem.behind(reply.exceptionNow()).orElse(silent));
            case RUNNING, CANCELLED -> unheard.put(node, silent);
          }
        });
    return new GroupSurvey(answers, unheard);
  }

  static Stream<String> seatsIn(Standing view) {
    return Stream.concat(view.getMembersList().stream(), view.getOutgoingMembersList().stream());
  }

  static boolean reaches(Standing own, LogEnd end) {
    return BY_END.compare(own.getLogEnd(), end) >= 0;
  }

  static Map<String, CompletableFuture<PeerReply>> askAll(Peers peers) {
    return peers.others().stream()
        .collect(Collectors.toMap(node -> node, node -> ask(peers, node)));
  }

  static CompletableFuture<PeerReply> ask(Peers peers, String node) {
    return peers.send(node, PeerRequest.newBuilder().setSurvey(true).build(), TIMEOUT);
  }

  /** The node with the best claim to lead. It has yet to prove it. */
  public Optional<String> leader() {
    return answers.stream().filter(Standing::getLeader).max(BY_LOG).map(Standing::getNode);
  }

  /** Another leader, if its group can take writes, or else its log goes further than this one's. */
  public Optional<String> rivalOf(Standing own) {
    int nodes = answers.size() + unheard.size();
    return answers.stream()
        .filter(Standing::getLeader)
        .max(
            Comparator.comparing(
                    (Standing leader) -> areEnoughSeats(leader.getMembersCount(), nodes))
                .thenComparing(Standing::getLogEnd, BY_END)
                .thenComparing(Standing::getNode))
        .map(Standing::getNode)
        .filter(node -> own.getLeader() && !node.equals(own.getNode()));
  }

  /** Whether a group with that many seats can put an entry on most of the nodes. */
  public static boolean areEnoughSeats(int seats, int nodes) {
    return seats > nodes / 2;
  }

  /** Whether a replica whose folder is proved has this origin. The others say that they start. */
  boolean vouchesFor(long origin) {
    return answers.stream().anyMatch(answer -> answer.getOrigin() == origin);
  }

  /** Whether most of the group holds a history that is unrelated to this replica's. */
  public boolean holdsOtherHistory() {
    long others =
        unheard.entrySet().stream()
            .filter(node -> node.getValue().equals(OriginCheck.mismatch(node.getKey())))
            .count();
    return others > (answers.size() + unheard.size()) / 2;
  }

  /**
   * Those of some nodes that have surely left the configuration: most of the group has answered,
   * and nobody lists them. One host's own file proves nothing, since it may have missed an edit.
   */
  public Set<String> removedAmong(Set<String> nodes) {
    Set<String> removed = new HashSet<>(answers.size() > unheard.size() ? nodes : Set.of());
    answers.forEach(answer -> answer.getConfiguredList().forEach(removed::remove));
    return removed;
  }

  public boolean showsHistory() {
    return answers.stream().anyMatch(answer -> answer.getLastTerm() > 0);
  }

  /** Whether most members have lost the leader of this one's term, and it is the best placed. */
  public boolean choosesAsSuccessor(Standing own) {
    Set<String> bereft =
        answers.stream()
            .filter(answer -> answer.getKind() == Standing.Kind.MEMBER)
            .filter(answer -> answer.getFindsLeaderGone() && !answer.getCannotVote())
            .filter(answer -> answer.getVote().getTerm() == own.getVote().getTerm())
            .map(Standing::getMemberId)
            .collect(Collectors.toSet());
    return isQuorum(bereft, own) && isFurthest(own.getNode());
  }

  /** Whether no replica that answered has a more advanced log than this node. */
  public boolean isFurthest(String node) {
    return answers.stream().max(BY_LOG).filter(best -> best.getNode().equals(node)).isPresent();
  }

  /** Whether a majority is founding the group, and nobody has seen it exist before. */
  public boolean allowsFounding() {
    long founders =
        answers.stream()
            .filter(
                answer ->
                    answer.getKind() == Standing.Kind.FOUNDER
                        || (answer.getKind() == Standing.Kind.MEMBER
                            && MemberIds.isFounder(answer.getMemberId())))
            .count();
    return !showsHistory()
        && founders > (answers.size() + unheard.size()) / 2
        && answers.stream().noneMatch(answer -> answer.getKind() == Standing.Kind.STARTING);
  }

  /**
   * The node that must form the group again from its own log, because too few members are left to
   * elect anyone.
   *
   * <p>Every node must have answered. An entry that was committed is then in the most advanced log
   * unless a majority really lost it, and that case is caught by the floor.
   */
  public Optional<String> refounder() {
    if (!unheard.isEmpty()
        || leader().isPresent()
        || answers.stream().anyMatch(answer -> answer.getKind() == Standing.Kind.STARTING)
        || canElect()) {
      return Optional.empty();
    }
    return answers.stream()
        .filter(answer -> answer.getLastTerm() > 0 && !answer.getBelowFloor())
        .max(BY_LOG)
        .map(Standing::getNode);
  }

  /**
   * The nodes that have left the configuration but not their seats, if they could elect a leader
   * behind the back of one that forms the group again. They may also hold entries that it lacks.
   */
  public List<String> removedElectors(Standing refounder, List<String> nodes) {
    List<String> removed =
        seatsIn(refounder).filter(id -> !nodes.contains(MemberIds.node(id))).toList();
    Set<String> voters = new HashSet<>(removed);
    answers.stream()
        .filter(answer -> answer.getKind() == Standing.Kind.MEMBER)
        .map(Standing::getMemberId)
        .filter(id -> !id.equals(refounder.getMemberId()))
        .forEach(voters::add);
    // They need not know of a change of members that is under way.
    return isMajority(voters, refounder.getMembersList())
            || isMajority(voters, refounder.getOutgoingMembersList())
        ? removed.stream().map(MemberIds::node).distinct().sorted().toList()
        : List.of();
  }

  /** For the operator. */
  public Problem whyNoLeader() {
    for (Problem refused : unheard.values()) {
      if (refused.cause() != Problem.Cause.UNREACHABLE) {
        return new Problem(refused.cause(), "it finds no leader: " + refused.text());
      }
    }
    if (!unheard.isEmpty()) {
      return new Problem(
          Problem.Cause.UNREACHABLE,
          "it finds no leader, and cannot reach "
              + unheard.keySet()
              + "; check the network, and start any that is stopped. Keep their data, which may"
              + " hold the newest writes");
    }
    List<String> starting =
        answers.stream()
            .filter(answer -> answer.getKind() == Standing.Kind.STARTING)
            .map(Standing::getNode)
            .sorted()
            .toList();
    if (!starting.isEmpty()) {
      return new Problem(
          Problem.Cause.OTHER,
          "no replica leads yet, and "
              + starting
              + " cannot say what they hold until they have started");
    }
    boolean noneHasAll =
        answers.stream()
            .allMatch(answer -> answer.getKind() == Standing.Kind.EMPTY || answer.getBelowFloor());
    return noneHasAll ? DATA_LOST : new Problem(Problem.Cause.OTHER, "no replica leads yet");
  }

  /** Whether the member with the most advanced log may lead, and has enough voters. */
  private boolean canElect() {
    List<Standing> members =
        answers.stream()
            .filter(answer -> answer.getKind() == Standing.Kind.MEMBER && !answer.getCannotVote())
            .toList();
    Optional<Standing> best = members.stream().max(BY_LOG);
    if (best.isEmpty() || best.get().getBelowFloor()) {
      return false;
    }
    Set<String> voters = members.stream().map(Standing::getMemberId).collect(Collectors.toSet());
    return isQuorum(voters, best.get());
  }

  /** Whether the voters are enough to elect or commit, among the members that a replica knows. */
  public static boolean isQuorum(Set<String> voters, Standing view) {
    return isQuorum(voters, view.getMembersList(), view.getOutgoingMembersList());
  }

  public static boolean isQuorum(Set<String> voters, List<String> seats, List<String> outgoing) {
    return isMajority(voters, seats) && (outgoing.isEmpty() || isMajority(voters, outgoing));
  }

  private static boolean isMajority(Set<String> voters, List<String> seats) {
    return seats.stream().filter(voters::contains).count() > seats.size() / 2;
  }
}
