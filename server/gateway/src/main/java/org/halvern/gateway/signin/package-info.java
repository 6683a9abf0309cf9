/** Single sign-on by OpenID Connect. Gateways keep no sessions, so any of them serves any step. */
@NullMarked
package org.halvern.gateway.signin;

import org.jspecify.annotations.NullMarked;
