# A fork cannot combine with main once it has a winner that landed with `--since` (open)

**Showed.** A fork took a winner whole, and main took it with `--since`. A refresh with `--combine` then refused to join two columns of a row that neither the winner nor its prepared branch had written. Nothing is lost.

**Found by.** The promise check, at seed 92, and the tester of the core, who reduced it.

**Cause.** The latest cut that both sides have is the winner's. It holds the prepared branch, which main lacks, so `isExact` in `manifest/bases.go` does not take it for a base.

**Not fixed.** The base would have to be that cut without its ancestor's layer, and no store can read such an instant. Taking the cut as it is was given up on reading: the prepared branch's writes would look like main's undoing of them. Merging the prepared branch first lets it join.

**Test.** The script of this name in `test/bugs/merges`, marked as open.
