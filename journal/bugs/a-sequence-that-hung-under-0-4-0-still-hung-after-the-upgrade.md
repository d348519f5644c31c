# A sequence that hung under 0.4.0 still hung after the upgrade

**Showed.** Under 0.4.0 a branch on a row host made two sequences, and its parent on that host took only the first. A draw from the second [hung](a-branch-on-a-row-host-could-not-draw-from-a-later-sequence.md), and still did after the upgrade.

**Found by.** A tester of that fix, on an unreleased build. Release 0.4.0 leaves the same state.

**Cause.** The upgrade flagged every sequence without an owner as moved to main's server. But a merge within the host takes the owner from all of its source's sequences, and moves only those that its cut has.

**Fix.** It flags only those that the host has borrowed. Every release borrows a sequence before it raises the flag.

**Test.** `test/bugs/operating/C-a-sequence-that-hung-under-0-4-0-still-hangs-after-the-upgrade`.

**Cost.** None.

**Tried afterwards.** Under 0.4.0 a tester landed branches' sequences in a parent, in main and on another host, and made later ones. After the upgrade all 14 draws answered, including two that had hung. Main's copy of a landed sequence can give a key that the branch gives too, as it does without row hosts.
