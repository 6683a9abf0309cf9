package org.halvern.gateway.notes;

import static org.halvern.gateway.notes.SiteColumns.WHOLE_SITE;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;

/** Finds the sites with far fewer patients of some codes than the other sites' rate predicts. */
record LackingCodes(List<SiteColumns> sites) {
  private static final int LEAST_PREDICTED = 20;
  private static final int PREDICTED_PER_PATIENT = 10;

  /** A blurred token cannot tell none from nearly a crowd, so chance must not explain that. */
  private static final int STANDARD_DEVIATIONS = 4;

  /** A patient counts once for each of the codes. */
  Set<String> together(int[] rows) {
    long[] held = new long[sites.size()];
    long allHeld = 0;
    long allPatients = 0;
    for (int site = 0; site < held.length; site++) {
      for (int row : rows) {
        held[site] += sites.get(site).patients[row];
      }
      allHeld += held[site];
      allPatients += sites.get(site).patients[WHOLE_SITE];
    }
    Set<String> lacking = new TreeSet<>();
    for (int place = 0; place < held.length && held.length > 1; place++) {
      SiteColumns site = sites.get(place);
      int patients = site.patients[WHOLE_SITE];
      double rate = Math.min(1, (double) (allHeld - held[place]) / (allPatients - patients));
      double predicted = rate * patients;
      if (predicted >= LEAST_PREDICTED
          && isFar(held[place], predicted)
          && isFar(Arrays.stream(rows).mapToLong(site::mostPatients).sum(), predicted)) {
        lacking.add(site.name);
      }
    }
    return lacking;
  }

  /**
   * For a blurred token, to which all counts under a crowd are alike. Each code is judged by
   * itself, at the median rate, and a site is named if none of them is as usual there.
   */
  Set<String> eachByItself(int[] rows, IntUnaryOperator crowdOfRow) {
    Set<String> lacking = new TreeSet<>();
    Set<String> asUsual = new HashSet<>();
    for (int row : rows) {
      int crowd = crowdOfRow.applyAsInt(row);
      double rate = medianRate(row, crowd);
      for (SiteColumns site : sites) {
        double predicted = rate * site.patients[WHOLE_SITE];
        int most = site.mostPatients(row);
        if (most < crowd
            ? predicted >= crowd + STANDARD_DEVIATIONS * Math.sqrt(crowd)
            : isFar(most, predicted)) {
          lacking.add(site.name);
        } else if (site.patients[row] >= crowd) {
          asUsual.add(site.name);
        }
      }
    }
    lacking.removeAll(asUsual);
    return lacking;
  }

  private double medianRate(int row, int crowd) {
    double[] rates =
        sites.stream()
            .filter(site -> site.patients[WHOLE_SITE] >= crowd)
            .mapToDouble(
                site ->
                    site.patients[row] < crowd
                        ? 0
                        : (double) site.patients[row] / site.patients[WHOLE_SITE])
            .sorted()
            .toArray();
    return rates.length == 0 ? 0 : rates[rates.length / 2];
  }

  private static boolean isFar(long patients, double predicted) {
    return patients * PREDICTED_PER_PATIENT < predicted;
  }
}
