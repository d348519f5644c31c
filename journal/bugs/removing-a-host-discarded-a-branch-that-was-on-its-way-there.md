# Removing a host discarded a branch that was on its way there

**Found by** an independent test (a model's). A drain said "0 moved, 0 left", and `host remove --discard` then discarded a branch of another host's.

**Cause.** That branch had begun to move to the host. Its heir was a live branch there, and a discard of an heir passes to its branch. The drain did not look at heirs at all, so the branch could also arrive after "0 left", and be discarded by the book.

**Fix.** Three rules, which together leave no instant out:

- A move that has yet to be given its cuts is refused them once its destination is not active, and begins again towards another.
- A drain waits for the moves that have their cuts, since those may be fenced already, and only then lists the host's branches.
- A removal is refused while it would discard an heir whose branch does not need the host. That is not `busy`, since a client would repeat that until the branch had arrived, and then discard it.

**Cost.** A drain can wait for the last step of a move.

**Tests.** `operating/A-removing-a-host-discards-another-hosts-branch-that-is-on-its-way-there`, and `TestABranchOnItsWayToAHostNeitherArrivesUnseenNorGoesWithIt`.
