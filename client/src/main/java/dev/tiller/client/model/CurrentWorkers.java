package dev.tiller.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The workers that are connected to one server, and have stored the CAs that it gives them.
 *
 * @param caNames the subjects of the CAs that the server trusts
 * @param secretsKeyIds the hexadecimal ids of the secrets keys that the cluster uses; absent before
 *     version 0.5.0
 */
public record CurrentWorkers(
    List<String> names, List<String> caNames, @Nullable List<String> secretsKeyIds) {}
