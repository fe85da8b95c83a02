package dev.tiller.client.model;

import java.util.List;

/**
 * The workers that are connected to one server, and have stored the CAs that it gives them.
 *
 * @param caNames the subjects of the CAs that the server trusts
 */
public record CurrentWorkers(List<String> names, List<String> caNames) {}
