# A user's code or text ran with Tine's rights

PostgreSQL runs users' functions in many places that do not look like calls: indexes, casts, checks, defaults and triggers' conditions. Where Tine touched such a table as a superuser, so did they.
A smaller group let text mean one thing to the rewriter and another to the server.

Confine the whole operation, and do not list the places. See [keeping a branch's SQL inside the branch](../branch-isolation.md).

- [A constant call in a superuser's function runs as a superuser](../bugs/a-constant-call-in-a-superusers-function-runs-as-a-superuser.md)
- [A constant call in an index ran as a superuser](../bugs/a-constant-call-in-an-index-runs-as-a-superuser.md)
- [A constant call that is already in an index runs as a superuser](../bugs/a-constant-call-that-is-already-in-an-index-runs-as-a-superuser.md)
- [A branch's text ran with Tine's rights, once judged harmless](../bugs/a-forks-type-is-copied-from-its-host-as-a-superuser.md)
- [A merge kept up an undescribed index as a superuser](../bugs/a-merge-keeps-up-an-undescribed-index-as-a-superuser.md)
- [A merge ran a cast's function as the superuser](../bugs/a-merge-runs-a-casts-function-as-the-superuser.md)
- [A type's own cast ran as Tine](../bugs/a-types-own-cast-ran-as-tine.md)
- [A value's domain was checked as Tine](../bugs/a-values-domain-was-checked-as-tine.md)
- [A proof's plan ran a range's function as Tine](../bugs/a-proofs-plan-ran-a-ranges-function-as-tine.md)
- [A trigger's condition ran with Tine's rights](../bugs/a-triggers-condition-ran-unconfined.md)
- [Any role could run code as a superuser](../bugs/any-role-of-the-database-can-run-code-as-superuser.md)
- [Attaching a partition ran its owner's functions as a superuser](../bugs/attaching-a-partition-runs-its-owners-functions-as-a-superuser.md)
- [A collation on a setting's name let a fork set `tine.*`](../bugs/collation-on-a-settings-name-lets-text-past-the-rewriter.md)
- [A fork read the names of a sibling's objects in errors](../bugs/fork-learns-a-siblings-table-names-from-errors.md)
- [A function in a default forged its trial](../bugs/function-in-a-default-forges-its-trial-and-writes-main.md)
- [The key of a locked row could aim at any advisory lock](../bugs/key-of-a-locked-row-can-aim-at-any-advisory-lock.md)
- [`SET LOCAL client_encoding` let a string run as SQL](../bugs/local-client-encoding-lets-text-past-the-rewriter.md)
- [A merged index of a materialized view runs a fork's code as a superuser](../bugs/merged-index-of-a-materialized-view-runs-a-forks-code-as-a-superuser.md)
- [A domain's check could use main's `SECURITY DEFINER` operator](../bugs/operator-in-a-domains-check-runs-mains-definer-function.md)
- [Two quote characters hid a call from `Pure`](../bugs/quotes-in-a-domains-check-let-a-fork-run-sql-as-superuser.md)
- [`status` showed a scoped token other branches' rows](../bugs/status-shows-a-scoped-token-the-rows-of-other-branches.md)
- [A type's name was replaced inside a literal, which let a fork write main](../bugs/type-name-inside-a-domains-literal-is-replaced-and-lets-a-fork-write-main.md)
