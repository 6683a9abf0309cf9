package org.halvern.match.plan;

import java.util.List;

/**
 * A query's reports. Once the members are known, sites send one exact summary of each, around their
 * index, and the merge judges it with that index as the step.
 *
 * @param unit its one goal is the index, of which sites send nothing. It has an output for each
 *     report: the index if the guard holds there, or else a span from it to the first outcome
 * @param given the {@link Use} of the index
 * @param timed the numbers of the reports that follow members
 * @param today they do so no further than this
 */
public record Reporting(Unit unit, int given, List<Integer> timed, long today) {}
