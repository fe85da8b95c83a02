# X27, X28, X40: HCL expressions had other values than in Nomad

**Found by** a model that compared the importer with Nomad's source. A set kept its duplicates, `%[2]s` stayed literal, and valid calls of `formatlist`, `regex_replace` and `split` failed, as did `distinct_hosts = false`.

**Cause.** Collection types were ignored, and Java's formats stood in for Go's.

**Fix.** `HclTypes` converts a variable to its type, and `HclFormats` interprets Go's verbs and replacements. A verb or a kind of set that they lack is an error.

**Cost.** A set of objects must be declared as a list.

**Test.** `ImportFidelityTest`, of whose 60 cases 56 fail on 0.4.0. On the rerun, each input that first showed these bugs kept its meaning or got a finding.
