# Extensions in a branch

## The problem

`CREATE EXTENSION` was refused unless main had it. That stopped 7 of 975 [real migrations](real-migrations.md), and any test suite whose schema begins with one that main lacks.
A database has an extension once or not at all, and every branch lives in main's database.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| Install it on main on demand | An untrusted rollout changes production. A sibling that forgot the statement passes, and one that runs it is told that it exists. |
| Install it in a hidden schema | Main's own `CREATE EXTENSION IF NOT EXISTS` would then do nothing, and its dumps would name that schema. |
| The same, with the row of `pg_extension` removed, and the schema on the branch's real search path | This is the only way that serves `citext`. But the path shows in `SHOW`, which frameworks read and set again, and every session, function copy and view would need it changed in mid-transaction. Default operator classes would also serve main. |
| Put its operators in `pg_catalog` | Once main had the extension too, its calls with literals would be ambiguous. |
| Hidden types, with the rewriter naming each operator | Where the binder cannot tell a type, `citext = citext` falls back to `text = text`, and `hstore || 'a=>1'` to text: wrong, and silent. |
| **Lend only extensions without column types** | Kept. It covers five of those seven migrations. The other two want `ltree`. |

## How

The branch's schema lists the extension. A scratch database creates the real one inside its transaction, which its role may do for a trusted one, so indexes, operator classes and errors are PostgreSQL's.
The server gets one schema of copies of the compiled functions, shared by all branches, under hidden names. The binder shows those only to a branch that lists the extension, and the rewriter names them in full.

An operator is replaced by its function. A real one would count as the user's, and would have every branch check for later casts. None of these functions or operators has a built-in twin that takes its arguments,
so a use that the rewriter misses fails, and cannot give another answer. A branch never stores an index's entries by its operator class, so those need no copy.

A merge creates the real extension as the tables' owner, before any of the source's code exists on main. The branch goes on with the copies.

## What went wrong

The first merges failed on the name of their own cell. Tine's event triggers had followed the extension's script, and had left `tine.installing` off. Inside a cell PostgreSQL takes that back.

## Left

`citext`, `ltree` and `hstore`. They need the real search path, and a way to mix a lent type with main's once that has it.
