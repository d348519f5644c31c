// Package ancestry decides what a merge may do to one key. It does no I/O, and knows nothing of rows, files or objects.
//
// # The rule
//
// Receipts choose what to offer. Only a key's own past permits an overwrite.
//
// The past of a version is the set of writes, of that key alone, from which it descends. If the target's past holds the
// source's version, the merge skips the key. If the source's past holds the target's version, the source's lands.
// Otherwise it is a conflict. So a wrong receipt can withhold an offer, and can never lose a write.
//
// It holds because of two invariants. Think of each write as a change, which is what it added to the value that the rest of its past gives.
//
//  1. A version's value is the sum of the changes in its past.
//  2. Whatever a merge writes without being told to is a change of nothing.
//
// Every outcome below gives its version a past for which both stay true. So no merge loses a change or applies one twice,
// by whatever route it came. Only a choice or a revert takes a change away, and each of those is a write like any other.
//
// # What each outcome records
//
// An ordinary write adds itself to the past of the version that it replaces. A branch's writes of one key are in order, so
// a past is a few ranges of them, and an ordinary write lengthens one. It stores nothing: see Record. Nor does a fork.
//
// A key that is excluded is not written, so its past does not claim what was left out. There is nothing else to remember.
//
// A version that lands, and a choice, are writes of the target's over both pasts. They hold no new value, so each names the
// version that it is a Copy of, and what was rejected for that. Whoever has the original and nothing that was rejected has
// the copy too. So one write can arrive by two routes, and the loser of a choice does not stand in the way of the winner's
// next edit. But two branches that chose differently have each seen what the other rejected, and meet in a conflict.
// When that edit lands, the target repeats its choice. A side that has the first choice and the edit learns nothing from the repeat.
//
// Two files with equal contents are settled in the same way, as a choice of the target's.
//
// A join is the target's write over both pasts, too. Its base must be a version that both sides have, and that has all which they
// share. Then the source's difference from it is exactly the changes that the target lacks. That is judged for each key,
// so the base can come from any cut that is kept, and nothing that happened to another key can refuse it.
//
// Since makes a merge a cherry-pick. If the target has the key's version at Since, it is a merge like any other. If not, the source's
// version holds a change that must not land, so it is a conflict. A join may settle that, and records only the writes after Since. Such a
// merge must give no receipt, or what it left out would never be offered.
//
// A revert is a write. It is the target's verdict, which other branches take like any change, so it keeps the past. Before 0.7.0 one
// could instead give back what its target took. Its record has the earlier past, and so meets the merged changes again as if it had never seen them.
//
// Two sides may each have rejected one change, which the sum would take away twice. So a record also says what has been Rejected,
// and a version that holds such a change is no base.
//
// A definition, and a table without a key, are keys whose values are always joined. Nothing says which write changed one, so the ends of
// their ranges are cuts, and the manifest keeps their pasts: see branch.Part.
//
// # Why pasts stay small
//
// A hot key of main's would name every winner that ever wrote it. But a landing is itself a write in the past. Once a branch is gone, and
// only one other ever took its work, every version that has one of its writes also has the landing that brought it, and the reverse. The
// landing then says all that the write did, so the branch can be struck from every past at once. Writers knows when that is so. Nothing is
// rewritten: a merge prunes the pasts that it reads, and so those that it stores.
package ancestry
