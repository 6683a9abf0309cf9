package org.halvern.site.totals;

import static org.assertj.core.api.Assertions.assertThat;

import org.halvern.node.summaries.Trend;
import org.junit.jupiter.api.Test;

class MonthlyTotalsTest {
  private static final int FIRST = 101;

  /** One event for each of so many patients in each month, from the first. */
  private static MonthlyTotals months(int... patients) {
    var totals = new MonthlyTotals(200);
    for (int month = 0; month < patients.length; month++) {
      for (int patient = 0; patient < patients[month]; patient++) {
        totals.add(FIRST + month, patient);
      }
    }
    return totals;
  }

  @Test
  void aMonthIsSteadyFromATenthOfTheMedian() {
    Trend trend = months(3, 4, 40, 40, 40, 40, 40, 40, 0, 4, 3).ofCode().build();
    assertThat(trend.getFirstMonth()).isEqualTo(102);
    assertThat(trend.getLastMonth()).isEqualTo(110);
    assertThat(trend.getRecentEvents()).isEqualTo(164);
    assertThat(trend.getLaterEvents()).isEqualTo(3);
  }

  @Test
  void eachSizeOfCrowdHasItsOwnLastMonth() {
    assertThat(months(20, 20, 20, 20, 20, 20, 12, 10).ofCode().getLastCrowdedList())
        .containsExactly(107, 107, 106, 106, 106, 106, 106, 106, 106, 106);
  }

  @Test
  void tenPatientsChangeNoCrowdsMonthHoweverManyEventsTheyHave() {
    MonthlyTotals totals = months(40, 40, 40, 40, 40, 40);
    for (int event = 0; event < 10_000; event++) {
      totals.add(108, event % 10);
    }
    assertThat(totals.ofCode().getLastCrowdedList()).hasSize(11).containsOnly(106);
  }

  @Test
  void aFeedThatSinksSlowlyOrHoversAboutACrowdIsNotCutOff() {
    assertThat(
            months(
                    900, 900, 900, 900, 900, 900, 900, 900, 900, 900, 900, 300, 200, 150, 120, 100,
                    90, 80, 70, 60)
                .ofCode()
                .getLastCrowdedList())
        .containsOnly(-117);
    assertThat(months(25, 9, 25, 9, 25, 25, 25, 9, 9).ofCode().getLastCrowdedList())
        .containsOnly(-107);
  }
}
