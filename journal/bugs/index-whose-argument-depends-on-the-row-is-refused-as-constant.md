# An index whose argument depends on the row is refused as constant

**Showed.** Main refused an ordinary role's index on `f(CASE WHEN nick IS NULL THEN name ELSE nick END)`: `may call f(text) with constant arguments`. So too a `CASE` on a value, with `IN` or with `AND`, `f(a IS NULL)`, `f(replace(a, chr(160), ' '))`, `replace` of a `citext`, and `f(g(a))` where `g` has a standard body, or is strict with a default. Before, main took them all.

**Found by.** A tester of the fix named under Cause, by running the same statements on the builds before and after it.

**Cause.** [The fix for constant calls](a-constant-call-in-an-index-runs-as-a-superuser.md) takes an argument as varying only where it can prove that. `tine.folded_call` has no rule for these nodes, and a call of constants might be NULL.

**Fix.** A `CASE` varies if every result that the planner could pick does, and `chr` of a constant is not NULL. `IS NULL`, `IS TRUE`, `IN` and `IS DISTINCT FROM` vary with an operand, and `AND`, `OR` and `NOT` with all of theirs.
A standard body is judged by the same rules, and a default that is a plain constant is not NULL.

**Left.** The judgement still refuses what it cannot prove, such as `f(g(a))` where `g` is a trusted SQL function with a body of text, like `replace` of a `citext`. Moving the whole expression into one function of the columns avoids it.

**Test.** `test/bugs/main/D-index-of-a-case-of-columns-is-refused-as-constant`, which also has seven constant forms that must stay refused. And `test/bugs/main/D-index-whose-argument-depends-on-the-row-is-refused-as-constant`.

**Tried afterwards.** 2,752 random nests of `CASE`, `chr`, `coalesce` and the like were indexed by an ordinary role, as expressions or predicates, on PostgreSQL 18. The planner called the function in 689, and main refused them all. It took 1,074 of the others. With the later rules, main took 3,718 of 7,361 other random nests, and the planner called the function in none of those.
