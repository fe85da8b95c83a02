# X1: an import dropped `disconnect { replace = false }`

**Found by** a model that compared the importer with Nomad's source. A batch task on a lost worker then ran a second time, and no finding said so.

**Cause.** The importer takes an unread `false` for a default, since Nomad's JSON spells out every field. This field's default is `true`.

**Fix.** A batch job gets `restart.at_most_once`, with a note that failures are not repeated either. For a service the field is reported as not imported.

**Test.** `NomadImporterTest.taskThatNomadWouldNotReplaceRunsAtMostOnceOrIsReported`.
