# N1968: a busy namespace evicts a quiet one's events (open)

- **Found by** a model that tested clients.
- **Symptom.** 200 small changes of one namespace, made beside 3,500 changes a second of another, are evicted, and their cursor gets 410. No wrong event is returned.
- **Cause.** The leader puts both namespaces' commands into one entry, and `NamespaceHistories` keeps and charges the whole entry for each.
- **Options**, which were examined in the code and not built:
  - Charging each namespace only its part leaves the whole entry in memory, so the histories lose their bound.
  - Keeping only a namespace's transactions changes cursors. A cursor is an event's index among all events of its entry, in four passes of `EventViews`, and must be equal on every server.
    Each part would have to store the indexes of its events, and readers of several namespaces would have to merge parts. The split would also parse every shared entry on the replica's thread,
    at the highest load, which needs a measurement. This is the likely fix.
  - One entry for each namespace would multiply the entries of a round.
- **Test.** `ChangeLogTest.floodInTheSameEntriesEvictsNoEventsOfAQuietNamespace` is expected to fail.
