package org.halvern.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The patients who have withdrawn, by a hash of their pseudonyms. Immutable. Two lists merge by
 * taking each patient's higher state, so copies may meet in any order and any number of times. See
 * journal/withdrawing-a-patient.md.
 *
 * <pre>
 * list  = (key state seal:u64)*            see {@link WithdrawalKey}
 * key   = murmur3:i32 sha256:byte[12]      of the pseudonym; all zero for the highest ballot
 * state = 0:bit erased:bit ballot:u61 hidden:bit
 * </pre>
 *
 * <p>From {@link #FIRST_PAIRED_BALLOT} on an act has an even ballot, and the odd one below it marks
 * the records that it hid only for their link with a named one. Release 0.4 merges these alike.
 */
public final class Withdrawals {
  public static final Withdrawals NONE =
      new Withdrawals(Collections.nCopies(Ranges.COUNT, WithdrawalPage.EMPTY));

  /** Every node holds the list on its heap. */
  public static final int MAX_PATIENTS = 2_000_000;

  public static final int MAX_PER_REQUEST = 100_000;
  public static final int KEY_BYTES = 16;
  public static final int ENTRY_BYTES = KEY_BYTES + 2 * Long.BYTES;

  public static final long FIRST_PAIRED_BALLOT = 1L << 40;

  /** What an admin asks for. */
  public enum Order {
    HIDE,
    ERASE,
    UNDO
  }

  /**
   * Names a list.
   *
   * @param whoIsHidden a digest of just that; 0 if nobody is
   */
  public record Id(long digest, long whoIsHidden, int erased) {
    public static final Id NONE = new Id(0, 0, 0);
  }

  /**
   * What a list says of one patient.
   *
   * @param ballot of the act that counts; 0 if there was none
   * @param isCarried whether that act hid the patient only for a link with another record
   */
  public record Entry(boolean isHidden, boolean isErased, long ballot, boolean isCarried) {
    public boolean withdrewByItself() {
      return isHidden && !isCarried;
    }
  }

  private final List<WithdrawalPage> pages;
  private final Id id;

  private Withdrawals(List<WithdrawalPage> pages) {
    this.pages = pages;
    id =
        new Id(
            pages.stream().mapToLong(page -> page.digest).sum(),
            pages.stream().mapToLong(page -> page.whoIsHidden).sum(),
            pages.stream().mapToInt(page -> page.erased).sum());
  }

  private static Withdrawals byRange(IntFunction<WithdrawalPage> page) {
    return new Withdrawals(IntStream.range(0, Ranges.COUNT).mapToObj(page).toList());
  }

  /** The patients' keys, end to end. */
  public static byte[] keysOf(List<String> patients) {
    ByteBuffer keys = ByteBuffer.allocate(patients.size() * KEY_BYTES);
    patients.forEach(name -> keys.put(keyOf(Texts.normalName(name).getBytes(UTF_8))));
    return keys.array();
  }

  private static ByteBuffer keyOf(byte[] name) {
    return ByteBuffer.allocate(KEY_BYTES)
        .putInt(Ranges.hash(name))
        .put(Hashing.sha256().hashBytes(name).asBytes(), 0, KEY_BYTES - Integer.BYTES)
        .flip();
  }

  /** One act. It beats those with a lower ballot, except for their erasures. */
  public static Withdrawals of(ByteBuffer keys, Order order, long ballot) {
    long state =
        ballot << 1
            | (order == Order.UNDO ? 0 : WithdrawalPage.HIDDEN)
            | (order == Order.ERASE ? WithdrawalPage.ERASED : 0);
    requireWhole(keys, KEY_BYTES);
    ByteBuffer entries = ByteBuffer.allocate(keys.remaining() / KEY_BYTES * ENTRY_BYTES);
    while (keys.hasRemaining()) {
      entries.putLong(keys.getLong()).putLong(keys.getLong()).putLong(state).putLong(0);
    }
    return decode(entries.flip());
  }

  /** Hides records for their link with one that the act with this paired ballot has named. */
  public static Withdrawals carried(ByteBuffer keys, long ballot) {
    return of(keys, Order.HIDE, ballot - 1);
  }

  /** Reads entries in any order. */
  public static Withdrawals decode(ByteBuffer bytes) {
    requireWhole(bytes, ENTRY_BYTES);
    List<List<long[]>> entries =
        Stream.<List<long[]>>generate(ArrayList::new).limit(Ranges.COUNT).toList();
    while (bytes.hasRemaining()) {
      long[] entry = {bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.getLong()};
      entries.get(Ranges.ofHash((int) (entry[0] >> Integer.SIZE))).add(entry);
    }
    return byRange(range -> WithdrawalPage.of(entries.get(range)));
  }

  private static void requireWhole(ByteBuffer bytes, int each) {
    if (bytes.remaining() % each != 0) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "a list of withdrawals is cut off");
    }
  }

  /** The entries of one range of patients. Those of several may be joined end to end. */
  public byte[] encode(int range) {
    return pages.get(range).encode();
  }

  byte[] encode() {
    return Bytes.concat(pages.stream().map(WithdrawalPage::encode).toArray(byte[][]::new));
  }

  /** All entries, in pieces that pass this size by a range at most. */
  public List<byte[]> encodeInPieces(int pieceBytes) {
    List<byte[]> pieces = new ArrayList<>();
    var piece = new ByteArrayOutputStream();
    for (int range = 0; range < Ranges.COUNT; range++) {
      piece.writeBytes(encode(range));
      if (piece.size() >= pieceBytes || (range == Ranges.COUNT - 1 && piece.size() > 0)) {
        pieces.add(piece.toByteArray());
        piece.reset();
      }
    }
    return pieces;
  }

  public Withdrawals merge(Withdrawals other) {
    return byRange(range -> pages.get(range).merge(other.pages.get(range)));
  }

  /** What the other would gain by a merge. */
  public Withdrawals beyond(Withdrawals other) {
    return byRange(range -> pages.get(range).beyond(other.pages.get(range)));
  }

  /** Just the erased. */
  public Withdrawals erasures() {
    return byRange(range -> pages.get(range).erasures());
  }

  /** This list, but with the other's entries in these ranges. */
  public Withdrawals withRangesOf(Withdrawals other, List<Integer> ranges) {
    return byRange(range -> (ranges.contains(range) ? other : this).pages.get(range));
  }

  /** For a query whose list lacks patients whom a site has erased. It must start again. */
  public static Refusal erasedMeanwhile() {
    return new Refusal(
        ErrorCode.ERASED_MEANWHILE,
        "patients were erased while the query ran; ask again, and if this lasts, see \"halvern status\"");
  }

  public static Refusal cannotUndo(long erased) {
    return new Refusal(
        Refusal.Kind.CONFLICT,
        "an erasure cannot be undone, and %d of these patients had one; nothing was changed"
            .formatted(erased));
  }

  public Id id() {
    return id;
  }

  /** By range. */
  public List<Long> digests() {
    return pages.stream().map(page -> page.digest).toList();
  }

  /** The highest that was given out. */
  public long ballot() {
    return pages.getFirst().stateOf(0, 0) >> 1;
  }

  /** The next ballot, which is also above this one. */
  public Withdrawals withBallotAbove(long used) {
    long free = Math.max(ballot(), used) + 1;
    long next = free > FIRST_PAIRED_BALLOT ? (free | 1) + 1 : free;
    return merge(of(ByteBuffer.allocate(KEY_BYTES), Order.UNDO, next));
  }

  /** The patients, with those whose withdrawal was undone. */
  public int size() {
    return pages.stream().mapToInt(WithdrawalPage::size).sum() - Long.signum(ballot());
  }

  /** With the erased. */
  public int hidden() {
    return pages.stream().mapToInt(page -> page.hidden).sum();
  }

  /** How many of the other's patients are erased in this list. */
  public int erasedAmong(Withdrawals other) {
    return IntStream.range(0, Ranges.COUNT)
        .map(range -> pages.get(range).erasedAmong(other.pages.get(range)))
        .sum();
  }

  public boolean hides(String patient) {
    return id.whoIsHidden != 0 && hides(Texts.normalName(patient).getBytes(UTF_8));
  }

  public boolean erases(String patient) {
    return id.erased > 0
        && (stateOf(Texts.normalName(patient).getBytes(UTF_8)) & WithdrawalPage.ERASED) != 0;
  }

  /** Takes one of {@link #keysOf}. */
  public Entry entryOf(ByteBuffer key) {
    long high = key.getLong();
    long state =
        pages.get(Ranges.ofHash((int) (high >> Integer.SIZE))).stateOf(high, key.getLong());
    long ballot = (state & ~WithdrawalPage.ERASED) >> 1;
    boolean isCarried = ballot > FIRST_PAIRED_BALLOT && ballot % 2 == 1;
    return new Entry(
        (state & WithdrawalPage.HIDDEN) != 0,
        (state & WithdrawalPage.ERASED) != 0,
        isCarried ? ballot + 1 : ballot,
        isCarried);
  }

  boolean hides(byte[] normalName) {
    return (stateOf(normalName) & WithdrawalPage.HIDDEN) != 0;
  }

  long whoIsHiddenIn(int range) {
    return pages.get(range).whoIsHidden;
  }

  /** The quick hash spares nearly all names the slow one. */
  private long stateOf(byte[] normalName) {
    int hash = Ranges.hash(normalName);
    WithdrawalPage page = pages.get(Ranges.ofHash(hash));
    if (!page.hasKeyStartingWith(hash)) {
      return 0;
    }
    ByteBuffer key = keyOf(normalName);
    return page.stateOf(key.getLong(), key.getLong());
  }
}
