# L13: Slots could take five times their charge

**Found.** By a model that read the project's documents for admitted limits. In tests, failure texts added 896 kB and
stacked updates 6,000 tasks to a state with 100 kB of free budget, at no charge.

**Cause.** A slot was charged 448 bytes, but can hold texts of 512 characters and eight live tasks.

**Fix.** Texts beyond 64 characters and tasks beyond two are charged. Together they get at most half of the free budget,
so a crash loop cannot exhaust it. Beyond that a text is cut to 64 characters, and a third task waits until the earlier
ones have exited.

**Tests.** `SlotGrowthTest`. The heap of a real server was not measured.

**Cost.** Failure texts are shorter while the budget is almost exhausted.
