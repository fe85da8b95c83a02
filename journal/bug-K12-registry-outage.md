# K12: a registry outage gave 400, even for the repeat of an applied write

**Found by.** A review of 0.2.0 on real processes (by a model).

**Symptom.** The repeat, or a change of `env` alone, got 400 `refused`.

**Cause.** The server asked the registry before the key was looked up, and took every failure as an invalid image.

**Fix.** A repeat gets its first result, an unchanged tag keeps its digest, and any other gets 503; see [registry-outages.md](registry-outages.md).
The reproduction passes on real processes.

**Tests.** `RegistryOutageApiTest`.
