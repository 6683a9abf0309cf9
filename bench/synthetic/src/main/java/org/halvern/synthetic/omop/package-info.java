/** Synthetic OMOP tables and a vocabulary, made around a library of ATLAS definitions. */
@NullMarked
package org.halvern.synthetic.omop;

import org.jspecify.annotations.NullMarked;
