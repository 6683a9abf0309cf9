package org.halvern.synthetic;

import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Draws choices by weight in steps of an irrational length, so that even a short run has nearly the
 * stated mix. Two draws whose steps are no rational multiple of each other are independent.
 */
final class EvenDraw<T> {
  private final List<T> choices;
  private final ToDoubleFunction<T> weight;
  private final double totalWeight;
  private final double step;
  private double position;

  EvenDraw(List<T> choices, ToDoubleFunction<T> weight, double step, double start) {
    this.choices = choices;
    this.weight = weight;
    this.totalWeight = choices.stream().mapToDouble(weight).sum();
    this.step = step;
    this.position = start;
  }

  T next() {
    position = (position + step) % 1;
    double remaining = position * totalWeight;
    for (T choice : choices) {
      remaining -= weight.applyAsDouble(choice);
      if (remaining < 0) {
        return choice;
      }
    }
    return choices.getLast();
  }
}
