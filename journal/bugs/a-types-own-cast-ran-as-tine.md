# A type's own cast ran as Tine

**Showed.** An ordinary role gave its enum casts to JSON, and to and from text. A diff, a report of conflicts and a merge ran their functions as a superuser.

**Found by.** Whoever followed up an independent test's (a model's) reading, with a probe of each path.

**Cause.** `row_to_json`, `::text` and `text::type` all prefer a declared cast to the type's own input and output.

**Fix.** Main refuses such a cast if it may call an ordinary role's function, and judges it again whenever one of those changes. See [the options](../types-that-run-code.md).

**Test.** `test/bugs/rights/A-a-diff-or-merge-runs-an-ordinary-roles-cast-as-a-superuser`.

**Cost.** A database that has one must drop it, or give its function to a superuser, before an attach or an upgrade.
