# A value's domain was checked as Tine

**Showed.** Main added a composite column that held a domain. A diff or merge of a fork that had taken it ran the domain's check as a superuser, as did carrying its value to a row's new key in a branch.

**Found by.** An independent test (a model's), by reading. A probe confirmed it.

**Cause.** [The earlier fix](a-keys-domain-was-checked-as-tine.md) looked only at keys. Values are read from text in some fifteen templates.

**Fix.** A refusal only. A merge's connection, and a diff, send no statement of Tine's own that casts anything but a field or a NULL to such a type. Statements in an owner's cell are not affected.

**Test.** `test/bugs/rights/A-a-merge-reads-a-value-from-text-and-runs-a-domains-check-as-a-superuser`.

**Cost.** Each diff and merge makes one query for each stored type of the user's or an extension's, other than enums. It refuses even if the planner would have dropped the cast.
