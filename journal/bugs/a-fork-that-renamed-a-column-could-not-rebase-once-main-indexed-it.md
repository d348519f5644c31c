# A fork that renamed a column could not rebase once main indexed it

**Showed.** A fork renamed a column, and main gave it an index. The fork could land, but neither rebase nor take main.

**Found by.** An independent test of the manual (a model's).

**Cause.** A branch's definitions are text, so the merged schema had an index of a column that did not exist.

**Fix.** A merge into a branch spells each side's indexes, checks and foreign keys as PostgreSQL would after the other's renames of columns and tables. The result is still built in a scratch database before it lands.

**Test.** `D-a-fork-that-renamed-a-column-cannot-rebase-once-main-indexes-it`. `TestNewDefinitionsFollowTheOtherSidesRenames` compares the texts and their effects with plain PostgreSQL.

**Cost.** None to speak of.

**Afterwards.** Views follow too: `D-a-fork-that-renamed-a-column-cannot-rebase-once-main-has-a-view-of-it` and `TestNewViewsFollowTheOtherSidesRenames`. A list of the old names in `FROM` would have been simpler, but goes by position, which a later merge can shift.
Triggers, generated columns, materialized views and partitions' own definitions do not follow yet: `D-a-fork-that-renamed-a-column-cannot-rebase-once-main-has-a-trigger-on-it` is open.
