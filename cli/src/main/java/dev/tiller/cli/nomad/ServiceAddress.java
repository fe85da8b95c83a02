package dev.tiller.cli.nomad;

/** The Tiller job and port that stand for a service of Nomad. */
record ServiceAddress(String jobName, String portName) {}
