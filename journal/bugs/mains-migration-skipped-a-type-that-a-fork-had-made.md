# Main's migration skipped a type that a fork had made

**Showed.** A rollout tried a migration, and was not merged. On main, `IF NOT EXISTS (SELECT FROM pg_type WHERE typname = 'severity')` then skipped the type, and the next statement failed. A guarded function, sequence or trigger was skipped with no error.

**Found by.** An independent test with real projects' migrations (a model's).

**Cause.** What Tine made for forks kept the user's names, in schemas of its own.

**Fix.** Those objects have [hidden names](../hidden-names.md), and the upgrade renames the old ones.

**Test.** `TestMainsCatalogsHoldNoNameThatOnlyForksHave` and the script `hidden_names` in `test/sql`; `test/bugs/operating/B-what-0-6-1-made-for-forks-keeps-its-names-in-mains-catalogs`.

**Cost.** `tine__` is taken out of every error that a fork gets from PostgreSQL, even from a value that it quotes.
