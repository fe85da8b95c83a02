# N1748: one poll of Traefik ended a server with OutOfMemoryError

**Found by** a model that tested the limits: 120 services of a job with 30,000 tasks, and a heap of 1 GiB.

**Cause.** The response was built whole, as a tree with an object for each pair of service and task. The read's admission counted their sum, not their product.

**Fix.** `TraefikConfiguration` writes one element at a time to the response stream, and the admission counts the product. The memory is that of one service.

**Cost.** A poll parses each job's tags four times, once for the ranks and once for each section.

**Test.** `TraefikConfigurationTest.eachServiceIsWrittenBeforeTheNextOneIsListed`.
