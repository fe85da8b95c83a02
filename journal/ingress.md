# One ingress for all teams

**Problem.** A proxy in one namespace could not list another's tasks, and tags were only names. Of the gaps that stopped Nomad's users, this stopped the most.

## Who owns a route

Traefik's own providers merge every team's tags. A longer rule or a higher `priority` then takes another team's requests, and nothing reports it.

| Option | Why not |
|---|---|
| Resolve conflicts when the configuration is read, oldest job first | An old job can add a new host, so a job's age says nothing. It needs a stored sequence for each claim, and the loser learns only from a list that nobody reads. |
| The proxy's operator assigns hosts to namespaces | Every new host needs the operator, which is what tags are meant to avoid. It can be added on top. |
| Own whole hosts | Refuses `example.com/maps` beside `example.com/billing`, a common layout. |
| **The leader refuses an overlapping host and path prefix** | Chosen. The submitter gets a 409, `job plan` shows it, and no reader chooses. |

A rule is an expression, so the server computes routes that contain all that it can match: `&&` intersects, `||` unites, and `!` or an unknown matcher is everything.
The parser is our own 130 lines, because Traefik's is Go's. It refuses comments and escapes, with which the two could disagree.
A rule without a literal host would overlap every route, and its first submitter would block all teams. So it gets a negative priority, and conflicts only with other such rules.

An automatic revert passes no check. So a job also claims the routes of every version since its stable one, and the revert keeps the failed version's `export.to`.
The claims are in [a radix tree](bug-N1746-route-claims.md). A change that adds no claim reads no link and stays in its partition; one that adds a claim runs serially.

## Bad tags

Traefik decodes the provider's response as a whole, so one unknown option or mistyped value would freeze every team's routes. Passing tags through was therefore no option.
A table lists the supported options with their types. `IngressTest` sends every one of them, with text that is special in YAML and in Go templates, through Traefik 3.7.1.
Errors after decoding, such as an invalid regexp, disable only their own router. Options that make the proxy read a file or call an address are left out.

For templates we considered `{{tags.KEY}}` with a safe alphabet. A safe value can still be wrong (`maxconn=abc`), and HAProxy then refuses the whole file. So a template can only test a tag.
`{{ports.NAME}}` is absent for the same reason: one job without that port would fail the rendering.

## Wrong guesses

- The default port was "the first". Port names are stored sorted, so `[http, admin]` exported `admin`. A job with several ports must now name one.
- The first HAProxy example used a map file beside the configuration, because `use_backend` takes the first match. A `routes` section with the longest path first needs only one file.
- The first real rollout lost 1 of 1,278 requests through HAProxy. That was [N1261](bug-N1261-reload-signal-lost.md), and its log also showed [N1260](bug-N1260-reload-after-stop.md).

## Not done

- Traefik's TCP and UDP routers: a `HostSNI` router takes precedence over HTTP routers on its entry point, so it would need claims across both.
- Routes follow a job's current version, so a canary cannot have a route of its own.
