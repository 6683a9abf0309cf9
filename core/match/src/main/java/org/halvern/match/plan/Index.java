package org.halvern.match.plan;

import org.halvern.model.query.Pattern;

/**
 * What a unit gives of each member.
 *
 * @param pattern whose earliest start is wanted
 * @param need how much of its local time is too
 * @param listsPeriods whether the pattern is one of periods, and all of those are wanted
 * @param mayBeRough whether the start serves only to find the member's cell of a breakdown
 * @param tellsMembers whether those who have it may be taken as the members, in place of the count
 */
record Index(
    Pattern pattern, Need need, boolean listsPeriods, boolean mayBeRough, boolean tellsMembers) {}
