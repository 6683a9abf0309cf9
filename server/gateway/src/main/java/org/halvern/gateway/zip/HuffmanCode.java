package org.halvern.gateway.zip;

import java.util.Arrays;
import org.halvern.model.columns.BitSink;

/** A canonical prefix code, as RFC 1951 defines it. */
final class HuffmanCode {
  static final int LONGEST = 15;

  private final int[] lengths;

  /** Reversed, since deflate writes a code from its highest bit. */
  private final int[] codes;

  /**
   * @param counts how often each symbol occurs
   */
  HuffmanCode(int[] counts) {
    int[] weights = counts.clone();
    // Some readers refuse a code of fewer than two symbols.
    weights[0] = Math.max(1, weights[0]);
    weights[1] = Math.max(1, weights[1]);
    int[] depths = depths(weights);
    while (Arrays.stream(depths).anyMatch(depth -> depth > LONGEST)) {
      Arrays.setAll(weights, symbol -> Math.ceilDiv(weights[symbol], 4));
      depths = depths(weights);
    }
    lengths = depths;
    codes = new int[counts.length];
    int next = 0;
    for (int length = 1; length <= LONGEST; length++, next <<= 1) {
      for (int symbol = 0; symbol < counts.length; symbol++) {
        if (lengths[symbol] == length) {
          codes[symbol] = Integer.reverse(next++) >>> (Integer.SIZE - length);
        }
      }
    }
  }

  int symbols() {
    return lengths.length;
  }

  /** 0 for a symbol with no code. */
  int length(int symbol) {
    return lengths[symbol];
  }

  long code(int symbol) {
    return codes[symbol];
  }

  void put(int symbol, BitSink out) {
    out.put(codes[symbol], lengths[symbol]);
  }

  /** Huffman's tree, from two queues: the sorted leaves, and the nodes as they are made. */
  private static int[] depths(int[] weights) {
    long[] leaves = new long[weights.length];
    int count = 0;
    for (int symbol = 0; symbol < weights.length; symbol++) {
      if (weights[symbol] > 0) {
        leaves[count++] = ((long) weights[symbol] << Integer.SIZE) | symbol;
      }
    }
    Arrays.sort(leaves, 0, count);
    long[] sums = new long[2 * count - 1];
    for (int leaf = 0; leaf < count; leaf++) {
      sums[leaf] = leaves[leaf] >>> Integer.SIZE;
    }
    int[] parents = new int[sums.length];
    int leaf = 0;
    int node = count;
    for (int made = count; made < sums.length; made++) {
      for (int side = 0; side < 2; side++) {
        int least = leaf < count && (node == made || sums[leaf] <= sums[node]) ? leaf++ : node++;
        sums[made] += sums[least];
        parents[least] = made;
      }
    }
    int[] ofNodes = new int[sums.length];
    int[] depths = new int[weights.length];
    for (int at = sums.length - 2; at >= 0; at--) {
      ofNodes[at] = ofNodes[parents[at]] + 1;
      if (at < count) {
        depths[(int) leaves[at]] = ofNodes[at];
      }
    }
    return depths;
  }
}
