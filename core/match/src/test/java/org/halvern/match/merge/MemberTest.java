package org.halvern.match.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import org.halvern.match.wire.ByteSink;
import org.halvern.match.wire.Slice;
import org.junit.jupiter.api.Test;

class MemberTest {
  @Test
  void piecesEndBetweenMembers() {
    var out = new ByteSink();
    out.writeUnsigned(7);
    for (int member = 0; member < 100; member++) {
      out.writeSized(Slice.of(("p" + member).getBytes(UTF_8)));
      out.writeUnsigned(member % 4);
      for (int row = 0; row < member % 4; row++) {
        for (long number : new long[] {-99_999L * member, 1000L * row, 0, 0}) {
          out.writeSigned(number);
        }
      }
    }
    var listed = new Slice(out.slice().array(), 1, out.slice().to());

    var pieces = Member.piecesOf(listed, 50);

    assertThat(pieces).hasSizeGreaterThan(10).allMatch(piece -> piece.iterator().hasNext());
    assertThat(Iterables.concat(pieces))
        .usingRecursiveFieldByFieldElementComparator()
        .containsExactlyElementsOf(Member.allIn(listed));
  }
}
