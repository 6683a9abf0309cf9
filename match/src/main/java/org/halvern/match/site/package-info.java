/** A site's side of a query's rounds. Start at {@link org.halvern.match.site.SiteMatcher}. */
@NullMarked
package org.halvern.match.site;

import org.jspecify.annotations.NullMarked;
