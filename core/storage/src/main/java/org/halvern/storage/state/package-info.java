/**
 * What a store holds at one instant: its layers, their kills, and the stamps that a version sees.
 * Start at {@link org.halvern.storage.state.StoreState}.
 */
@NullMarked
package org.halvern.storage.state;

import org.jspecify.annotations.NullMarked;
