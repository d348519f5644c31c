# A new definer landed as a superuser's

**Showed.** One table of the administrator's in `public` made a superuser the owner of a fork's new schemas, views and functions. A table of a role of which the application is a member could not be indexed.

**Found by.** An independent test of [the new rules](../rights-as-state.md) (a model's), before they were released.

**Cause.** The maker of `public` stood for the application, whoever it was. Each table was altered as its owner, who may lack a right that its member has.

**Fix.** A superuser does not stand for the application if another role has more tables, and the merge asks before it gives it anything. An ordinary maker alters the tables of its roles.

**Test.** `test/bugs/rights/A-a-new-definer-lands-as-a-superusers-once-public-has-one-table-of-theirs`, `test/bugs/rights/D-a-migration-cannot-land-if-a-table-belongs-to-a-role-of-the-migrators`.

**Cost.** A choice, where a fork makes something among a superuser's tables.
