# A row host with no standby was taken in silence

**How it showed.** `tine host add` took a lone server, and `status` called it active. Its loss was then that of its branches' acknowledged rows. Only a line of the manual said so.

**Found by.** An independent reading of the manual (a model's).

**Cause.** The check of a new host asked only whether it could follow main.

**Fix.** A new host whose `synchronous_standby_names` is empty is refused without `--no-standby`. `status` and `host list` ask each host afresh, so they also warn of one that has since lost the setting.
Refusing only where main itself has a standby was considered. It would spare local clusters a flag, but a managed main cannot be asked.

**Test.** The life of a host in `test/hosts/operate_test.go`.

**Cost.** One query for each host in a status.
