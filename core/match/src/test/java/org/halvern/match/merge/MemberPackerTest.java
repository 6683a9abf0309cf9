package org.halvern.match.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.halvern.match.wire.ByteSink;
import org.halvern.match.wire.Slice;
import org.halvern.model.Times;
import org.junit.jupiter.api.Test;

class MemberPackerTest {
  @Test
  void everyMemberComesBackWithItsOwnRows() {
    int full = MemberPacker.FULL_COUNT;
    int[] sizes = {0, 1, 2, 100, full - 1, full, full + 1, 3 * full};
    for (int seed = 0; seed < 4 * sizes.length; seed++) {
      var random = new Random(seed);
      var packer = new MemberPacker();
      List<String> expected = new ArrayList<>();
      for (int member = 0; member < sizes[seed / 4]; member++) {
        String name = member + "é😀".repeat(random.nextInt(1 + seed));
        var outputs = new ByteSink();
        int rows = seed % 4 < 2 ? seed % 4 : random.nextInt(4);
        outputs.writeUnsigned(rows);
        for (int row = 0; row < rows; row++) {
          outputs.writeSigned(random.nextLong(Times.EARLIEST, Times.LATEST) >> seed);
          outputs.writeSigned(random.nextLong() >>> random.nextInt(2, 64));
          outputs.writeSigned(random.nextInt()).writeSigned(random.nextInt());
        }
        packer.add(name.getBytes(UTF_8), outputs.slice());
        expected.add(name + Arrays.toString(Member.rowsIn(outputs.slice().reader())));
      }

      List<String> found = new ArrayList<>();
      for (MemberBlock block : MemberBlock.allIn(packer.finish())) {
        assertThat(block.members()).hasSizeBetween(1, full);
        block
            .members()
            .forEach(member -> found.add(member.name() + Arrays.toString(member.rows())));
      }
      assertThat(found.stream().sorted().toList())
          .as("seed %d", seed)
          .isEqualTo(expected.stream().sorted().toList());
    }
  }

  @Test
  void anIndexWithinTenYearsCostsLittleOverTwoBytes() {
    var random = new Random(1);
    var packer = new MemberPacker();
    int count = 2 * MemberPacker.FULL_COUNT;
    for (int member = 0; member < count; member++) {
      var outputs = new ByteSink().writeUnsigned(1);
      outputs.writeSigned(1_400_000_000 + random.nextLong(3650 * Times.SECONDS_PER_DAY));
      outputs.write(Slice.of(new byte[3]));
      packer.add("%016x".formatted(random.nextLong()).getBytes(UTF_8), outputs.slice());
    }
    assertThat(packer.finish().size() / (double) count).isBetween(8.0, 10.2);
  }
}
