package org.halvern.match.merge;

import static com.google.common.base.Preconditions.checkState;

import java.util.List;
import java.util.stream.IntStream;
import org.halvern.match.wire.Bitmaps;
import org.halvern.match.wire.ShareReply;
import org.roaringbitmap.RoaringBitmap;

/** A query's result: one reply for each of its shares, put together. */
public final class Verdicts {
  /** Takes a member's network number, and the index instant if the plan wants it. */
  public interface MemberVisitor<E extends Exception> {
    void visit(int networkNumber, long indexTime) throws E;
  }

  private final Presence presence;
  private final List<ShareReply> shares;

  public Verdicts(Presence presence, List<ShareReply> shares) {
    this.presence = presence;
    this.shares = List.copyOf(shares);
  }

  /** With a site missing, these are the certain members. */
  public long memberCount() {
    return stageCounts().getLast();
  }

  public long undeterminedCount() {
    return shares.stream().mapToLong(ShareReply::getUndeterminedCount).sum();
  }

  /** How many patients are in each stage. Like index instants, exact only if no site is missing. */
  public List<Long> stageCounts() {
    return IntStream.range(0, presence.plan().stages().size())
        .mapToObj(stage -> shares.stream().mapToLong(share -> share.getStageCounts(stage)).sum())
        .toList();
  }

  public <E extends Exception> void forEachMember(MemberVisitor<E> visitor) throws E {
    for (ShareReply share : shares) {
      RoaringBitmap members = Bitmaps.read(share.getMembers());
      checkState(
          members.getLongCardinality() == share.getStageCountsList().getLast(),
          "only the count was asked for");
      int member = 0;
      for (var numbers = members.getIntIterator(); numbers.hasNext(); member++) {
        visitor.visit(
            numbers.next(), share.getIndexTimesCount() > 0 ? share.getIndexTimes(member) : 0);
      }
    }
  }

  /** How many times, one after another, the sites were asked. */
  public int rounds() {
    return presence.scatter().rounds()
        + shares.stream().mapToInt(ShareReply::getRounds).max().orElse(0);
  }

  /** All that the sites sent back. */
  public long summaryBytes() {
    return presence.scatter().replyBytes()
        + shares.stream().mapToLong(ShareReply::getSummaryBytes).sum();
  }

  /** How many run ends the sites' summaries held. */
  public long instantsRevealed() {
    return shares.stream().mapToLong(ShareReply::getInstantsRevealed).sum();
  }
}
