package org.halvern.client;

import java.net.URI;
import java.util.List;
import java.util.Map;

/**
 * Where a network's nodes take HTTP requests.
 *
 * @param sites each site's replicas, by site name
 */
public record Endpoints(List<URI> gateways, Map<String, List<URI>> sites) {}
