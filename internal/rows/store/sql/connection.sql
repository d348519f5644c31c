-- No commit skips the disk or the standbys.
SELECT set_config('synchronous_commit', 'on', false) WHERE current_setting('synchronous_commit') <> 'remote_apply';
-- Only a superuser may set this one, and the next is new in PostgreSQL 17.
SELECT set_config('plpgsql.variable_conflict', 'error', false) WHERE current_setting('is_superuser')::bool;
SELECT set_config('transaction_timeout', '0', false) WHERE current_setting('transaction_timeout', true) <> '0'
