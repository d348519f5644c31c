# A file whose old name is in the way is at no real path for a moment

**How it showed.** With write-back held after its first step, a file that had moved below a directory of its own name was only under `.tine/`.

**Cause.** The old path must go before the new one can be made. Two files that swap names meet the same gap.

**Still open.** No fix was tried. It needs a temporary name in the user's tree, which the ledger would have to know of. Swaps and rotations of files and directories all ended right.

**Test.** `test/bugs/operating/D-files-that-swap-names-leave-one-at-no-real-path-for-a-moment`
