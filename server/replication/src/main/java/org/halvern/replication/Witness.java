package org.halvern.replication;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Someone outside a group who remembers how far it got: the ledger for a site, and the sites for
 * the ledger. It guards against losses that the group cannot see, such as a disk rolled back
 * underneath the file system.
 */
@FunctionalInterface
public interface Witness {
  Witness NONE = () -> Mark.START;

  /**
   * The highest mark that the group is known to have applied. A replica that does not hold it does
   * not lead. This is asked at every election, so it should answer within about a second.
   *
   * @throws IOException if it cannot be learned now, which postpones the election; a {@code
   *     Refusal} does the same
   */
  Mark floor() throws IOException;

  /**
   * The same for an election's winner, which the whole group waits for. It need not wait for more
   * answers than it takes to learn all that was acknowledged.
   */
  default Mark floorForElection() throws IOException {
    return floor();
  }

  /** The same before the votes. It may be hasty, since the winner asks again. */
  default Mark floorForCampaign() throws IOException {
    return floorForElection();
  }

  /**
   * Says that this replica has applied all of the earlier terms' entries, and takes proposals once
   * this returns. It must not wait.
   */
  default void noteTermBegins() {}

  /**
   * Whether the history in a folder without a label is known to be this group's. One that only lags
   * need not be, since its peers vouch for it.
   *
   * @param holds tells whether that history holds a mark
   * @throws org.halvern.model.Refusal if it is known to be another's, or nothing can be learned now
   */
  default boolean recognizes(Predicate<Mark> holds) throws IOException {
    Mark floor = floor();
    return floor.position() > 0 && holds.test(floor);
  }

  /**
   * Whether an admin has since had the group go on from another history than this replica's. It is
   * asked only when most of the group holds an unrelated one.
   */
  default boolean knowsLaterHistory() {
    return false;
  }

  /**
   * Whether an admin lets the group be formed again without a majority of its members, who have
   * left the configuration. They may hold entries that the others lack, and may still be running.
   */
  default boolean givesUpRemovedNodes() {
    return false;
  }

  /**
   * For a witness whose {@link #floor} is only a best effort: one that throws rather than answer
   * from too little. It is asked in place of this one when the replicas at hand cannot rule out
   * that one of them was rolled back while it was down. Only a winner asks for its {@link
   * #floorForElection}.
   */
  default Optional<Witness> thorough() {
    return Optional.empty();
  }

  /**
   * Whether four of five replicas may do without the {@link #thorough} answer. That is safe against
   * one rolled-back disk, where hearing all five is safe against two. Such a witness does not know
   * of every entry, so its answer never stands in for the fourth.
   */
  default boolean trustsFourOfFive() {
    return false;
  }

  /**
   * Says that this replica is about to lead on that trust alone. It may lack what the fifth holds,
   * and would then remove that from the fifth's log.
   *
   * @throws IOException if that cannot be made safe now, so that it does not lead
   */
  default void relyOnFourOfFive() throws IOException {}

  /**
   * Returns only if an admin lets too few replicas elect a leader, though a disk may have gone
   * back.
   *
   * @throws IOException that says what to start
   */
  default void excuseTooFew() throws IOException {
    throw new IOException("after a restart it needs more of its replicas");
  }

  /**
   * Says that this replica has committed a mark which its leader lacks. The replica sets its files
   * aside only once this has returned.
   */
  default void noteForgotten(Mark committed) throws IOException {}
}
