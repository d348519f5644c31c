SELECT table_schema, table_name, table_type, is_insertable_into FROM information_schema.tables WHERE table_schema !~ '^(pg_|information)';
SELECT table_name, column_name, ordinal_position, column_default, is_nullable, data_type, character_maximum_length, numeric_scale,
       udt_name, domain_name, is_identity, identity_generation, generation_expression, is_updatable
FROM information_schema.columns WHERE table_schema IN ('public', 'annex');
SELECT constraint_name, t.table_name, constraint_type, column_name, is_deferrable
FROM information_schema.table_constraints t JOIN information_schema.key_column_usage USING (constraint_schema, constraint_name)
WHERE constraint_schema = 'public';
SELECT constraint_name, unique_constraint_name, delete_rule FROM information_schema.referential_constraints;
SELECT table_name, column_name, constraint_name FROM information_schema.constraint_column_usage WHERE table_schema = 'public';
SELECT schema_name FROM information_schema.schemata WHERE schema_name !~ '^pg_(toast_)?temp';
SELECT sequence_name, data_type FROM information_schema.sequences;
SELECT table_name, view_definition FROM information_schema.views WHERE table_schema = 'public';
SELECT trigger_name, event_manipulation, action_statement, action_condition FROM information_schema.triggers;
SELECT routine_name, data_type FROM information_schema.routines WHERE routine_schema !~ '^(pg_|information)';
SELECT schemaname, tablename, hasindexes, hastriggers FROM pg_tables WHERE schemaname !~ '^(pg_|information)';
SELECT * FROM pg_indexes WHERE schemaname <> 'pg_catalog';
SELECT schemaname, sequencename, data_type::text FROM pg_sequences;
SELECT schemaname, relname FROM pg_stat_user_tables;
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = '"customers"'::regclass AND attnum > 0;
SELECT conname, conrelid::regclass::text, confrelid::regclass::text FROM pg_constraint WHERE contype = 'f';
SELECT oid::regclass::text || '!', format('%s', oid::regclass) FROM pg_class WHERE relnamespace = 'annex'::regnamespace;
SELECT name, to_regclass(name)::text, to_regclass(name) IS NULL
FROM unnest('{orders, public.orders, early, annex.early, customers, clients, later, parcels, pg_class}'::text[]) name;
SELECT 'DROP TABLE ' || oid::regclass || ';' FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind = 'r';
SELECT 'nowhere'::regclass;
SELECT to_regtype('size')::text, 'mood[]'::regtype::text, 'integer'::regtype::text, 'cheer(mood, int)'::regprocedure::text;
SELECT pg_get_serial_sequence('customers', 'id'), pg_get_serial_sequence('orders', 'id'), pg_get_serial_sequence('orders', 'qty');
SELECT obj_description('orders'::regclass), has_table_privilege('orders', 'INSERT'), current_schema;
DO $$ BEGIN IF NOT EXISTS (SELECT FROM pg_type WHERE typname = 'size') THEN RAISE NOTICE 'no size'; END IF; END $$;
CREATE TEMP TABLE scratch (id int PRIMARY KEY CHECK (id > 0));
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'scratch'::regclass;
DROP TABLE scratch;
SET search_path = annex;
SELECT relname, pg_get_constraintdef(k.oid) FROM pg_class c JOIN pg_constraint k ON conrelid = c.oid WHERE pg_table_is_visible(c.oid) AND contype = 'f';
SELECT relid::regclass, parentrelid::regclass, isleaf, level, pg_partition_root(relid)::regclass FROM pg_partition_tree('annex."Orders"');
SELECT relid::regclass FROM pg_partition_ancestors('annex.early');
SELECT row_security_active('public.orders');
