-- As main/pages.sql, on a donor.
SELECT pg_relation_size('tine_main.t' || $1::int8) / current_setting('block_size')::int8, pg_export_snapshot()
