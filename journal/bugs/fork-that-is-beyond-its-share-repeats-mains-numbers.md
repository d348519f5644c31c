# A fork that was beyond its share repeated main's numbers

**Showed.** A fork's `smallint` sequence landed. The fork drew 3,000 numbers, took main, and kept its own copy. It and main then drew the same number. So they did from a sequence that cycles.

**Found by.** Whoever fixed [the same for a large lead](fork-that-is-far-ahead-repeats-mains-numbers.md).

**Cause.** A refresh moves main's copy past the fork's only by as much as a branch may draw. Beyond that it left both copies in use, and said nothing.

**Fix.** The refresh is refused, with the fork's position and two remedies: land first, or `setval` on main. Nobody can use up a sequence that cycles, so that is now passed like any other, with no share.

**Test.** The script of this name in `test/bugs/migrations`. It also passes on a row host.

**Still open.** The refresh should land: `D-fork-that-is-beyond-its-share-cannot-take-main`. Passing the share would let any fork use up main's sequence with no merge into main. `setval` takes the sequence back if others get there first, and a row host cannot call it.

**Tried afterwards.** Small, restarted, descending and cycling sequences were tried, also on a row host. The refusal came only for a lead beyond the share. If the fork's draws were all rolled back, merging into main does not lift it, although the message says so. A second reader found the changed case as strict about repeated numbers, and it fails without the fix.
