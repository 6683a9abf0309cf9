package org.halvern.match.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.halvern.match.eval.Scratch;
import org.halvern.testkit.Fuzzer;
import org.junit.jupiter.api.Test;

class StepCodeTest {
  @Test
  void recordsComeBackInACodeThatWasFittedToOthers() {
    Random random = new Random(1);
    for (int trial = 0; trial < 600; trial++) {
      int tags = List.of(1, 2, 3, 6, 33, 128, 129, 1 << RecordSteps.TAG_BITS).get(trial % 8);
      RecordSteps sample = randomSteps(random, tags);
      StepWriter writer = StepWriter.fitting(sample, random.nextInt(4) == 0 ? 1 : 1_000_000);
      StepReader reader = readerOf(writer);
      for (RecordSteps steps : List.of(sample, randomSteps(random, tags))) {
        for (int lane = 0; lane < steps.ends().length; lane++) {
          ByteSink out = new ByteSink().writeUnsigned(random.nextInt(100));
          writer.write(steps, lane, out);
          int end = out.size();
          byte[] bytes =
              (random.nextBoolean() ? out : out.writeSigned(random.nextLong())).slice().toArray();
          long[] written = Arrays.copyOfRange(steps.all(), steps.start(lane), steps.ends()[lane]);
          assertThat(Arrays.mismatch(read(reader, new Slice(bytes, 1, end)), written))
              .as("trial %d", trial)
              .isEqualTo(-1);
        }
      }
    }
  }

  @Test
  void stepsThatRepeatOneOrderTakeABitEach() {
    RecordSteps steps = inOneOrder(100, 64, 1);
    ByteSink out = new ByteSink();
    StepWriter.fitting(steps, 100).write(steps, 0, out);
    assertThat(out.size()).isEqualTo(8);
  }

  @Test
  void aDensePatientWhomTheSampleLacksGetsACodeOfTheirOwn() {
    ByteSink out = new ByteSink();
    StepWriter.fitting(inOneOrder(100, 64, 1000), 100).write(inOneOrder(1, 8000, 1), 0, out);
    assertThat(out.size()).isBetween(1000, 1030);
  }

  @Test
  void aDamagedCodeOrRecordIsRefused() throws Exception {
    Random random = new Random(2);
    RecordSteps steps =
        steps(1, () -> 300, () -> RecordSteps.of(random.nextInt(99), random.nextInt(3)), 3);
    StepWriter writer = StepWriter.fitting(steps, 100);
    ByteSink out = new ByteSink().writeSized(StepCode.fit(steps, 0, 1));
    writer.write(steps, 0, out);
    Fuzzer.of(5000, IllegalArgumentException.class)
        .decode(
            List.of(out.slice().toArray()),
            bytes -> {
              ByteSource in = Slice.of(bytes).reader();
              read(new StepReader(in.readSized(), 3), in.rest());
            });
  }

  private static StepReader readerOf(StepWriter writer) {
    ByteSink out = new ByteSink();
    writer.writeCode(out);
    return AnswerColumns.read(out.slice(), 0).summaries().code().get();
  }

  private static long[] read(StepReader reader, Slice record) {
    LongArrayList steps = new LongArrayList();
    try (Scratch scratch = Scratch.borrow()) {
      assertThat(scratch.tryBatch(1, () -> reader.read(record.reader(), steps, scratch))).isTrue();
    }
    return steps.toArray();
  }

  private static RecordSteps inOneOrder(int lanes, int each, long distance) {
    int[] count = {0};
    return steps(lanes, () -> each, () -> RecordSteps.of(distance, count[0]++ % 4), 4);
  }

  private static RecordSteps randomSteps(Random random, int tags) {
    int widest = random.nextInt(42);
    int usedTags = 1 + random.nextInt(tags);
    return steps(
        1 + random.nextInt(20),
        () -> random.nextInt(1 << random.nextInt(13)),
        () ->
            RecordSteps.of(
                random.nextLong(1L << random.nextInt(widest + 1)), random.nextInt(usedTags)),
        tags);
  }

  private static RecordSteps steps(int lanes, IntSupplier counts, LongSupplier step, int tags) {
    LongArrayList all = new LongArrayList();
    int[] ends = new int[lanes];
    for (int lane = 0; lane < lanes; lane++) {
      for (int left = counts.getAsInt(); left > 0; left--) {
        all.add(step.getAsLong());
      }
      ends[lane] = all.size();
    }
    return new RecordSteps(all.toArray(), ends, tags);
  }
}
