# Calls that two moves overtook

- **Seen.** A merge into a live branch was told "branch discarded". Statements that were their own transactions got `40001` during rebases.
- **Cause.** A branch in the middle of a handle's history is forgotten with all trace of that handle. A merge could also meet a rebase's fence while it staged, before the manifest had the move. A statement was repeated only if the server had refused it, and not if a move stopped it while it was planned again, announced, or waiting for a backend.
- **Fix.** A forgotten branch that any live handle can have passed through sends the call to look the name up again. Staging asks, as cutting did, whether the handle lives. Whatever stops a statement before it runs now plans it again.
- **Test.** `TestACallThatTwoMovesOvertookLooksAgain`, `TestCallsThatRaceARebaseGoOn`

**Found by.** The promise check, and rebases with nodes paused.
