# A token's diff showed what its parent had removed

- **Seen.** A prepared branch deleted a grader. An agent in its fork read that with `tine diff --against main --patch`.
- **Cause.** A diff against any ancestor was taken to show only the branch's own writes. It shows those of every branch in between.
- **Fix.** The token must reach each of them.
- **Test.** `TestAnAgentsDiffShowsNothingThatItsParentRemoved`

**Found by.** The second reader of reset and rebase.
