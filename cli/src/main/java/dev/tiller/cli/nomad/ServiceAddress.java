package dev.tiller.cli.nomad;

import java.util.List;

/** One registration of Nomad's service {@code name}, and the Tiller job and port for it. */
record ServiceAddress(String name, List<String> tags, String jobName, String portName) {}
