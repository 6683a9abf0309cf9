package org.halvern.match.eval;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.halvern.model.Cancellation;
import org.halvern.model.ErrorCode;
import org.halvern.model.HeapShare;
import org.halvern.model.Refusal;
import org.halvern.model.Spares;

/**
 * One thread's arrays for one batch after another. Using them again keeps a batch in the
 * processor's cache, and spares the collector gigabytes a query.
 *
 * <p>It also bounds the heap that queries take. A batch has a <em>share</em>. One that outgrows it
 * is started again with fewer patients. A single patient who outgrows it waits until no other such
 * batch is running in this process. Whoever keeps such a batch's arrays in objects of their own
 * must either drop them before the next batch, or {@link #keepTurn}.
 */
public final class Scratch implements AutoCloseable {
  /** Longer arrays are one dense patient's, and are left to the collector. */
  public static final int LARGE = 1 << 15;

  /**
   * One patient's instants of one selector may take this many of a heap's bytes for each of theirs.
   */
  public static final int MOST_INSTANTS =
      (int) Math.min(1 << 28, HeapShare.INSTANTS.bytes() / Long.BYTES);

  /** Only one patient at a time takes so much, with all the masks over their instants. */
  private static final long MOST_MASKED_LONGS = 3L * MOST_INSTANTS;

  private static final int KEPT_LONGS = 1 << 19;
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  /** With two threads a core, the shares come to an eighth of any but a tiny heap, or less. */
  public static final int SHARE_LONGS = Math.max(MOST_INSTANTS / CORES, KEPT_LONGS);

  /** Several patients take no more of a share than this, which the processor's cache prefers. */
  public static final int BATCH_LONGS = Math.min(SHARE_LONGS, 2 * KEPT_LONGS);

  private static final long MILLIS_BETWEEN_CHECKS = 50;
  private static final ReentrantLock BEYOND_SHARE = new ReentrantLock(true);
  private static final ScopedValue<Scratch> OF_BATCH = ScopedValue.newInstance();
  private static final int SMALLEST_SHIFT = 6;
  private static final Spares<Scratch> SPARES = new Spares<>(Scratch::new);

  /** By size, which is a power of 2. */
  private final List<List<long[]>> arrays = new ArrayList<>();

  private final int[] used = new int[Integer.SIZE];
  private final LongArrayList list = new LongArrayList();
  private final List<LongArrayList> spareLists = new ArrayList<>();
  private int listsOut;
  private long heldLongs;
  private long chargedLongs;
  private long limit = SHARE_LONGS;
  private boolean isDivisible;
  private boolean isBeyondShare;
  private boolean keepsTurn;

  private static final class TooLarge extends RuntimeException {
    private static final long serialVersionUID = 1;

    TooLarge() {
      super(null, null, false, false);
    }
  }

  private Scratch() {
    IntStream.range(0, used.length).forEach(_ -> arrays.add(new ArrayList<>()));
  }

  public static Scratch borrow() {
    return SPARES.borrow();
  }

  /** That of the batch which this thread is running, for reads that go through a store. */
  public static Scratch ofBatch() {
    return OF_BATCH.get();
  }

  /**
   * Takes back every array, and runs a batch. Returns false if that was stopped, and is to be run
   * again with fewer patients. So the work must write nothing until it has read all.
   */
  public boolean tryBatch(int patients, Runnable work) {
    reset();
    isDivisible = patients > 1;
    limit = isDivisible ? BATCH_LONGS : SHARE_LONGS;
    try {
      ScopedValue.where(OF_BATCH, this).run(work);
      return true;
    } catch (TooLarge _) {
      return false;
    }
  }

  /** How many times the last batch would fit comfortably. */
  public double timesThatFit() {
    return BATCH_LONGS / 2.0 / (1 + chargedLongs);
  }

  /** The longest array that {@link #longs} gives at once. */
  public int room() {
    return isBeyondShare ? MOST_INSTANTS : (int) (limit - chargedLongs);
  }

  /** Counts memory that the batch is about to take. */
  public void charge(long longs) {
    chargedLongs += longs;
    if (chargedLongs > limit && !isBeyondShare) {
      if (isDivisible) {
        throw new TooLarge();
      }
      awaitOtherDensePatients();
      isBeyondShare = true;
    }
  }

  /** Whether the last batch was of one patient, who has outgrown the share. */
  public boolean isBeyondShare() {
    return isBeyondShare;
  }

  /** Lets no other thread outgrow its share until this is closed. */
  public void keepTurn() {
    if (!keepsTurn) {
      awaitOtherDensePatients();
      keepsTurn = true;
    }
  }

  /** Counts all that a batch's keys and masks are about to take, of which some is charged. */
  public void chargeMasked(long longs, long charged) {
    if (longs > MOST_MASKED_LONGS) {
      throw tooDense();
    }
    charge(Math.max(0, longs - charged));
  }

  private static void awaitOtherDensePatients() {
    try {
      while (!BEYOND_SHARE.tryLock(MILLIS_BETWEEN_CHECKS, TimeUnit.MILLISECONDS)) {
        Cancellation.check();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException();
    }
  }

  /** An array of any contents, with room for so many numbers and a sentinel. */
  public long[] longs(int count) {
    if (count >= LARGE) {
      charge(count);
      checkFits(count);
      return new long[count + 1];
    }
    int shift = Math.max(SMALLEST_SHIFT, Integer.SIZE - Integer.numberOfLeadingZeros(count));
    List<long[]> ofSize = arrays.get(shift);
    charge(1 << shift);
    if (used[shift] == ofSize.size()) {
      if (heldLongs > KEPT_LONGS) {
        // Held until the next reset, the arrays of many operators would fill the heap.
        return new long[count + 1];
      }
      ofSize.add(new long[1 << shift]);
      heldLongs += 1 << shift;
    }
    return ofSize.get(used[shift]++);
  }

  /** An empty list, for numbers that are counted as they come. It lasts until the next call. */
  public LongArrayList list() {
    list.elementsCount = 0;
    return list;
  }

  /** Another empty list. It lasts until the batch ends, and whoever fills it counts its numbers. */
  public LongArrayList newList() {
    if (listsOut == spareLists.size()) {
      spareLists.add(new LongArrayList());
    }
    LongArrayList spare = spareLists.get(listsOut++);
    spare.elementsCount = 0;
    return spare;
  }

  /** Takes back an array that was the last of its size to be given out. Any other stays out. */
  @SuppressWarnings("ReferenceEquality") // It must be that very array.
  void release(long[] array) {
    int shift = Integer.numberOfTrailingZeros(array.length);
    if (used[shift] > 0 && arrays.get(shift).get(used[shift] - 1) == array) {
      used[shift]--;
      chargedLongs -= array.length;
    }
  }

  /** Refuses a single patient who needs more than the limit. Several are tried again apart. */
  public void checkFits(long instants) {
    if (instants > MOST_INSTANTS) {
      throw tooDense();
    }
  }

  private RuntimeException tooDense() {
    return isDivisible
        ? new TooLarge()
        : new Refusal(
            ErrorCode.TOO_COSTLY,
            "one patient has too many events for this query: a node's heap allows %,d instants, and fewer spans, counted rows or instants under many guards. Narrow its selectors, or give the site's replicas and the gateways more heap"
                .formatted(MOST_INSTANTS));
  }

  private void reset() {
    Arrays.fill(used, 0);
    if (heldLongs > KEPT_LONGS) {
      arrays.forEach(List::clear);
      heldLongs = 0;
    }
    if (list.buffer.length > KEPT_LONGS / 4) {
      list.release();
    }
    long listed = 0;
    for (int at = 0; listsOut > 0 && at < spareLists.size(); at++) {
      listed += spareLists.get(at).buffer.length;
    }
    if (listed > KEPT_LONGS / 4) {
      spareLists.clear();
    }
    listsOut = 0;
    chargedLongs = 0;
    if (isBeyondShare) {
      isBeyondShare = false;
      BEYOND_SHARE.unlock();
    }
  }

  @Override
  public void close() {
    reset();
    if (keepsTurn) {
      keepsTurn = false;
      BEYOND_SHARE.unlock();
    }
    SPARES.giveBack(this);
  }
}
