package org.halvern.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.halvern.model.Withdrawals.Order;
import org.junit.jupiter.api.Test;

final class WithdrawalsTest {
  @Test
  void theLastActCountsInWhateverOrderActsArriveButNoneUndoesAnErasure() {
    var random = new Random(1);
    List<Withdrawals> acts = new ArrayList<>();
    Map<String, Order> expected = new HashMap<>();
    for (int ballot = 1; ballot <= 40; ballot++) {
      Order order = ballot % 13 == 0 ? Order.ERASE : random.nextBoolean() ? Order.HIDE : Order.UNDO;
      List<String> patients = random.ints(500, 0, 5000).mapToObj(n -> "p" + n).toList();
      patients.forEach(p -> expected.merge(p, order, (old, now) -> old == Order.ERASE ? old : now));
      acts.addAll(Collections.nCopies(2, act(order, ballot, patients)));
    }
    Withdrawals inOrder = acts.stream().reduce(Withdrawals.NONE, Withdrawals::merge);
    Collections.shuffle(acts, random);
    Withdrawals list = Withdrawals.NONE;
    for (Withdrawals act : acts) {
      byte[] news = Bytes.concat(act.beyond(list).encodeInPieces(1000).toArray(byte[][]::new));
      list = list.merge(Withdrawals.decode(ByteBuffer.wrap(news)));
    }

    assertThat(list.id()).isEqualTo(inOrder.id());
    for (int n = 0; n < 6000; n++) {
      Order order = expected.getOrDefault("p" + n, Order.UNDO);
      assertThat(list.hides("p" + n)).isEqualTo(order != Order.UNDO);
      assertThat(list.erases("p" + n)).isEqualTo(order == Order.ERASE);
      assertThat(list.erasures().hides("p" + n)).isEqualTo(order == Order.ERASE);
    }
  }

  @Test
  void aBallotIsNoPatient() {
    Withdrawals list = Withdrawals.NONE.withBallotAbove(0).withBallotAbove(0);
    assertThat(list.ballot()).isEqualTo(2);
    assertThat(list.size()).isZero();
    assertThat(list.id().whoIsHidden()).isZero();
    assertThat(list.id().digest()).isNotZero();
  }

  @Test
  void storedKeysNeverChange() {
    assertThat(HexFormat.of().formatHex(Withdrawals.keysOf(List.of("abc"))))
        .isEqualTo("b3dd93fa" + "ba7816bf8f01cfea414140de");
  }

  @Test
  void aSealedListOpensAsItWasAndShowsEveryChangedBit() {
    var key = new WithdrawalKey(WithdrawalKey.derive("secret"));
    Withdrawals plain =
        act(Order.HIDE, 1, List.of("abc"))
            .merge(act(Order.ERASE, 1, List.of("gone")))
            .withBallotAbove(0);
    Withdrawals sealed = key.seal(plain);
    assertThat(key.open(sealed).encode()).isEqualTo(plain.encode());
    assertThat(key.hasSealed(sealed)).isTrue();

    for (int bit = 0; bit < sealed.encode().length * Byte.SIZE; bit++) {
      byte[] forged = sealed.encode();
      forged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Withdrawals news = Withdrawals.decode(ByteBuffer.wrap(forged)).beyond(sealed);
      assertThat(key.hasSealed(news)).isEqualTo(news.encode().length == 0);
    }
  }

  @Test
  void storedSealsNeverChange() {
    var key = new WithdrawalKey(WithdrawalKey.derive("secret"));
    assertThat(HexFormat.of().formatHex(key.seal(act(Order.HIDE, 1, List.of("abc"))).encode()))
        .isEqualTo("cc6381b0a9fe5881dfb88a29c09538f5" + "0000000000000003" + "e73a2362107f1343");
  }

  @Test
  void theDirectoryHidesLaterArrivalsOldSpellingsAndBlankPlaces() {
    var directory = new DirectoryBuilder();
    var site = new RangeLists();
    Withdrawals list = act(Order.HIDE, 1, List.of("gone", "late", "Zo\u00eb"));
    for (String name : List.of("stays", "gone", "gone\u00a0", "Zoe\u0308", "")) {
      directory.add(site, name.getBytes(UTF_8));
    }
    assertThat(shown(directory, list)).containsExactly("stays");

    directory.add(site, "late".getBytes(UTF_8));
    assertThat(shown(directory, list)).containsExactly("stays");
    assertThat(shown(directory, list.merge(act(Order.UNDO, 2, List.of("gone")))))
        .containsExactlyInAnyOrder("stays", "gone", "gone\u00a0");
    assertThat(shown(directory, list)).containsExactly("stays");
  }

  private static Withdrawals act(Order order, long ballot, List<String> patients) {
    return Withdrawals.of(ByteBuffer.wrap(Withdrawals.keysOf(patients)), order, ballot);
  }

  private static List<String> shown(DirectoryBuilder builder, Withdrawals list) {
    Directory directory = builder.build(Map.of(), builder.patientCount(), list);
    return IntStream.range(0, Ranges.COUNT)
        .boxed()
        .flatMap(
            range ->
                BitSet.valueOf(directory.shown(range)).stream()
                    .mapToObj(patient -> new String(directory.name(range, patient), UTF_8)))
        .toList();
  }
}
